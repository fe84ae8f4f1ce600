package dev.effectcert.dbscheduler;

import com.github.kagkarlsson.scheduler.Scheduler;
import com.github.kagkarlsson.scheduler.stats.StatsRegistry;
import java.lang.reflect.Method;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A poll of db-scheduler on behalf of a dispatch. The dispatch's thread owns it, except while that thread waits for the
 * worker that got the poll's candidate.
 */
final class DispatchedPoll {
    /**
     * The default strategy discards a candidate after any newer poll, which it expects to have fetched it again. A
     * narrowed poll has not, so the dispatch repeats its own.
     */
    static final StatsRegistry STALE_CANDIDATE_LISTENER = new StatsRegistry.DefaultStatsRegistry() {
        @Override
        public void register(CandidateStatsEvent event) {
            findCurrent().ifPresent(poll -> poll.isPollNeeded = event == CandidateStatsEvent.STALE);
        }
    };

    private static final ScopedValue<DispatchedPoll> CURRENT = ScopedValue.newInstance();

    private final String workflowId;
    private final Consumer<Boolean> claimReporter;
    private boolean isPollNeeded = true;
    private boolean isClaiming = true;

    DispatchedPoll(String workflowId, Consumer<Boolean> claimReporter) {
        this.workflowId = workflowId;
        this.claimReporter = claimReporter;
    }

    /** Returns the poll for which the calling thread works, until its claim is reported. */
    static Optional<DispatchedPoll> findCurrent() {
        return CURRENT.isBound() && CURRENT.get().isClaiming ? Optional.of(CURRENT.get()) : Optional.empty();
    }

    /**
     * Returns the scheduler's executor. A worker inherits the dispatched poll that submitted its task, because the
     * default strategy claims on the worker. db-scheduler itself bounds the queue.
     */
    static ExecutorService createExecutor(int threadCount) {
        return new ThreadPoolExecutor(threadCount, threadCount, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>()) {
            @Override
            public void execute(Runnable task) {
                Optional<DispatchedPoll> poll = findCurrent();
                if (poll.isPresent()) {
                    CompletableFuture.runAsync(() -> poll.get().runInScope(task), super::execute)
                            .join();
                } else {
                    super.execute(task);
                }
            }
        };
    }

    /** Runs the poll of {@code scheduler} and the execution that it picks, and reports a lost claim if there is none. */
    void runPoll(Scheduler scheduler) {
        try {
            while (isPollNeeded && !scheduler.getSchedulerState().isShuttingDown()) {
                isPollNeeded = false;
                runInScope(() -> pollDueExecutions(scheduler));
            }
        } finally {
            if (isClaiming) {
                reportClaim(false);
            }
        }
    }

    void reportClaim(boolean won) {
        isClaiming = false;
        claimReporter.accept(won);
    }

    String getWorkflowId() {
        return workflowId;
    }

    /** The method is protected, and the builder creates no subclass. */
    private static void pollDueExecutions(Scheduler scheduler) {
        try {
            Method poll = Scheduler.class.getDeclaredMethod("executeDue");
            poll.setAccessible(true);
            poll.invoke(scheduler);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("the dispatched poll failed", e);
        }
    }

    private void runInScope(Runnable task) {
        ScopedValue.where(CURRENT, this).run(task);
    }
}
