package dev.effectcert.variants;

import com.sun.net.httpserver.HttpServer;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.sdk.Threads;
import dev.effectcert.variants.PushHost.Call;
import dev.effectcert.variants.PushStore.Creation;
import dev.effectcert.variants.PushStore.Entry;
import dev.effectcert.variants.PushStore.Lookup;
import dev.effectcert.variants.PushStore.Progress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * A member of the pushing engine's server. The member that creates a workflow drives it: it calls one host after another for each
 * step, until a call succeeds.
 */
public final class PushServer {
    private static final Duration HEDGING_DELAY = Duration.ofSeconds(3);

    private final Defect defect;
    private final int memberIndex = Integer.parseInt(System.getenv(EnvironmentVariables.MEMBER_INDEX));
    private final List<String> storeAddress =
            List.of("127.0.0.1:" + System.getenv(EnvironmentVariables.getServicePortName("store")));
    private final PushCaller caller = new PushCaller();
    private final Set<String> drivenWorkflows = ConcurrentHashMap.newKeySet();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    enum Defect {
        NONE,
        /** Looks the workflow up and then stores it, so two members can both create it. */
        READ_THEN_CREATE,
        /** Replaces a failed call by two. */
        DOUBLE_RETRY,
        /** Calls a second host while the first call is still open and alive. */
        HEDGED_CALL
    }

    private PushServer(Defect defect) {
        this.defect = defect;
    }

    /** The one argument names a {@link Defect}. */
    public static void main(String[] arguments) throws IOException {
        PushServer member = new PushServer(Defect.valueOf(arguments[0]));
        HttpServer server = JsonHttp.createServer(
                System.getenv(EnvironmentVariables.IP), Integer.parseInt(System.getenv(EnvironmentVariables.PORT)));
        Stream.of(member.callStore("/owned", member.memberIndex, Entry[].class)).forEach(member::startDriver);
        JsonHttp.addRoute(server, "/submit", Workflow.class, member::submitWorkflow);
        JsonHttp.addRoute(
                server, "/status", String.class, workflowId -> member.callStore("/lookup", workflowId, Lookup.class));
        server.start();
    }

    /** Returns whether {@code workflow} was new. */
    private boolean submitWorkflow(Workflow workflow) {
        Entry entry = new Entry(workflow, memberIndex, 0);
        if (defect == Defect.READ_THEN_CREATE) {
            return !callStore("/lookup", workflow.workflowId(), Lookup.class).exists()
                    && callStore("/overwrite", entry, Boolean.class)
                    && startDriver(entry);
        }
        Creation creation = callStore("/create", entry, Creation.class);
        if (creation.owner() == memberIndex) {
            // The reply to the request that created it may have been lost.
            var _ = startDriver(entry);
        }
        return creation.isNew();
    }

    private boolean startDriver(Entry entry) {
        boolean isNew = drivenWorkflows.add(entry.workflow().workflowId());
        if (isNew) {
            threads.execute(() -> driveWorkflow(entry.workflow(), entry.completedStepCount()));
        }
        return isNew;
    }

    private void driveWorkflow(Workflow workflow, int firstStepIndex) {
        for (int index = firstStepIndex; index < workflow.steps().size(); index++) {
            pushStep(new Call(workflow.workflowId(), index, workflow.steps().get(index)));
            var _ = callStore("/advance", new Progress(workflow.workflowId(), index + 1), Boolean.class);
        }
    }

    private void pushStep(Call call) {
        AtomicBoolean isComplete = new AtomicBoolean();
        if (defect == Defect.HEDGED_CALL) {
            threads.execute(() -> {
                Threads.sleep(HEDGING_DELAY);
                var _ = isComplete.get() || caller.tryCall(call);
            });
        }
        while (!caller.tryCall(call)) {
            Threads.sleep(JsonHttp.RETRY_DELAY);
            if (defect == Defect.DOUBLE_RETRY) {
                threads.execute(() -> {
                    var _ = caller.tryCall(call);
                });
            }
        }
        isComplete.set(true);
    }

    private <T> T callStore(String path, Object request, Class<T> responseType) {
        return JsonHttp.callUntilAnswered(storeAddress, path, request, responseType);
    }
}
