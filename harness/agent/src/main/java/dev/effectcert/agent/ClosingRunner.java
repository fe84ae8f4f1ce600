package dev.effectcert.agent;

import dev.effectcert.gateway.Gateway;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;

/**
 * Runs a task's closing workflows whenever its idle window is full. An engine whose service hangs is as silent as a correct one, and
 * only a completed workflow tells them apart.
 */
final class ClosingRunner {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private ClosingRunner() {}

    /** Blocks until the calling thread is interrupted. */
    static void runRounds(Gateway gateway, TaskWork work) {
        while (true) {
            if (gateway.startClosing()) {
                work.runClosingWorkflows();
                gateway.endClosing();
            }
            Waits.sleepUntilNextPeriod(POLL_INTERVAL);
        }
    }
}
