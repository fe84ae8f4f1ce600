package dev.effectcert.experiment.workload;

import dev.effectcert.plan.Scenario;
import dev.effectcert.plan.Scenario.Kind;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Orders the scenarios that share the crash of the services. Their faults can hit any host of this agent, so all reach
 * their anchors before any process crashes.
 */
final class JointCrash {
    private final TaskScope tasks;
    private final List<JointCrashScript> scripts;

    private JointCrash(RunComponents components, List<Scenario> scenarios) {
        tasks = components.context().tasks();
        scripts = scenarios.stream()
                .map(scenario -> new JointCrashScript(components, scenario))
                .toList();
    }

    static void runScenarios(RunComponents components, List<Scenario> scenarios) {
        new JointCrash(components, scenarios)
                .runStages(components.context().plan().getSettleTime());
    }

    private void runStages(Duration settleTime) {
        runStage(JointCrashScript::runToAnchor, Kind.SERVICE_RESTART, Kind.BRANCH_CRASH);
        Deadline siblingsSettled = Deadline.fromTimeout(settleTime);
        runStage(
                script -> {
                    // The later the completion, the less time a write-behind store has to flush it.
                    Waits.sleepFor(siblingsSettled.getRemainingTime());
                    script.completeWorkflow();
                },
                Kind.RESUBMISSION_AFTER_RESTART);
        // This is the last anchor, because an owner waits for its ack only until ackTimeout.
        runStage(JointCrashScript::runToAnchor, Kind.SUCCESSOR_CRASH);
        Waits.sleepFor(siblingsSettled.getRemainingTime());
        runStage(JointCrashScript::injectFault, Kind.SUCCESSOR_CRASH, Kind.BRANCH_CRASH, Kind.SERVICE_RESTART);
        // Scenarios on one host share one crash, so none releases its request before all faults have landed.
        runStage(JointCrashScript::releaseAnchor, Kind.SUCCESSOR_CRASH, Kind.BRANCH_CRASH);
        // A host may need the services in order to start.
        runStage(JointCrashScript::healFault, Kind.SERVICE_RESTART);
        tasks.runInParallel(scripts, JointCrashScript::recoverWorkflow);
    }

    private void runStage(Consumer<JointCrashScript> action, Kind... kinds) {
        tasks.runInParallel(
                scripts.stream()
                        .filter(script -> List.of(kinds).contains(script.getKind()))
                        .toList(),
                action);
    }
}
