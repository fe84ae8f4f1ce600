package dev.effectcert.supervisor.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class TaskScopeTest {

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final TaskScope tasks = new TaskScope(failures::add);

    @Test
    void shouldReportOnlyTheFirstFailureAndInterruptOtherTasks() {
        AssertionError failure = new AssertionError("broken invariant");
        Runnable failingTask = () -> {
            throw failure;
        };
        assertThatThrownBy(
                        () -> tasks.runInParallel(List.of(TaskScopeTest::awaitInterrupt, failingTask), Runnable::run))
                .isInstanceOf(CancellationException.class);
        tasks.close();
        assertThat(failures).containsExactly(failure);
    }

    @Test
    void shouldNotReportCancellationAsFailure() {
        CompletableFuture<?> task = tasks.forkTask(TaskScopeTest::awaitInterrupt);
        tasks.close();
        assertThat(task).isCancelled();
        assertThat(tasks.forkTask(() -> {})).isCancelled();
        assertThat(failures).isEmpty();
    }

    private static void awaitInterrupt() {
        Waits.sleepFor(Duration.ofDays(1));
    }
}
