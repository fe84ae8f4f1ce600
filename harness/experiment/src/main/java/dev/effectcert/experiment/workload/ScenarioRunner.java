package dev.effectcert.experiment.workload;

import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.RunEvent.ScenarioEnded;
import dev.effectcert.evidence.event.ScenarioResult;
import dev.effectcert.evidence.scenario.ScenarioRecords;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.experiment.workflow.BurstLimiter;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Scenario;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs this agent's scenarios, and the spares of those that it could not stage. */
public final class ScenarioRunner {
    private static final int MAX_CONSECUTIVE_TIMEOUTS = 2;

    private final RunComponents components;
    private final RunContext context;
    private final List<Scenario> spares;
    private final ScenarioRecords records;
    private final BurstLimiter restarts;
    private final Set<Scenario> endedScenarios = ConcurrentHashMap.newKeySet();
    private final Set<String> stagedNames = ConcurrentHashMap.newKeySet();

    public ScenarioRunner(RunComponents components) {
        this.components = components;
        context = components.context();
        restarts = new BurstLimiter(context.tasks());
        records = new ScenarioRecords(context.share().run(), context.plan());
        spares = context.plan().getSpareRounds().stream()
                .flatMap(this::selectOwnScenarios)
                .toList();
    }

    /** Runs the scenarios of each pair in sequence and all pairs in parallel. Returns the cause if some were left out. */
    public Optional<String> runPairScenarios() {
        context.gateway().setRecordListener(records::addRecord);
        Collection<List<Scenario>> scenariosByPair = selectOwnScenarios(
                        context.plan().getScenarios())
                .filter(scenario -> !scenario.kind().sharesServiceCrash())
                .sorted(Comparator.comparingInt(ScenarioRunner::getRankInPair))
                .collect(Collectors.groupingBy(scenario -> Math.min(scenario.owner(), scenario.rival())))
                .values();
        AtomicReference<@Nullable String> abandonCause = new AtomicReference<>();
        context.tasks()
                .runInParallel(
                        scenariosByPair,
                        scenarios -> runInOrder(scenarios, _ -> true).ifPresent(abandonCause::set));
        // Spares run one at a time, so that no other scenario can disturb them.
        return Optional.ofNullable(abandonCause.get())
                .or(() -> runInOrder(spares, spare -> !spare.kind().sharesServiceCrash() && isNeeded(spare)));
    }

    /** Runs the scenarios that share a crash of the services. Each spare round that is needed crashes them again. */
    public void runJointCrashes() {
        context.gateway().setRecordListener(records::addRecord);
        runJointCrash(selectJointScenarios(context.plan().getScenarios()));
        for (List<Scenario> round : context.plan().getSpareRounds()) {
            List<Scenario> scenarios = selectJointScenarios(round).stream()
                    .filter(spare -> isNeeded(spare) || spare.kind() == Scenario.Kind.SERVICE_RESTART)
                    .toList();
            if (scenarios.stream().noneMatch(this::isNeeded)) {
                return;
            }
            runJointCrash(scenarios);
            // An engine that completes no workflow would use all of its timeouts in every round.
            if (!scenarios.stream().allMatch(this::isComplete)) {
                return;
            }
        }
    }

    private void runJointCrash(List<Scenario> scenarios) {
        JointCrash.runScenarios(components, scenarios);
        scenarios.forEach(this::recordResult);
    }

    /** Every planned step must be delivered, so the workflows of the remaining spares run without their faults. */
    public void startUnusedSpares() {
        context.gateway().setRecordListener(_ -> {});
        List<Scenario> unusedSpares =
                spares.stream().filter(spare -> !endedScenarios.contains(spare)).toList();
        unusedSpares.stream()
                .flatMap(spare -> Stream.of(spare.fault(), spare.successorFault()))
                .filter(Objects::nonNull)
                .forEach(fault -> components.faultLog().skipFault(fault.id(), SkipReason.UNUSED_SPARE));
        // A host gets one dispatch at a time, since it may have only one executor.
        context.tasks()
                .runInParallel(
                        unusedSpares.stream()
                                .collect(Collectors.groupingBy(Scenario::owner))
                                .values(),
                        sparesOfHost -> sparesOfHost.forEach(
                                spare -> new ScenarioActions(components, spare).startWithoutStaging()));
    }

    private Stream<Scenario> selectOwnScenarios(List<Scenario> scenarios) {
        return scenarios.stream().filter(scenario -> context.share().ownsGroup(scenario.group()));
    }

    private List<Scenario> selectJointScenarios(List<Scenario> scenarios) {
        return selectOwnScenarios(scenarios)
                .filter(scenario -> scenario.kind().sharesServiceCrash())
                .toList();
    }

    /**
     * Crashes and stops run first, so that none kills a displaced owner that is slow to continue. The other faults run
     * last, because a link that they have broken or a lease that they have aged could excuse the next scenario's repeat.
     */
    private static int getRankInPair(Scenario scenario) {
        Fault fault = scenario.fault();
        return switch (fault == null ? null : fault.kind()) {
            case CRASH, STOP -> 0;
            case null -> 1;
            case WITHHELD_ACK -> 2;
            case LOST_REPLY, RESET -> 3;
            case PAUSE, PARTITION -> 4;
        };
    }

    private Optional<String> runInOrder(List<Scenario> scenarios, Predicate<Scenario> condition) {
        int timeoutCount = 0;
        for (Scenario scenario : scenarios) {
            if (!condition.test(scenario)) {
                continue;
            }
            if (timeoutCount == MAX_CONSECUTIVE_TIMEOUTS) {
                return Optional.of("the %d scenarios before %s on hosts %d and %d did not reach their anchors"
                        .formatted(timeoutCount, scenario.name(), scenario.owner(), scenario.rival()));
            }
            new ScenarioScript(components, scenario, restarts).runScenario();
            ScenarioResult result = recordResult(scenario);
            timeoutCount = result == ScenarioResult.ANCHOR_NOT_REACHED && !isComplete(scenario) ? timeoutCount + 1 : 0;
        }
        return Optional.empty();
    }

    private boolean isNeeded(Scenario spare) {
        return !stagedNames.contains(spare.name());
    }

    private boolean isComplete(Scenario scenario) {
        return components.workflows().pollCompletion(scenario.workflow(), scenario.rival(), Duration.ZERO);
    }

    private ScenarioResult recordResult(Scenario scenario) {
        // Only the judge sees a sibling branch that ran on another agent.
        long remoteSiblingNs = context.share().run().countHostAgents() > 1 ? 0 : Long.MAX_VALUE;
        ScenarioResult result = records.evaluateScenario(scenario, Long.MAX_VALUE, remoteSiblingNs)
                .result();
        context.recordEvent(new ScenarioEnded(scenario.id(), result));
        endedScenarios.add(scenario);
        if (result == ScenarioResult.STAGED) {
            stagedNames.add(scenario.name());
        }
        return result;
    }
}
