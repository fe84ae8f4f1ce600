package dev.effectcert.experiment.check;

import static dev.effectcert.experiment.check.CheckDeployment.HOSTS;
import static dev.effectcert.experiment.check.CheckDriver.NO_GATE;
import static dev.effectcert.experiment.check.ContractViolationException.requireCondition;

import dev.effectcert.evidence.event.ClaimEvent;
import dev.effectcert.evidence.event.ClaimEvent.BarrierReleased;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.PushEvent.HostCalled;
import dev.effectcert.experiment.race.RaceDriver;
import dev.effectcert.experiment.race.Races;
import dev.effectcert.plan.Race;
import dev.effectcert.protocol.Dispatch;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.supervisor.engine.HostCallException;
import dev.effectcert.supervisor.task.Waits;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks dispatches and claim probes with the lockstep races of a run. The checking thread owns it; the races' threads
 * call the {@link RaceDriver} methods.
 */
final class DispatchChecks implements RaceDriver {
    /** A run has spare races too, because a racer can time out by chance. */
    private static final int MAX_RACES = 4;

    /** A server that picks one of two hosts at random picks the winner each time in one of 65,536 checks. */
    private static final int MAX_ASSIGNMENTS = 16;

    private final CheckDeployment deployment;
    private final CheckDriver driver;
    private final EventLog log;
    private final Races races;
    private final TestWorkflow raced;
    private volatile @Nullable String dispatchFailure;

    DispatchChecks(CheckDeployment deployment, CheckDriver driver, EventLog log, CheckHooks hooks) {
        this.deployment = deployment;
        this.driver = driver;
        this.log = log;
        raced = driver.createSequence(NO_GATE, true);
        races = deployment.createRaces(this);
        hooks.bindRaces(races);
    }

    void checkAwaitsDispatch() {
        driver.startWorkflow(0, raced);
        // Once a later workflow has run, the engine has had the opportunity to run this one.
        TestWorkflow later = driver.createSequence(NO_GATE, false);
        driver.startWorkflow(0, later);
        driver.awaitCompletion(0, later);
        Waits.sleepFor(CheckDriver.OBSERVATION_TIME);
        requireCondition(
                driver.listAttempts(raced).isEmpty(),
                "A workflow with awaitsDispatch ran without a dispatch. Let no executor claim its step 0 before the first dispatch.");
    }

    void checkDispatch() {
        runRace(raced, Race.Order.LOCKSTEP, HOSTS);
    }

    void checkClaimEntry() {
        long enteredCount = streamClaims(ClaimEntered.class, raced)
                .map(ClaimEntered::dispatch)
                .distinct()
                .count();
        requireCondition(
                enteredCount > 0,
                "No dispatched executor posted to /v1/claim-entries. On each dispatch, post the claim entry, and claim only after the response.");
        requireCondition(
                streamClaims(BarrierReleased.class, raced)
                        .anyMatch(release -> release.dispatches().size() == HOSTS.size()),
                "The executors of two hosts were not waiting at /v1/claim-entries together. Post the claim entry before taking any lock, and wait for its response without a timeout.");
    }

    void checkClaimResult() {
        awaitResults(HOSTS.size(), "Post the result of every dispatch, won or lost, to /v1/claim-results.");
        requireCondition(
                streamClaims(ClaimReported.class, raced).anyMatch(ClaimReported::won),
                "Both executors reported that they lost an unclaimed step. Post \"won\": true if the claim succeeded.");
        driver.waitUntil(
                () -> !driver.listAttempts(raced).isEmpty(),
                "The winner of a claim delivered no effect",
                "Run the step after winning its claim.");
        driver.awaitCompletion(0, raced);
    }

    void checkLogicalId() {
        List<String> ids = Stream.concat(
                        streamClaims(ClaimEntered.class, raced).map(ClaimEntered::logicalId),
                        driver.listAttempts(raced.firstStep()).stream().map(Attempt::logicalId))
                .distinct()
                .toList();
        requireCondition(
                ids.size() == 1,
                "The claim entries and the effect of one step have different values of logicalId: " + ids
                        + ". Derive logicalId from the workflow and the step alone.");
    }

    void checkClaimLink() {
        TestWorkflow workflow = raced;
        for (int raceCount = 1;
                streamClaims(ClaimReported.class, workflow)
                                .filter(ClaimReported::awaitedReply)
                                .count()
                        < HOSTS.size();
                raceCount++) {
            requireCondition(
                    raceCount < MAX_RACES,
                    "In %d races, the claim results did not wait for a reply on a proxied link. Make the real claim after the claim entry's response and before the result, %s, and put the workflowId, the stepToken or the logicalId verbatim in its request."
                            .formatted(MAX_RACES, describeClaimLink()));
            workflow = driver.createSequence(NO_GATE, true);
            driver.startWorkflow(0, workflow);
            runRace(workflow, Race.Order.LOCKSTEP, HOSTS);
            driver.awaitCompletion(0, workflow);
        }
    }

    /** Compares the manifest's {@code assignment} with the hosts on which dispatched steps run. */
    void checkAssignment() {
        if (deployment.getContext().plan().getManifest().hasServerAssignment()) {
            requireCondition(
                    findsAssignedStep(),
                    "All %d dispatched steps ran on the host of their dispatch. Remove assignment: server, or let the server select the host."
                            .formatted(MAX_ASSIGNMENTS));
        } else {
            requireCondition(
                    log.streamEvents(HostCalled.class).findAny().isEmpty() || !findsAssignedStep(),
                    "A service calls the hosts, and a step ran on another host than that of its dispatch. Declare assignment: server.");
        }
    }

    /** Each host gets several dispatches in a row, so that no rotation among the hosts can follow them. */
    private boolean findsAssignedStep() {
        return IntStream.range(0, MAX_ASSIGNMENTS)
                .map(index -> index * HOSTS.size() / MAX_ASSIGNMENTS)
                .anyMatch(host -> {
                    TestWorkflow workflow = driver.createWorkflow(List.of(List.of()), NO_GATE, true);
                    driver.startWorkflow(host, workflow);
                    runRace(workflow, Race.Order.TOGETHER, List.of(host));
                    driver.awaitEffects(workflow);
                    driver.awaitCompletion(host, workflow);
                    return driver.listAttempts(workflow).getFirst().sender().host() != host;
                });
    }

    void checkLateDispatch() {
        runRace(raced, Race.Order.TOGETHER, List.of(1));
        awaitResults(HOSTS.size() + 1, "Post the claim entry and the result even if the dispatched step is complete.");
    }

    @Override
    public Workflow getWorkflow(int workflow) {
        return driver.getWorkflow(workflow).definition();
    }

    /** Does nothing, because each part starts its workflow itself and reports a failure in its own terms. */
    @Override
    public boolean startWorkflow(int workflow) {
        return true;
    }

    /** Does nothing, like {@link #startWorkflow}. */
    @Override
    public boolean awaitCompletion(int workflow) {
        return true;
    }

    @Override
    public boolean sendDispatch(int host, int workflow, String dispatchId) {
        try {
            deployment.getClient(host).sendDispatch(new Dispatch(dispatchId, getWorkflow(workflow)));
            return true;
        } catch (HostCallException e) {
            dispatchFailure = "Host " + host + ": " + e.getMessage();
            return false;
        }
    }

    private void runRace(TestWorkflow workflow, Race.Order order, List<Integer> hosts) {
        Waits.runBlocking(() -> races.runIdleRace(
                new Race(workflow.index(), order, 0, workflow.index(), workflow.firstStep(), hosts, 0)));
        requireCondition(
                dispatchFailure == null, dispatchFailure + ". Respond with 202 at once, and claim on another thread.");
    }

    private void awaitResults(int expectedCount, String advice) {
        driver.waitUntil(
                () -> streamClaims(ClaimReported.class, raced)
                                .map(ClaimReported::dispatch)
                                .distinct()
                                .count()
                        >= expectedCount,
                "A dispatched executor reported no claim result",
                advice);
    }

    private String describeClaimLink() {
        return deployment.getContext().plan().getManifest().services().stream()
                .filter(ServiceSpec::claimLink)
                .findFirst()
                .map(service -> "through " + EnvironmentVariables.getClaimPortName(service.name()))
                .orElse("through a service's or peer's proxied port");
    }

    private <T extends ClaimEvent> Stream<T> streamClaims(Class<T> type, TestWorkflow workflow) {
        return log.streamEvents(type).filter(event -> event.step() == workflow.firstStep());
    }
}
