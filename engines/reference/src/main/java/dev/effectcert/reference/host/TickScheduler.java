package dev.effectcert.reference.host;

import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.store.Wait;
import dev.effectcert.sdk.EngineHost;
import java.time.Instant;
import java.util.List;

/**
 * Fires the ticks of schedules. A schedule is a workflow without steps, whose owner fires the current tick and suspends it
 * until the next. A tick is a workflow whose id names the tick, so firing it again changes nothing. Missed ticks are skipped.
 */
public class TickScheduler {
    /** Fires the tick that is due by this host's clock, and returns the wait until the next. */
    final Wait advanceSchedule(RecurringSchedule schedule, EngineHost host) {
        Instant now = Instant.now();
        schedule.findStepIndex(now).ifPresent(tick -> fireTick(schedule, tick, host));
        int periodMs = schedule.periodSeconds() * 1000;
        return new Wait(0, periodMs - Math.floorMod(now.toEpochMilli(), periodMs), false);
    }

    protected void fireTick(RecurringSchedule schedule, int tick, EngineHost host) {
        host.startWorkflow(createTickWorkflow(schedule, tick));
    }

    protected static Workflow createTickWorkflow(RecurringSchedule schedule, int tick) {
        return new Workflow(
                schedule.scheduleId() + "#" + tick,
                false,
                List.of(schedule.steps().get(tick)));
    }
}
