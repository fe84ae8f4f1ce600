package dev.effectcert.supervisor.task;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The virtual threads of one run. The first exception in any task is reported, and cancels all tasks. Thread-safe. */
public final class TaskScope implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TaskScope.class);
    private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(20);

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Consumer<Throwable> failureHandler;
    private final AtomicBoolean cancelled = new AtomicBoolean();
    private final List<TaskScope> children = new CopyOnWriteArrayList<>();

    public TaskScope(Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
    }

    /** Opens a scope that is cancelled with this one, and whose failure cancels only itself. */
    public TaskScope openChildScope(Consumer<Throwable> childFailureHandler) {
        TaskScope child = new TaskScope(childFailureHandler);
        children.add(child);
        if (cancelled.get()) {
            child.cancelTasks();
        }
        return child;
    }

    /** Starts a task that nothing waits for. */
    public void startTask(Runnable task) {
        var _ = forkTask(task);
    }

    /** Starts a task. The future is cancelled if the task fails or the scope is cancelled. */
    public CompletableFuture<?> forkTask(Runnable task) {
        return forkCall(() -> {
            task.run();
            return true;
        });
    }

    /** Like {@link #forkTask}, for a task with a result. */
    public <T> CompletableFuture<T> forkCall(Supplier<T> task) {
        CompletableFuture<T> completion = new CompletableFuture<>();
        try {
            executor.execute(() -> runTask(task, completion));
        } catch (RejectedExecutionException e) {
            completion.cancel(false);
        }
        return completion;
    }

    /** Applies {@code action} to every item concurrently, and waits for all. */
    public <T> void runInParallel(Collection<T> items, Consumer<T> action) {
        List<CompletableFuture<?>> tasks = new ArrayList<>();
        items.forEach(item -> tasks.add(forkTask(() -> action.accept(item))));
        tasks.forEach(Waits::awaitResult);
    }

    /** Interrupts every task and refuses new ones. Exceptions after this are its consequence, and are not reported. */
    public void cancelTasks() {
        cancelled.set(true);
        children.forEach(TaskScope::cancelTasks);
        executor.shutdownNow();
    }

    @Override
    public void close() {
        cancelTasks();
        try {
            if (!executor.awaitTermination(TERMINATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                LOG.warn("Tasks are still running {} after their cancellation", TERMINATION_TIMEOUT);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private <T> void runTask(Supplier<T> task, CompletableFuture<T> completion) {
        try {
            completion.complete(task.get());
        } catch (Throwable failure) {
            if (cancelled.compareAndSet(false, true)) {
                failureHandler.accept(failure);
                cancelTasks();
            }
        } finally {
            completion.cancel(false);
        }
    }
}
