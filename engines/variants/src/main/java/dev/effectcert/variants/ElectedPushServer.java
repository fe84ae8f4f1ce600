package dev.effectcert.variants;

import com.sun.net.httpserver.HttpServer;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.sdk.Threads;
import dev.effectcert.variants.PushHost.Call;
import dev.effectcert.variants.PushStore.Creation;
import dev.effectcert.variants.PushStore.Entry;
import dev.effectcert.variants.PushStore.Leadership;
import dev.effectcert.variants.PushStore.Lookup;
import dev.effectcert.variants.PushStore.Progress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A member of a pushing server in which only the holder of the store's leader lease calls the hosts. It caches each workflow's progress. */
public final class ElectedPushServer {
    private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(100);

    private final int memberIndex = Integer.parseInt(System.getenv(EnvironmentVariables.MEMBER_INDEX));
    private final List<String> storeAddress =
            List.of("127.0.0.1:" + System.getenv(EnvironmentVariables.getServicePortName("store")));
    private final PushCaller caller = new PushCaller();
    private final Map<String, Entry> cache = new ConcurrentHashMap<>();
    private final Set<String> drivenWorkflows = ConcurrentHashMap.newKeySet();
    private final boolean keepsCache;

    private ElectedPushServer(boolean keepsCache) {
        this.keepsCache = keepsCache;
    }

    /** With the argument {@code keeps-cache}, a member that leads for the second time resumes what it had cached the first time. */
    public static void main(String[] arguments) throws IOException {
        ElectedPushServer member = new ElectedPushServer(List.of(arguments).contains("keeps-cache"));
        HttpServer server = JsonHttp.createServer(
                System.getenv(EnvironmentVariables.IP), Integer.parseInt(System.getenv(EnvironmentVariables.PORT)));
        JsonHttp.addRoute(
                server,
                "/submit",
                Workflow.class,
                workflow -> member.callStore("/create", new Entry(workflow, 0, 0), Creation.class)
                        .isNew());
        JsonHttp.addRoute(
                server, "/status", String.class, workflowId -> member.callStore("/lookup", workflowId, Lookup.class));
        server.start();
        while (true) {
            member.startDrivers();
            Threads.sleep(RENEWAL_INTERVAL);
        }
    }

    private void startDrivers() {
        // A driver that ends during the request has stored more progress than the reply shows.
        Set<String> drivenBefore = Set.copyOf(drivenWorkflows);
        Leadership leadership = requestLeadership();
        if (leadership.leader() != memberIndex) {
            return;
        }
        if (!keepsCache) {
            cache.keySet().retainAll(drivenBefore);
        }
        leadership.unfinished().stream()
                .filter(entry -> !drivenBefore.contains(entry.workflow().workflowId()))
                .forEach(entry -> cache.putIfAbsent(entry.workflow().workflowId(), entry));
        cache.forEach((workflowId, entry) -> {
            if (!drivenBefore.contains(workflowId) && drivenWorkflows.add(workflowId)) {
                Thread.startVirtualThread(() -> driveWorkflow(entry, leadership.term()));
            }
        });
    }

    private void driveWorkflow(Entry entry, int term) {
        Workflow workflow = entry.workflow();
        int stepIndex = entry.completedStepCount();
        while (stepIndex < workflow.steps().size() && requestLeadership().term() == term) {
            if (caller.tryCall(
                    new Call(workflow.workflowId(), stepIndex, workflow.steps().get(stepIndex)))) {
                stepIndex++;
                var _ = callStore("/advance", new Progress(workflow.workflowId(), stepIndex), Boolean.class);
                cache.put(workflow.workflowId(), new Entry(workflow, 0, stepIndex));
            } else {
                Threads.sleep(JsonHttp.RETRY_DELAY);
            }
        }
        if (stepIndex == workflow.steps().size()) {
            cache.remove(workflow.workflowId());
        }
        drivenWorkflows.remove(workflow.workflowId());
    }

    /** The lease is in the service "locks", if the manifest has one. */
    private Leadership requestLeadership() {
        String lockPort = System.getenv(EnvironmentVariables.getServicePortName("locks"));
        if (lockPort == null) {
            return callStore("/lead", memberIndex, Leadership.class);
        }
        Leadership lock =
                JsonHttp.callUntilAnswered(List.of("127.0.0.1:" + lockPort), "/lead", memberIndex, Leadership.class);
        return lock.leader() == memberIndex
                ? new Leadership(
                        memberIndex, lock.term(), List.of(callStore("/unfinished", memberIndex, Entry[].class)))
                : lock;
    }

    private <T> T callStore(String path, Object request, Class<T> responseType) {
        return JsonHttp.callUntilAnswered(storeAddress, path, request, responseType);
    }
}
