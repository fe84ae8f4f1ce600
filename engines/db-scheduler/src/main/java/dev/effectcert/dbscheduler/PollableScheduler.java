package dev.effectcert.dbscheduler;

import com.github.kagkarlsson.scheduler.Clock;
import com.github.kagkarlsson.scheduler.PollingStrategyConfig;
import com.github.kagkarlsson.scheduler.Scheduler;
import com.github.kagkarlsson.scheduler.SchedulerBuilder;
import com.github.kagkarlsson.scheduler.SchedulerName;
import com.github.kagkarlsson.scheduler.SystemClock;
import com.github.kagkarlsson.scheduler.TaskRepository;
import com.github.kagkarlsson.scheduler.TaskResolver;
import com.github.kagkarlsson.scheduler.Waiter;
import com.github.kagkarlsson.scheduler.event.SchedulerListeners;
import com.github.kagkarlsson.scheduler.jdbc.JdbcTaskRepository;
import com.github.kagkarlsson.scheduler.serializer.JacksonSerializer;
import com.github.kagkarlsson.scheduler.task.Task;
import dev.effectcert.protocol.Json;
import dev.effectcert.sdk.HostEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.sql.DataSource;

/** db-scheduler's configuration. It is a subclass because a scheduler from the builder does not expose its poll. */
final class PollableScheduler extends Scheduler {
    static final int THREAD_COUNT = 5;
    private static final int HOUSEKEEPER_THREAD_COUNT = 3;
    private static final Duration EXPECTED_STEP_DURATION = Duration.ofMillis(200);
    private static final int MIN_PICKED_PER_THREAD = 2;
    private static final int MAX_PICKED_PER_THREAD = 10;
    /** The polling interval is this times the number of hosts, which keeps the cluster's rate of polls constant. */
    private static final Duration POLLING_INTERVAL_PER_HOST = Duration.ofMillis(10);

    private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
    private static final int MISSED_HEARTBEATS_LIMIT = 5;
    private static final Clock CLOCK = new SystemClock();

    private PollableScheduler(
            SchedulerName name,
            TaskRepository repository,
            TaskResolver resolver,
            ExecutorService workers,
            Duration pollingInterval,
            PollingStrategyConfig strategy) {
        super(
                CLOCK,
                repository,
                repository,
                resolver,
                THREAD_COUNT,
                workers,
                name,
                new Waiter(pollingInterval, CLOCK),
                HEARTBEAT_INTERVAL,
                MISSED_HEARTBEATS_LIMIT,
                List.of(DispatchedPoll.STALE_CANDIDATE_LISTENER),
                List.of(),
                strategy,
                SchedulerBuilder.DEFAULT_DELETION_OF_UNRESOLVED_TASKS_DURATION,
                SchedulerBuilder.SHUTDOWN_MAX_WAIT,
                SchedulerBuilder.DEFAULT_FAILURE_LOG_LEVEL,
                SchedulerBuilder.LOG_STACK_TRACE_ON_FAILURE,
                List.of(),
                Executors.newSingleThreadExecutor(),
                Executors.newScheduledThreadPool(HOUSEKEEPER_THREAD_COUNT));
    }

    static PollableScheduler createScheduler(
            HostEnvironment environment,
            DataSource dataSource,
            Task<?> task,
            ExecutorService workers,
            PollingStrategyConfig.Type strategy) {
        SchedulerName name = new SchedulerName.Fixed("host-" + environment.getHostId());
        TaskResolver resolver = new TaskResolver(new SchedulerListeners(List.of()), CLOCK, List.of(task));
        TaskRepository repository = new JdbcTaskRepository(
                dataSource,
                /* commitWhenAutocommitDisabled= */ true,
                new DispatchFilter(),
                JdbcTaskRepository.DEFAULT_TABLE_NAME,
                resolver,
                name,
                new JacksonSerializer(Json.MAPPER),
                /* orderByPriority= */ false,
                CLOCK);
        Duration pollingInterval = POLLING_INTERVAL_PER_HOST.multipliedBy(environment.getHostCount());
        return new PollableScheduler(
                name,
                repository,
                resolver,
                workers,
                pollingInterval,
                strategy == PollingStrategyConfig.Type.LOCK_AND_FETCH
                        ? configureLockAndFetch(pollingInterval)
                        : PollingStrategyConfig.DEFAULT_FETCH);
    }

    /** A picked execution gets no heartbeat until it starts. By default, a host picks one for each free thread. */
    private static PollingStrategyConfig configureLockAndFetch(Duration pollingInterval) {
        if (!Boolean.parseBoolean(System.getenv("PREFETCH"))) {
            return PollingStrategyConfig.DEFAULT_SELECT_FOR_UPDATE;
        }
        return new PollingStrategyConfig(
                PollingStrategyConfig.Type.LOCK_AND_FETCH,
                0.5,
                Math.clamp(
                        pollingInterval.dividedBy(EXPECTED_STEP_DURATION),
                        MIN_PICKED_PER_THREAD,
                        MAX_PICKED_PER_THREAD));
    }

    /** Runs the scheduler's poll once on the calling thread, unless the scheduler has stopped polling. */
    void pollDueExecutions() {
        if (!getSchedulerState().isShuttingDown()) {
            executeDue();
        }
    }
}
