package dev.effectcert.variants;

import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.PeriodicTask;
import dev.effectcert.reference.host.ReferenceHost;
import dev.effectcert.reference.host.TickScheduler;
import dev.effectcert.sdk.EngineHost;
import dev.effectcert.sdk.Threads;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A host that was paused for a whole lease adds the triggers of its schedules again, and so runs each later tick once more. */
final class RestoredTrigger extends TickScheduler implements HostExtension {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);
    private static final Duration MIN_PAUSE = Duration.ofMillis(1500);

    private final HonestRunners.SendThenRecord runner;
    private final Map<String, RecurringSchedule> firedSchedules = new ConcurrentHashMap<>();
    private final Set<String> repeatedTicks = ConcurrentHashMap.newKeySet();
    private volatile boolean wasPaused;

    RestoredTrigger(HostContext context) {
        runner = new HonestRunners.SendThenRecord(context);
    }

    @Override
    public EngineHost extendHost(ReferenceHost host) {
        Thread.startVirtualThread(() -> {
            while (!wasPaused) {
                long startNs = System.nanoTime();
                Threads.sleep(CHECK_INTERVAL);
                wasPaused = System.nanoTime() - startNs > MIN_PAUSE.toNanos();
            }
        });
        var _ = new PeriodicTask(CHECK_INTERVAL, 1, () -> {
            if (wasPaused) {
                firedSchedules.values().forEach(schedule -> repeatTick(schedule, host));
            }
        });
        return host;
    }

    @Override
    protected void fireTick(RecurringSchedule schedule, int tick, EngineHost host) {
        firedSchedules.put(schedule.scheduleId(), schedule);
        super.fireTick(schedule, tick, host);
    }

    /** The store has no workflow for the ticks of a deleted schedule. */
    private void repeatTick(RecurringSchedule schedule, EngineHost host) {
        schedule.findStepIndex(Instant.now()).ifPresent(tick -> {
            Workflow workflow = createTickWorkflow(schedule, tick);
            if (!repeatedTicks.contains(workflow.workflowId())
                    && host.getWorkflowStatus(workflow.workflowId()).isPresent()) {
                repeatedTicks.add(workflow.workflowId());
                Thread.startVirtualThread(() -> runner.runAndSend(workflow, 0));
            }
        });
    }
}
