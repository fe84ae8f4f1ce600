package dev.effectcert.quartz;

import com.zaxxer.hikari.HikariDataSource;
import dev.effectcert.adapter.Postgres;
import dev.effectcert.sdk.HostEnvironment;
import java.sql.Connection;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.quartz.utils.ConnectionProvider;

/**
 * Keeps the fault of one node from expiring the leases of the others. Thread-safe.
 *
 * @param lockPool for transactions that wait for Quartz's cluster lock. It has one connection on each link, because each
 *     waiting session of a paused or partitioned node blocks the cluster for one {@code idle_in_transaction_session_timeout}.
 * @param queryPool for the check-in and the adapter's own statements, which must not queue behind those transactions
 */
record ConnectionPools(DataSource lockPool, HikariDataSource queryPool) implements ConnectionProvider {
    /** The class of the thread that checks in is private to Quartz. */
    private static final String CHECKIN_THREAD_SUFFIX = "_ClusterManager";

    static ConnectionPools openPools(HostEnvironment environment) {
        return new ConnectionPools(
                Postgres.createDataSource(environment, /* poolSize= */ 1, DispatchDelegate.DISPATCHED_TRIGGER::isBound),
                new HikariDataSource(Postgres.createPoolConfig(
                        environment.getServiceAddress(Postgres.SERVICE_NAME), QuartzNode.THREAD_COUNT)));
    }

    @Override
    public Connection getConnection() throws SQLException {
        if (Thread.currentThread().getName().endsWith(CHECKIN_THREAD_SUFFIX)) {
            return queryPool.getConnection();
        }
        // After an outage the pools reconnect up to 5 s apart. A single pool would not let a node claim before it can
        // check in.
        if (queryPool.getHikariPoolMXBean().getTotalConnections() == 0) {
            queryPool.getConnection().close();
        }
        return lockPool.getConnection();
    }

    @Override
    public void initialize() {}

    @Override
    public void shutdown() {}
}
