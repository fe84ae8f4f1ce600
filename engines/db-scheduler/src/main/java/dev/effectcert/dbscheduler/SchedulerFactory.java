package dev.effectcert.dbscheduler;

import com.github.kagkarlsson.scheduler.PollingStrategyConfig;
import com.github.kagkarlsson.scheduler.Scheduler;
import com.github.kagkarlsson.scheduler.SchedulerBuilder;
import com.github.kagkarlsson.scheduler.SchedulerName;
import com.github.kagkarlsson.scheduler.jdbc.PostgreSqlJdbcCustomization;
import com.github.kagkarlsson.scheduler.serializer.JacksonSerializer;
import com.github.kagkarlsson.scheduler.task.Task;
import dev.effectcert.protocol.Json;
import dev.effectcert.sdk.HostEnvironment;
import java.time.Duration;
import javax.sql.DataSource;

/** Configures db-scheduler from the manifest's {@code host.environment}. */
final class SchedulerFactory {
    private enum PollingStrategy {
        /** db-scheduler's default: a plain select, then a compare-and-set on the worker. */
        FETCH,
        /** A select with row locks and an update, in one transaction. */
        LOCK_AND_FETCH,
        /** The same in one statement. */
        SINGLE_STATEMENT
    }

    static final int MIN_THREAD_COUNT = 5;
    /**
     * A poll picks one execution for each free thread. All polls contend for the head of the queue, so a larger deployment
     * needs fewer and larger ones.
     */
    private static final int HOSTS_PER_THREAD = 8;

    private static final int MAX_THREAD_COUNT = 25;
    private static final Duration EXPECTED_STEP_DURATION = Duration.ofMillis(200);
    private static final int MIN_PREFETCHED_PER_THREAD = 2;
    private static final int MAX_PREFETCHED_PER_THREAD = 10;
    /** The polling interval is this times the number of hosts, which bounds the cluster's rate of polls. */
    private static final Duration POLLING_INTERVAL_PER_HOST = Duration.ofMillis(10);
    /** Smaller deployments poll like one of this size, because a machine runs many idle cells. */
    private static final int MIN_POLLING_HOST_COUNT = 25;

    private static final Duration HEARTBEAT_INTERVAL =
            Duration.ofSeconds(Integer.parseInt(System.getenv().getOrDefault("HEARTBEAT_INTERVAL_SECONDS", "1")));

    private SchedulerFactory() {}

    @SuppressWarnings("deprecation") // Releases before 14 have no listeners, and the release pairs include them.
    static Scheduler createScheduler(HostEnvironment environment, DataSource dataSource, Task<?>... tasks) {
        Duration pollingInterval =
                POLLING_INTERVAL_PER_HOST.multipliedBy(Math.max(environment.getHostCount(), MIN_POLLING_HOST_COUNT));
        int threadCount = Math.clamp(environment.getHostCount() / HOSTS_PER_THREAD, MIN_THREAD_COUNT, MAX_THREAD_COUNT);
        SchedulerBuilder builder = Scheduler.create(DispatchFilter.filterPolls(dataSource), tasks)
                .schedulerName(new SchedulerName.Fixed("host-" + environment.getHostId()))
                .serializer(new JacksonSerializer(Json.MAPPER))
                .threads(threadCount)
                .executorService(DispatchedPoll.createExecutor(threadCount))
                .statsRegistry(DispatchedPoll.STALE_CANDIDATE_LISTENER)
                .pollingInterval(pollingInterval)
                .heartbeatInterval(HEARTBEAT_INTERVAL);
        String missedHeartbeatsLimit = System.getenv("MISSED_HEARTBEATS_LIMIT");
        if (missedHeartbeatsLimit != null) {
            builder.missedHeartbeatsLimit(Integer.parseInt(missedHeartbeatsLimit));
        }
        PollingStrategy strategy = PollingStrategy.valueOf(System.getenv("POLLING_STRATEGY"));
        if (strategy != PollingStrategy.FETCH) {
            builder.pollUsingLockAndFetch(
                    PollingStrategyConfig.DEFAULT_SELECT_FOR_UPDATE.lowerLimitFractionOfThreads,
                    computePickedPerThread(pollingInterval));
        }
        if (strategy == PollingStrategy.LOCK_AND_FETCH) {
            builder.jdbcCustomization(new PostgreSqlJdbcCustomization(
                    /* useGenericLockAndFetch= */ true, /* persistTimestampInUTC= */ false));
        }
        return builder.build();
    }

    /** A picked execution gets no heartbeat until it starts. By default, a host picks one for each free thread. */
    private static double computePickedPerThread(Duration pollingInterval) {
        return Boolean.parseBoolean(System.getenv("PREFETCH"))
                ? Math.clamp(
                        pollingInterval.dividedBy(EXPECTED_STEP_DURATION),
                        MIN_PREFETCHED_PER_THREAD,
                        MAX_PREFETCHED_PER_THREAD)
                : PollingStrategyConfig.DEFAULT_SELECT_FOR_UPDATE.upperLimitFractionOfThreads;
    }
}
