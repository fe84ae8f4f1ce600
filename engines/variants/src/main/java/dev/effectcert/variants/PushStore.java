package dev.effectcert.variants;

import com.sun.net.httpserver.HttpServer;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.sdk.HostEnvironment;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The durable state of the pushing engine: each workflow, the member that drives it, and its progress. */
public final class PushStore {
    private static final String LOG_FILE = "workflows.jsonl";
    private static final Duration LEADER_LEASE = Duration.ofSeconds(2);

    private final Map<String, Entry> entries = new HashMap<>();
    private final FileOutputStream log;
    private int leader = -1;
    private int term;
    private long renewalNs;

    record Entry(Workflow workflow, int owner, int completedStepCount) {
        boolean isCompleted() {
            return completedStepCount == workflow.steps().size();
        }
    }

    /** {@code owner} is the member that drives the workflow. */
    record Creation(boolean isNew, int owner) {}

    record Progress(String workflowId, int completedStepCount) {}

    record Lookup(boolean exists, boolean isCompleted) {}

    /** {@code term} grows with each new leader. Only the leader gets the {@code unfinished} workflows. */
    record Leadership(int leader, int term, List<Entry> unfinished) {}

    /** One line of the log, which has exactly one of the two. */
    record Change(@Nullable Entry entry, @Nullable Progress progress) {}

    private PushStore(Path directory) throws IOException {
        Path file = directory.resolve(LOG_FILE);
        log = new FileOutputStream(file.toFile(), /* append= */ true);
        byte[] bytes = Files.readAllBytes(file);
        int length = new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf('\n') + 1;
        // A crash can leave an incomplete line, which was never confirmed.
        log.getChannel().truncate(length);
        log.getFD().sync();
        try (FileChannel directoryChannel = FileChannel.open(directory)) {
            directoryChannel.force(/* metaData= */ true);
        }
        new String(bytes, 0, length, StandardCharsets.UTF_8)
                .lines()
                .forEach(line -> applyChange(Json.decode(line.getBytes(StandardCharsets.UTF_8), Change.class)));
    }

    public static void main(String[] arguments) throws IOException {
        HostEnvironment environment = HostEnvironment.readProcessEnvironment();
        PushStore store = new PushStore(environment.getDataDirectory());
        HttpServer server = JsonHttp.createServer(
                "127.0.0.1", environment.getListenAddress().getPort());
        JsonHttp.addRoute(server, "/create", Entry.class, store::createIfAbsent);
        JsonHttp.addRoute(server, "/overwrite", Entry.class, entry -> store.commitChange(new Change(entry, null)));
        JsonHttp.addRoute(
                server, "/advance", Progress.class, progress -> store.commitChange(new Change(null, progress)));
        JsonHttp.addRoute(server, "/lookup", String.class, store::lookUpWorkflow);
        JsonHttp.addRoute(server, "/owned", Integer.class, store::listOwned);
        JsonHttp.addRoute(server, "/lead", Integer.class, store::requestLeadership);
        JsonHttp.addRoute(server, "/unfinished", Integer.class, _ -> store.listUnfinished());
        PushLeases leases = new PushLeases(store::listUnfinished);
        JsonHttp.addRoute(server, "/grant", PushLeases.Poll.class, leases::grantSteps);
        JsonHttp.addRoute(server, "/renew", PushLeases.Renewal.class, leases::renewLease);
        server.start();
    }

    private synchronized Creation createIfAbsent(Entry entry) {
        Entry existing = entries.get(entry.workflow().workflowId());
        return existing == null
                ? new Creation(commitChange(new Change(entry, null)), entry.owner())
                : new Creation(false, existing.owner());
    }

    private synchronized Lookup lookUpWorkflow(String workflowId) {
        Entry entry = entries.get(workflowId);
        return new Lookup(entry != null, entry != null && entry.isCompleted());
    }

    private synchronized List<Entry> listOwned(int owner) {
        return entries.values().stream().filter(entry -> entry.owner() == owner).toList();
    }

    private synchronized Leadership requestLeadership(int member) {
        if (member != leader && (leader < 0 || System.nanoTime() - renewalNs > LEADER_LEASE.toNanos())) {
            leader = member;
            term++;
        }
        if (member != leader) {
            return new Leadership(leader, term, List.of());
        }
        renewalNs = System.nanoTime();
        return new Leadership(leader, term, listUnfinished());
    }

    private synchronized List<Entry> listUnfinished() {
        return entries.values().stream().filter(entry -> !entry.isCompleted()).toList();
    }

    private synchronized boolean commitChange(Change change) {
        try {
            log.write((Json.MAPPER.writeValueAsString(change) + "\n").getBytes(StandardCharsets.UTF_8));
            log.getFD().sync();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        applyChange(change);
        return true;
    }

    private void applyChange(Change change) {
        Entry newEntry = change.entry();
        if (newEntry != null) {
            entries.put(newEntry.workflow().workflowId(), newEntry);
        } else if (change.progress() instanceof Progress(String workflowId, int stepCount)) {
            entries.computeIfPresent(
                    workflowId,
                    (_, entry) -> new Entry(
                            entry.workflow(), entry.owner(), Math.max(entry.completedStepCount(), stepCount)));
        }
    }
}
