package dev.effectcert.coordinator;

import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.verdict.Judge;
import dev.effectcert.verdict.Verdict;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Judges one run at a time in this process. A judgment uses every core, so concurrent ones would finish no sooner, and
 * together they could exhaust the heap of each successor in turn. Thread-safe.
 */
final class SharedJudge {
    private static final Semaphore PERMIT = new Semaphore(1, /* fair= */ true);
    private static final AtomicLong LARGEST_WARM_UP = new AtomicLong();

    private SharedJudge() {}

    static Verdict runJudgment(Supplier<Verdict> judgment) throws InterruptedException {
        PERMIT.acquire();
        try {
            return judgment.get();
        } finally {
            PERMIT.release();
        }
    }

    static void runUnlessBusy(Runnable judgment) throws InterruptedException {
        // Unlike the form without a timeout, this one does not overtake a waiting thread.
        if (PERMIT.tryAcquire(0, TimeUnit.SECONDS)) {
            try {
                judgment.run();
            } finally {
                PERMIT.release();
            }
        }
    }

    /** Makes the JVM load and compile the judge, unless an earlier call had at least {@code effectCount} effects. */
    static void warmUpJudge(EvidenceSource evidence, long effectCount) throws InterruptedException {
        if (LARGEST_WARM_UP.getAndAccumulate(effectCount, Math::max) < effectCount) {
            runJudgment(() -> Judge.judgeEvidence(evidence));
        }
    }
}
