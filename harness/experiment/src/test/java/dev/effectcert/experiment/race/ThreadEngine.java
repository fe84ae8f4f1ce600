package dev.effectcert.experiment.race;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Race;
import dev.effectcert.protocol.ClaimEntry;
import dev.effectcert.protocol.ClaimResult;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.proxy.LinkFixture;
import dev.effectcert.proxy.Route;
import dev.effectcert.supervisor.task.Waits;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** An engine whose executors are threads. They claim over real sockets, through the link proxy. */
final class ThreadEngine implements RaceDriver, AutoCloseable {
    /** What an executor does between its claim entry and its claim result. */
    @FunctionalInterface
    interface Claim {
        boolean claimStep(int host, String key, Socket store) throws Exception;
    }

    static final Claim COMPARE_AND_SET =
            (_, key, store) -> !RegisterService.sendRequest(store, RegisterService.WRITE + key);
    static final Claim READ_THEN_WRITE = (_, key, store) -> {
        if (RegisterService.sendRequest(store, RegisterService.READ + key)) {
            return false;
        }
        RegisterService.sendRequest(store, RegisterService.WRITE + key);
        return true;
    };

    final LinkFixture links;
    final Races races;
    final Set<Integer> unresponsiveHosts = ConcurrentHashMap.newKeySet();
    private final RegisterService service;
    private final String portVariable;
    private final Claim claim;
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Queue<Future<?>> executions = new ConcurrentLinkedQueue<>();
    private final Map<Integer, CountDownLatch> completions = new ConcurrentHashMap<>();

    ThreadEngine(Profile profile, boolean claimLink, Predicate<String> store, Claim claim) throws IOException {
        this.claim = claim;
        portVariable = claimLink ? LinkFixture.CLAIM_PORT : LinkFixture.SERVICE_PORT;
        service = new RegisterService(store);
        links = new LinkFixture(profile, claimLink);
        links.routes.put(LinkFixture.STORE, new Route.Local(service.getPort()));
        IntStream.range(0, profile.hosts()).forEach(links.proxy::openLinks);
        races = new Races(links.plan, links.proxy, links, this);
    }

    /** Precedes {@code claim} with BEGIN and, depending on the host, 0 to 3 pool checks. */
    static Claim addUnevenPreamble(Claim claim) {
        return (host, key, store) -> {
            for (int index = 0; index < host % 4; index++) {
                RegisterService.sendRequest(store, "SELECT 1");
            }
            RegisterService.sendRequest(store, "BEGIN");
            return claim.claimStep(host, key, store);
        };
    }

    /** Returns the results of each race that {@code filter} selects, in recorded order. */
    List<List<ClaimReported>> listResults(Predicate<Race> filter) {
        Map<Integer, List<ClaimReported>> resultsByStep =
                links.listEvents(ClaimReported.class).stream().collect(Collectors.groupingBy(ClaimReported::step));
        List<Race> selected = links.plan.getRaces().stream().filter(filter).toList();
        assertThat(selected).isNotEmpty();
        return selected.stream()
                .map(race -> resultsByStep.getOrDefault(race.step(), List.of()))
                .toList();
    }

    void awaitExecutors() {
        while (!executions.isEmpty()) {
            Waits.awaitResult(executions.remove());
        }
    }

    @Override
    public Workflow getWorkflow(int workflow) {
        return new Workflow("workflow-" + workflow, true, List.of(new Step("token-" + workflow, "", List.of(), false)));
    }

    @Override
    public boolean startWorkflow(int workflow) {
        return true;
    }

    @Override
    public boolean sendDispatch(int host, int workflow, String dispatchId) {
        return unresponsiveHosts.contains(host)
                || executions.add(executor.submit(() -> runExecutor(host, workflow, dispatchId)));
    }

    @Override
    public boolean awaitCompletion(int workflow) throws InterruptedException {
        getCompletion(workflow).await();
        links.recordEvent(new WorkflowEvent.WorkflowCompleted(workflow, List.of()));
        return true;
    }

    @Override
    public void close() throws IOException {
        executor.shutdownNow();
        links.close();
        service.close();
    }

    private boolean runExecutor(int host, int workflow, String dispatchId) throws Exception {
        try (Socket store = LinkFixture.connectLink(links.proxy.getLinks(host), portVariable)) {
            FakeResponse entry = new FakeResponse();
            races.enterClaim(new Sender(host, 1), new ClaimEntry(dispatchId, "logical-" + workflow), entry);
            assertThat(entry.outcome.get()).isEqualTo("sent");
            boolean won = claim.claimStep(host, getWorkflow(workflow).workflowId(), store);
            races.reportClaim(new Sender(host, 1), new ClaimResult(dispatchId, won), new FakeResponse());
            if (won) {
                getCompletion(workflow).countDown();
            }
            return won;
        }
    }

    private CountDownLatch getCompletion(int workflow) {
        return completions.computeIfAbsent(workflow, _ -> new CountDownLatch(1));
    }
}
