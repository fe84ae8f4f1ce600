package dev.effectcert.variants;

import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.TickScheduler;
import dev.effectcert.sdk.EngineHost;
import dev.effectcert.sdk.Threads;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A restarted host takes the tick before its start for missed, and fires it later, unless the schedule has been deleted by then. */
final class LateCatchUp extends TickScheduler {
    /** It exceeds {@code recoveryDeadline}, but not the manifest's {@code redeliveryHorizon}. */
    private static final Duration DELAY = Duration.ofSeconds(12);

    private final Instant startTime = Instant.now();
    private final Set<String> knownSchedules = ConcurrentHashMap.newKeySet();
    private final HostContext context;
    private final boolean keepsId;

    /** That is safe only if the tick {@code keepsId}. */
    LateCatchUp(HostContext context, boolean keepsId) {
        this.context = context;
        this.keepsId = keepsId;
    }

    @Override
    protected void fireTick(RecurringSchedule schedule, int tick, EngineHost host) {
        if (knownSchedules.add(schedule.scheduleId())) {
            schedule.findStepIndex(startTime.minusSeconds(2L * schedule.periodSeconds()))
                    .ifPresent(missedTick -> Thread.startVirtualThread(() -> fireLater(schedule, missedTick, host)));
        }
        super.fireTick(schedule, tick, host);
    }

    private void fireLater(RecurringSchedule schedule, int tick, EngineHost host) {
        Threads.sleep(DELAY);
        if (context.store().readSchedule(schedule.scheduleId()).isEmpty()) {
            return;
        }
        if (keepsId) {
            super.fireTick(schedule, tick, host);
        } else {
            new HonestRunners.SendThenRecord(context).runAndSend(createTickWorkflow(schedule, tick), 0);
        }
    }
}
