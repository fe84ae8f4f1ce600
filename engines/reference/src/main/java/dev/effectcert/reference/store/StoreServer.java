package dev.effectcert.reference.store;

import dev.effectcert.sdk.HostEnvironment;
import dev.effectcert.sdk.Threads;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.rocksdb.RocksDBException;

/**
 * The store service. Connection threads queue requests. One commit thread applies all that are queued, syncs the log
 * once, and only then replies, so no client sees state that a crash could undo.
 */
public final class StoreServer implements AutoCloseable {
    /** The manifest's {@code takeoverTimeout}. */
    public static final Duration LEASE_DURATION = Duration.ofMillis(1500);

    private static final int MAX_QUEUED_REQUESTS = 64 * 1024;
    private static final int ACCEPT_BACKLOG = 4096;

    private final Database database;
    private final LeaseClock clock = new LeaseClock(System::nanoTime);
    private final StorePolicy policy;
    private final WorkflowTable table;
    private final ServerSocket listener;
    private final BlockingQueue<QueuedRequest> requests = new LinkedBlockingQueue<>(MAX_QUEUED_REQUESTS);
    private final ExecutorService connectionThreads = Executors.newVirtualThreadPerTaskExecutor();
    private final ExecutorService commitThread = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("commit").factory());

    private record QueuedRequest(long id, Request request, MessageChannel channel) {}

    public StoreServer(InetSocketAddress address, Path dataDirectory) throws IOException, RocksDBException {
        this(address, dataDirectory, new StorePolicy());
    }

    public StoreServer(InetSocketAddress address, Path dataDirectory, StorePolicy policy)
            throws IOException, RocksDBException {
        this.policy = policy;
        database = new Database(dataDirectory);
        table = new WorkflowTable(database, policy, clock::getTimeNs);
        listener = new ServerSocket(address.getPort(), ACCEPT_BACKLOG, address.getAddress());
        commitThread.execute(this::commitBatches);
        connectionThreads.execute(this::acceptConnections);
    }

    public static void main(String[] arguments) throws IOException, RocksDBException {
        startService(new StorePolicy());
    }

    /** Serves on the port and the data directory of the process environment. */
    public static void startService(StorePolicy policy) throws IOException, RocksDBException {
        startService(HostEnvironment.readProcessEnvironment(), policy);
    }

    public static StoreServer startService(HostEnvironment environment, StorePolicy policy)
            throws IOException, RocksDBException {
        StoreServer server = new StoreServer(environment.getListenAddress(), environment.getDataDirectory(), policy);
        System.out.println("store is listening on port " + server.getPort());
        return server;
    }

    public int getPort() {
        return listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (ExecutorService threads : List.of(connectionThreads, commitThread)) {
            threads.shutdownNow();
            threads.close();
        }
        database.close();
    }

    private void acceptConnections() {
        while (!listener.isClosed()) {
            try {
                Socket socket = listener.accept();
                connectionThreads.execute(() -> readRequests(socket));
            } catch (IOException e) {
                if (!listener.isClosed()) {
                    System.err.println("accept failed: " + e);
                    Threads.sleep(Duration.ofMillis(100));
                }
            }
        }
    }

    private void readRequests(Socket socket) {
        try (MessageChannel channel = new MessageChannel(socket)) {
            while (true) {
                MessageChannel.Message message = channel.receiveMessage();
                if (message.body() == null) {
                    // A message without a body asks for nothing, and gets no reply.
                    continue;
                }
                if (!(message.body() instanceof Request request)) {
                    throw new IOException("message " + message.id() + " is not a request");
                }
                requests.put(new QueuedRequest(message.id(), request, channel));
            }
        } catch (IOException | InterruptedException _) {
            // A live client reconnects and resends its unanswered requests.
        }
    }

    private void commitBatches() {
        try {
            while (true) {
                List<QueuedRequest> batch = new ArrayList<>(List.of(requests.take()));
                requests.drainTo(batch);
                clock.startBatch();
                commitBatch(batch);
                clock.finishBatch();
                policy.runMaintenance(batch.stream().map(QueuedRequest::request).toList());
            }
        } catch (InterruptedException _) {
            // The server was closed.
        } catch (RocksDBException e) {
            // This is the only non-daemon thread, so the process ends without replying.
            throw new IllegalStateException("the database failed", e);
        }
    }

    private void commitBatch(List<QueuedRequest> batch) throws RocksDBException {
        List<MessageChannel.Message> replies = new ArrayList<>(batch.size());
        for (QueuedRequest queued : batch) {
            replies.add(new MessageChannel.Message(queued.id(), table.applyOperation(queued.request())));
        }
        database.flushLog(policy.syncsLog());
        for (int index = 0; index < batch.size(); index++) {
            batch.get(index).channel().sendMessage(replies.get(index));
        }
    }
}
