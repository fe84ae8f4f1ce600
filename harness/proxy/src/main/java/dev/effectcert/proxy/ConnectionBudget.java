package dev.effectcert.proxy;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Bounds the proxied connections of all runs in one process. At the bound, the run with the most connections for each of
 * its hosts is evicted, whichever run opened the last one. Thread-safe.
 */
final class ConnectionBudget {
    static final ConnectionBudget PROCESS = new ConnectionBudget(
            ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class).getMaxFileDescriptorCount());

    private static final int DESCRIPTORS_PER_CONNECTION = 2;
    /** The rest is left for the gateway, the calls to hosts, the witness and files. */
    private static final double DESCRIPTOR_SHARE = 2.0 / 3;

    private final long descriptorLimit;
    private final long maxConnectionCount;
    private final Set<Account> accounts = new HashSet<>();

    ConnectionBudget(long descriptorLimit) {
        this.descriptorLimit = descriptorLimit;
        maxConnectionCount = Math.round(descriptorLimit * DESCRIPTOR_SHARE / DESCRIPTORS_PER_CONNECTION);
    }

    /** {@code evictionHandler} gets the reason, at most once. It must close the run's sockets, and must not block. */
    synchronized Account openAccount(int hostCount, Consumer<String> evictionHandler) {
        Account account = new Account(hostCount, evictionHandler);
        accounts.add(account);
        return account;
    }

    /** The connections of one run on this agent, its cells included. */
    final class Account implements AutoCloseable {
        private final int hostCount;
        private final Consumer<String> evictionHandler;
        private int connectionCount;

        private Account(int hostCount, Consumer<String> evictionHandler) {
            this.hostCount = hostCount;
            this.evictionHandler = evictionHandler;
        }

        void addConnection() {
            synchronized (ConnectionBudget.this) {
                connectionCount++;
                if (accounts.stream()
                                .mapToLong(account -> account.connectionCount)
                                .sum()
                        > maxConnectionCount) {
                    Collections.max(accounts, Comparator.comparingDouble(Account::getConnectionsPerHost))
                            .evictRun();
                }
            }
        }

        void removeConnection() {
            synchronized (ConnectionBudget.this) {
                connectionCount--;
            }
        }

        @Override
        public void close() {
            synchronized (ConnectionBudget.this) {
                accounts.remove(this);
            }
        }

        private double getConnectionsPerHost() {
            return (double) connectionCount / hostCount;
        }

        private void evictRun() {
            accounts.remove(this);
            evictionHandler.accept(
                    ("the engine had %d connections to its services and peers open through one agent, whose"
                                    + " limit of %d file descriptors (ulimit -Hn) allows %d for all runs")
                            .formatted(connectionCount, descriptorLimit, maxConnectionCount));
        }
    }
}
