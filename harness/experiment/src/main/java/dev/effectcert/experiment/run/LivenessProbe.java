package dev.effectcert.experiment.run;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.RunEvent.ProbeUnanswered;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * One source of evidence that a deployment can work. Thread-safe.
 *
 * @param attempt blocks, and returns whether it was answered; its argument counts the earlier unanswered attempts
 */
record LivenessProbe(String name, IntPredicate attempt) {
    private static final int ATTEMPTS_PER_TIMEOUT = 4;

    /**
     * Records the wait once it has lasted {@code timeout}. The attempts overlap, because one that is lost or that meets a
     * busy host proves no hang.
     */
    void awaitAnswer(Recorder recorder, TaskScope tasks, Duration timeout) {
        long startNs = recorder.getTimeNs();
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        for (int count = 0; !answer.isDone(); count++) {
            int attemptIndex = count;
            tasks.startTask(() -> {
                if (attempt.test(attemptIndex)) {
                    answer.complete(true);
                }
            });
            if (!Waits.awaitCompletion(answer, timeout.dividedBy(ATTEMPTS_PER_TIMEOUT))
                    && count + 1 >= ATTEMPTS_PER_TIMEOUT) {
                recorder.recordEvent(new ProbeUnanswered(name, recorder.getTimeNs() - startNs));
            }
        }
    }
}
