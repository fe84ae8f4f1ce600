package dev.effectcert.experiment.run;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.RunEvent.ProbeUnanswered;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;

/**
 * One source of evidence that a deployment can work. Thread-safe.
 *
 * @param timeout a shorter wait for an answer is not recorded
 * @param isDue whether the traffic since the given time leaves the deployment's liveness in doubt
 * @param attempt blocks, and returns whether it was answered; its argument counts the earlier unanswered attempts
 */
record LivenessProbe(String name, Duration timeout, LongPredicate isDue, IntPredicate attempt) {
    private static final int ATTEMPTS_PER_TIMEOUT = 4;

    /** Blocks until {@code stopRequest} completes. */
    void recordHangs(Recorder recorder, TaskScope tasks, CompletableFuture<?> stopRequest) {
        long intervalStartNs = recorder.getTimeNs();
        while (!Waits.awaitCompletion(stopRequest, timeout.dividedBy(ATTEMPTS_PER_TIMEOUT))) {
            long sinceNs = intervalStartNs;
            intervalStartNs = recorder.getTimeNs();
            if (isDue.test(sinceNs)) {
                awaitAnswer(recorder, tasks, stopRequest, sinceNs);
            }
        }
    }

    /** The attempts overlap, because one that is lost or that meets a busy host proves no hang. */
    private void awaitAnswer(Recorder recorder, TaskScope tasks, CompletableFuture<?> stopRequest, long sinceNs) {
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        for (int count = 0; !stopRequest.isDone() && !answer.isDone(); count++) {
            int attemptIndex = count;
            tasks.startTask(() -> {
                if (attempt.test(attemptIndex)) {
                    answer.complete(true);
                }
            });
            boolean isAnswered = Waits.awaitCompletion(answer, timeout.dividedBy(ATTEMPTS_PER_TIMEOUT));
            if (count + (isAnswered ? 0 : 1) >= ATTEMPTS_PER_TIMEOUT) {
                recorder.recordEvent(new ProbeUnanswered(name, recorder.getTimeNs() - sinceNs));
            }
        }
    }
}
