package dev.effectcert.adapter;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.effectcert.sdk.HostEnvironment;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import javax.sql.DataSource;

/** Access to the manifest's service {@value #SERVICE_NAME}, which allows 16 connections a host. */
public final class Postgres {
    public static final String SERVICE_NAME = "postgres";

    private Postgres() {}

    /**
     * Returns a data source with a pool of up to {@code poolSize} connections on each of the service's two links. A thread gets
     * a connection of the claim link if {@code isClaiming} is true on it.
     */
    public static DataSource createDataSource(HostEnvironment environment, int poolSize, BooleanSupplier isClaiming) {
        DataSource claimPool =
                new HikariDataSource(createPoolConfig(environment.getClaimAddress(SERVICE_NAME), poolSize));
        return new HikariDataSource(createPoolConfig(environment.getServiceAddress(SERVICE_NAME), poolSize)) {
            @Override
            public Connection getConnection() throws SQLException {
                return isClaiming.getAsBoolean() ? claimPool.getConnection() : super.getConnection();
            }
        };
    }

    /** Returns the settings of a pool of up to {@code poolSize} connections to {@code address}. */
    public static HikariConfig createPoolConfig(InetSocketAddress address, int poolSize) {
        HikariConfig config = new HikariConfig();
        config.setJdbcUrl(
                "jdbc:postgresql://%s:%d/engine?sslmode=disable".formatted(address.getHostString(), address.getPort()));
        config.setUsername("engine");
        config.setMinimumIdle(1);
        config.setMaximumPoolSize(poolSize);
        // A host may start while the service restarts.
        config.setInitializationFailTimeout(config.getConnectionTimeout());
        return config;
    }

    /** Executes {@code sql} in its own transaction, and returns the first column of its first row, unless absent or null. */
    public static Optional<Object> executeStatement(DataSource dataSource, String sql, Object... parameters) {
        try (Connection connection = dataSource.getConnection();
                PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            if (!statement.execute()) {
                return Optional.empty();
            }
            ResultSet rows = statement.getResultSet();
            return rows.next() ? Optional.ofNullable(rows.getObject(1)) : Optional.empty();
        } catch (SQLException e) {
            throw new IllegalStateException("cannot execute \"" + sql + "\": " + e.getMessage(), e);
        }
    }
}
