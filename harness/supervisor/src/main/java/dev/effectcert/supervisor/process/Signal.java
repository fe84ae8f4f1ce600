package dev.effectcert.supervisor.process;

import dev.effectcert.supervisor.namespace.Libc;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Signals, with their Linux numbers on x86-64 and AArch64. A target may exit at any time, so callers confirm the outcome
 * through /proc.
 */
enum Signal {
    KILL(9),
    TERM(15),
    CONT(18),
    STOP(19);

    private static final Logger LOG = LoggerFactory.getLogger(Signal.class);
    private static final int SYS_PIDFD_SEND_SIGNAL = 424;
    private static final int SYS_PIDFD_OPEN = 434;

    private final int number;

    Signal(int number) {
        this.number = number;
    }

    boolean isInMask(long mask) {
        return (mask & 1L << (number - 1)) != 0;
    }

    /** Never signals a later process that has the pid of {@code target}. */
    void sendToProcess(ProcessStat target) {
        try {
            int pidfd = Libc.callFunction("syscall", SYS_PIDFD_OPEN, target.pid(), 0);
            try {
                // If the target still has its pid, it had it when the descriptor was opened.
                if (target.readAgain().isPresent()) {
                    Libc.callFunction("syscall", SYS_PIDFD_SEND_SIGNAL, pidfd, number, 0, 0);
                }
            } finally {
                Libc.callFunction("close", pidfd);
            }
        } catch (IOException e) {
            if (!target.hasExited()) {
                LOG.warn("Cannot send SIG{} to process {}: {}", this, target.pid(), e.getMessage());
            }
        }
    }

    /** Signals the process group of {@code leader}, which also reaches a child whose fork is in progress. */
    void sendToGroup(ProcessStat leader) {
        try {
            Libc.callFunction("kill", -leader.pid(), number);
        } catch (IOException _) {
            // The leader has not created its group yet, or the group has exited.
        }
    }
}
