package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import java.util.List;

/** Which hosts restart before a job, besides those with stale connections. */
enum HostRenewal {
    NONE,
    /** A host's first process may send other messages than later ones. */
    FIRST_INCARNATIONS,
    /** Traces run on new processes, and a driver sends other messages once it has prepared a statement. */
    ALL;

    // Other messages come only after several workflows, so the processes age before and after this range of misses.
    private static final int MIN_MISS_COUNT = 6;
    private static final int MAX_MISS_COUNT = 24;
    private static final int MISSES_PER_RESTART = 2;

    /** {@code misses} are the attempts on this cell in which an experiment has not reached its message. */
    static HostRenewal chooseAfterMisses(List<ExperimentAttempt> misses) {
        // A sibling may have caused a miss in a batch, and a restart would erase the survived faults of that round.
        long missCount = misses.stream().filter(ExperimentAttempt::isCounted).count();
        if (missCount == 0) {
            return NONE;
        }
        return missCount >= MIN_MISS_COUNT && missCount <= MAX_MISS_COUNT && missCount % MISSES_PER_RESTART == 0
                ? ALL
                : FIRST_INCARNATIONS;
    }

    boolean includesSender(Sender sender) {
        return this == ALL || (this == FIRST_INCARNATIONS && sender.incarnation() == 1);
    }
}
