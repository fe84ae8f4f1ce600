package dev.effectcert.experiment.run;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.RunEvent.ProbeUnanswered;
import dev.effectcert.plan.Plan;
import dev.effectcert.proxy.LinkProxy;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Requires a whole quiet window of evidence that a deployment can work, because an engine whose service hangs is as silent as a
 * correct one. The engine's own traffic comes first, since probes would keep it from being idle. Once the window is full, probes
 * supply the rest. Thread-safe.
 */
public final class LivenessMonitor {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int FINAL_CALIBRATION_ATTEMPTS = 4;

    private final DeploymentContext context;
    private final Deployment deployment;
    private final List<LivenessProbe> probes = new CopyOnWriteArrayList<>();
    private volatile boolean requiresAnswers = true;
    private volatile Duration remainingTime = Duration.ZERO;
    private @Nullable CompletableFuture<?> monitoring;

    LivenessMonitor(DeploymentContext context, Deployment deployment) {
        this.context = context;
        this.deployment = deployment;
    }

    /** Called once the hosts have started. */
    void createProbes(LinkProxy proxy) {
        probes.clear();
        deployment
                .getServices()
                .forEach(service -> probes.add(new ConnectionProbe(service, proxy::pollServerActivity)));
        List<Host> hosts = List.copyOf(deployment.getHosts());
        if (!hosts.isEmpty()) {
            probes.add(new StatusProbe(
                    hosts.stream().map(Host::getClient).toList(),
                    timeNs -> hosts.stream().anyMatch(host -> host.getMonitor().hasWaitedSince(timeNs))));
        }
    }

    /** Learns which probes the deployment answers. Its controls have just shown that it works. */
    public void calibrateProbes(Plan plan) {
        calibrateProbes(plan, 1);
    }

    /** Repeats the calibration after the last fault. The future also completes if the deployment is stopped. */
    public CompletableFuture<?> startFinalCalibration(Plan plan) {
        return context.tasks()
                .forkTask(() -> calibrateProbes(plan, FINAL_CALIBRATION_ATTEMPTS))
                .handle((_, _) -> true);
    }

    /** The harness's own jump of the clocks can hang a correct engine. */
    public void waiveAnswers() {
        requiresAnswers = false;
    }

    /** Idempotent. */
    public synchronized void startMonitoring(Plan plan, Supplier<Duration> accruedQuiet) {
        remainingTime = plan.getQuietWindow();
        if (monitoring == null) {
            monitoring = context.tasks().forkTask(() -> monitorLiveness(plan, accruedQuiet));
        }
    }

    /** Returns the part of the window that still lacks evidence, or zero if the deployment is stopped. */
    public synchronized Duration getRemainingTime() {
        return monitoring != null && monitoring.isDone() ? Duration.ZERO : remainingTime;
    }

    private void calibrateProbes(Plan plan, int maxAttemptCount) {
        context.tasks().runInParallel(probes, probe -> probe.calibrateProbe(plan, maxAttemptCount));
    }

    private void monitorLiveness(Plan plan, Supplier<Duration> accruedQuiet) {
        Recorder recorder = context.gateway().getRecorder();
        Duration maxGap = plan.getProfile().windows().canaryLapse();
        // A wait that continues is recorded once per stall threshold.
        long waitLookbackNs =
                Math.max(maxGap.toNanos(), 2 * context.stallThreshold().toNanos());
        long startNs = recorder.getTimeNs();
        LivenessTracker tracker = new LivenessTracker(
                plan.getQuietWindow(), context.manifest().timings().redeliveryHorizon(), maxGap, startNs);
        List<ProbeScheduler> schedulers = probes.stream()
                .map(probe -> new ProbeScheduler(probe, context.tasks(), maxGap, startNs))
                .toList();
        long probingStartNs = Long.MAX_VALUE;
        while (true) {
            long nowNs = recorder.getTimeNs();
            Duration quiet = accruedQuiet.get();
            boolean isProbing = quiet.compareTo(plan.getQuietWindow()) >= 0 && !tracker.isComplete();
            probingStartNs = isProbing ? Math.min(probingStartNs, nowNs) : Long.MAX_VALUE;
            long commonEvidenceNs = nowNs;
            for (ProbeScheduler scheduler : schedulers) {
                // A host that has timed out may stop asking, so after any wait only an answer counts.
                long evidenceNs = scheduler.pollEvidence(nowNs, isProbing ? startNs : nowNs - waitLookbackNs);
                if (isProbing) {
                    scheduler.startDueAttempt(nowNs, plan);
                    if (!requiresAnswers || !scheduler.getProbe().isCalibrated()) {
                        continue;
                    }
                    long unansweredNs = nowNs - Math.max(evidenceNs, probingStartNs);
                    if (unansweredNs > plan.getDrainDeadline().toNanos()) {
                        recorder.recordEvent(
                                new ProbeUnanswered(scheduler.getProbe().getName(), unansweredNs));
                    }
                }
                commonEvidenceNs = Math.min(commonEvidenceNs, evidenceNs);
            }
            tracker.addEvidence(commonEvidenceNs, probingStartNs);
            tracker.limitLiveTime(quiet);
            remainingTime = tracker.getRemainingTime();
            Waits.sleepFor(POLL_INTERVAL);
        }
    }
}
