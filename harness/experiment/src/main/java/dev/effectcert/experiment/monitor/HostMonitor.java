package dev.effectcert.experiment.monitor;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.TimerAlignment;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.proxy.HostLinks;
import dev.effectcert.proxy.monitor.LinkMonitor;
import dev.effectcert.proxy.monitor.RequestProfile;
import dev.effectcert.supervisor.ProcessorWaitMeter;
import dev.effectcert.supervisor.engine.HostClient;
import dev.effectcert.supervisor.engine.Incarnation;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/** Records the liveness and the link traffic of one host, through all of its incarnations. Thread-safe. */
public final class HostMonitor {
    private static final int TIMER_STEPS_PER_THRESHOLD = 20;

    private final HostLinks links;
    private final HostClient client;
    private final TaskScope tasks;
    private final Recorder recorder;
    private final Duration stallThreshold;
    private final Duration serviceDelayThreshold;
    private final boolean hasConnectionOwnership;
    private final StallDetector stalls;

    private volatile Optional<LinkMonitor> linkMonitor = Optional.empty();

    /** The start times of the requests to the host whose delay is recorded at their end. */
    private final Queue<Long> requestStartsNs = new ConcurrentLinkedQueue<>();

    /** The last time at which the event loop of the host's links was running. */
    private volatile long lastLinkCheckNs;

    public HostMonitor(
            HostLinks links,
            HostClient client,
            TaskScope tasks,
            Recorder recorder,
            Duration stallThreshold,
            Duration serviceDelayThreshold,
            boolean hasConnectionOwnership,
            Runnable starvationListener) {
        this.hasConnectionOwnership = hasConnectionOwnership;
        this.links = links;
        this.client = client;
        this.tasks = tasks;
        this.recorder = recorder;
        this.stallThreshold = stallThreshold;
        this.serviceDelayThreshold = serviceDelayThreshold;
        stalls = new StallDetector(recorder, stallThreshold, starvationListener);
        lastLinkCheckNs = recorder.getTimeNs();
        links.schedulePeriodicTask(this::checkLinks, serviceDelayThreshold);
    }

    /** Attributes the connections that are opened from now on to {@code sender}, which is about to start. */
    public void observeLinks(Sender sender) {
        LinkMonitor monitor = new LinkMonitor(
                sender,
                recorder,
                serviceDelayThreshold,
                stallThreshold,
                hasConnectionOwnership,
                () -> noteTraffic(sender));
        linkMonitor = Optional.of(monitor);
        links.setObserver(monitor);
    }

    /** Checks the health of {@code incarnation}, which has become ready, until it exits. {@code processLister} lists its directories in /proc. */
    public void startHealthChecks(Incarnation incarnation, Sender sender, Supplier<List<Path>> processLister) {
        stalls.startDetection(sender);
        HealthCheckSchedule schedule = new HealthCheckSchedule(stallThreshold);
        tasks.startTask(() -> {
            Duration resolution = stallThreshold.dividedBy(TIMER_STEPS_PER_THRESHOLD);
            while (!incarnation.hasExited()) {
                Waits.sleepFor(TimerAlignment.alignDelay(schedule.computeDelay(stalls.measureSilence()), resolution));
                if (!incarnation.hasExited() && schedule.tryStartCheck(stalls.measureSilence())) {
                    checkHealth(incarnation, sender, schedule);
                }
                stalls.measureWaitsIfSilent(
                        schedule.getOverdueSilence(), () -> new ProcessorWaitMeter(processLister.get()));
            }
        });
    }

    /** Notes that {@code sender} has just sent something, which proves that it runs. */
    public void noteTraffic(Sender sender) {
        stalls.noteTraffic(sender);
    }

    /** See {@link LinkMonitor#startProfile}. */
    public RequestProfile startProfile(int step) {
        return linkMonitor.orElseThrow().startProfile(step);
    }

    /** Records a stall and the waits for services that have not ended, which a seal would otherwise leave out. */
    public void recordOpenIntervals() {
        stalls.recordCurrentStall();
        linkMonitor.ifPresent(LinkMonitor::recordOpenWaits);
    }

    /** Holds {@link #findCompleteNs} back until the result is run. */
    public Runnable startRequest() {
        Long startNs = recorder.getTimeNs();
        requestStartsNs.add(startNs);
        return () -> requestStartsNs.remove(startNs);
    }

    /** Returns a time before which no silence of the host, request to it or stall of its links is still open. */
    public long findCompleteNs() {
        return requestStartsNs.stream().reduce(Math.min(stalls.findCompleteNs(), lastLinkCheckNs), Math::min);
    }

    /** Called when an incarnation has exited. */
    public void stopMonitoring() {
        stalls.stopDetection();
        linkMonitor.ifPresent(LinkMonitor::stopMonitoring);
    }

    private void checkLinks() {
        long nowNs = recorder.getTimeNs();
        linkMonitor.ifPresent(LinkMonitor::recordDueWaits);
        lastLinkCheckNs = nowNs;
    }

    private void checkHealth(Incarnation incarnation, Sender sender, HealthCheckSchedule schedule) {
        long startNs = recorder.getTimeNs();
        client.startHealthCheck(health -> {
            boolean isRunning = switch (health) {
                case HEALTHY, ERROR_STATUS -> true;
                // A draining host may close its port. As a stall, that would cast doubt on a lease that it drops.
                case NOT_LISTENING -> incarnation.isExitRequested();
                case NO_RESPONSE -> false;
            };
            if (isRunning) {
                noteTraffic(sender);
                schedule.noteLatency(recorder.getTimeNs() - startNs);
            }
            schedule.endCheck();
        });
    }
}
