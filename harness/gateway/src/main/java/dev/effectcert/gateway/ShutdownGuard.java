package dev.effectcert.gateway;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets hooks and timers outlive the event loops of their gateway. */
final class ShutdownGuard {
    private static final Logger LOG = LoggerFactory.getLogger(ShutdownGuard.class);

    private ShutdownGuard() {}

    /** Queues {@code task}, or discards it if {@code eventLoop} has shut down. */
    static void submitTask(Executor eventLoop, Runnable task) {
        try {
            eventLoop.execute(task);
        } catch (RejectedExecutionException e) {
            LOG.debug("discarded a task because the gateway is closed", e);
        }
    }
}
