package dev.effectcert.plan.experiment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares the plan with the manual's table of faults and states. Each enumerator chooses its own subset, so only this table shows
 * a gap between them. The switches are exhaustive, so a new action, precondition or wait needs a row or a column.
 */
class PlanTableTest {
    private static final Path MANUAL = Path.of("../../docs/experiments.md");
    private static final String PLANNED = "yes";

    @TempDir
    private Path directory;

    @Test
    void shouldPlanEachCombinationOrGiveAReasonInTheManual() throws IOException {
        List<String> section = Files.readAllLines(MANUAL).stream()
                .dropWhile(line -> !line.equals("## Not tested"))
                .toList();
        List<List<String>> table = section.stream()
                .dropWhile(line -> !line.startsWith("|"))
                .takeWhile(line -> line.startsWith("|"))
                .map(line -> Stream.of(line.substring(1).split("\\|"))
                        .map(String::strip)
                        .toList())
                .toList();
        Set<String> planned = listPlannedCombinations();
        Set<String> documented = new TreeSet<>();
        for (List<String> row : table.subList(2, table.size())) {
            assertThat(row).hasSameSizeAs(table.getFirst());
            for (int column = 1; column < row.size(); column++) {
                String combination = row.getFirst() + " / " + table.getFirst().get(column);
                String cell = row.get(column);
                if (cell.equals(PLANNED)) {
                    documented.add(combination);
                } else {
                    assertThat(section)
                            .as("the reason of " + combination)
                            .anyMatch(line -> line.startsWith(cell + ". "));
                }
            }
        }

        assertThat(documented).isEqualTo(planned);
    }

    private Set<String> listPlannedCombinations() throws IOException {
        Manifest manifest = Manifests.load(Files.writeString(directory.resolve("engine.yaml"), """
                name: example
                guarantee: effectively-once
                capabilities: [parallel-branches, step-retries, timers, signals, schedules, child-workflows]
                timings: {takeoverTimeout: 2s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 5s}
                host: {command: [host]}
                services: [{name: store, command: [store], replicas: 3}]
                """));
        List<Trace> traces = Enumerator.listBases(manifest, 1).stream()
                .map(TypicalTraces::createTrace)
                .map(trace -> new Trace(trace.base(), trace.points(), List.of(), true, false, List.of("scan")))
                .toList();
        List<Experiment> experiments = new ArrayList<>(
                PlannedExperiments.enumerateTraces(manifest, traces, 1, 1).listAll());
        experiments.addAll(UpgradeExperiments.listExperiments(manifest, List.of(Capability.values())));
        Set<String> combinations = new TreeSet<>();
        for (Experiment experiment : experiments) {
            // The second fault of a sampled pair varies with the seed, so only those of a traced fault count.
            int faultIndex = countTracedFaults(experiment, traces);
            String state = classifyState(experiment, faultIndex > 0);
            ActionKind action = experiment.injections().get(faultIndex).action();
            combinations.add(state + " / " + (experiment.hasPowerLoss() ? "Power" : classifyAction(action)));
        }
        return combinations;
    }

    private static int countTracedFaults(Experiment experiment, List<Trace> traces) {
        List<Injection> faults = experiment.injections();
        boolean followsBase = faults.size() == 2
                && traces.stream()
                        .anyMatch(trace -> trace.base()
                                        .withInjections(faults.subList(0, 1))
                                        .equals(trace.base())
                                && trace.base().workflow().equals(experiment.workflow())
                                && trace.base().precondition() == experiment.precondition());
        return followsBase ? 1 : 0;
    }

    private static String classifyState(Experiment experiment, boolean followsFault) {
        WorkflowShape workflow = experiment.workflow();
        if (workflow.hasChild()) {
            return workflow.stepCount() == 2 ? "A child workflow" : "The step after a child";
        }
        if (workflow.branched()) {
            return "Parallel branches";
        }
        if (workflow.waitKind() != null) {
            return switch (workflow.waitKind()) {
                case SHORT_TIMER, LONG_TIMER -> "A timer";
                case SIGNAL -> "A signal";
                case TICK -> "A schedule";
            };
        }
        if (followsFault) {
            if (experiment.injections().getFirst().action() == ActionKind.FAIL_BODY) {
                return "The retry of a failed body";
            }
            return experiment.precondition() == Precondition.SETTLED_STEP
                    ? "A recovery with a checkpoint"
                    : "A recovery of the first step";
        }
        if (workflow.stepCount() > 4 || workflow.payloadBytes() != null) {
            return "A long workflow, or large payloads";
        }
        return switch (experiment.precondition()) {
            case NONE, CONTENDED, BRANCHES_AT_GATES -> "A plain workflow";
            case SETTLED_STEP -> "After a settled step";
            case SECOND_WORKFLOW -> "Beside other workflows";
            case BURST -> "In a burst";
            case LATE_SUBMISSION -> "An idle host's scan";
        };
    }

    private static String classifyAction(ActionKind action) {
        return switch (action) {
            case DELAY_MESSAGE, DROP_MESSAGE, DROP_NEXT_REQUESTS, LOSE_REPLIES, RACE_POLLS, STAGGER_POLLS -> "Message";
            case REJECT_REQUEST, REJECT_NEXT_REQUEST, REJECT_EQUAL_REQUESTS, REJECT_ALL_REQUESTS -> "Store error";
            case CRASH_HOST, STOP_HOST, STOP_HOST_BEFORE_ACK -> "Exit";
            case PAUSE_HOST,
                    PARTITION_HOST,
                    PARTITION_FROM_ALL,
                    PARTITION_FROM_PEERS,
                    HOLD_INCOMING_TRAFFIC,
                    HOLD_SERVICE_REQUESTS,
                    HOLD_RECEIVER_REQUESTS,
                    RESET_CONNECTIONS -> "Hold";
            case RESTART_OTHER_HOST, STOP_OTHER_HOST, PAUSE_OTHER_HOSTS, CRASH_ALL_HOSTS, STOP_ALL_HOSTS ->
                "Other hosts";
            case CRASH_SERVICES, CRASH_SYNCING_SERVICES -> "Services";
            case RACE_MEMBERS,
                    CRASH_MEMBER,
                    PAUSE_MEMBER,
                    PAUSE_RECOVERED_MEMBER,
                    ISOLATE_MEMBER,
                    HOLD_MEMBER_LINKS,
                    CRASH_UNREPLICATED_MEMBER,
                    FAIL_OVER_UNREPLICATED_MEMBER -> "Member";
            case ANSWER_UNAVAILABLE,
                    ANSWER_TOO_MANY_REQUESTS,
                    CLOSE_RECEIVER_CONNECTION,
                    EXHAUST_RETRIES,
                    DROP_ACK,
                    WITHHOLD_ACK,
                    WITHHOLD_ALL_ACKS -> "Receiver";
            case SKEW_CLOCK_AHEAD, SKEW_CLOCK_BEHIND, SKEW_OTHER_CLOCK_AHEAD, JUMP_WALL_CLOCKS, JUMP_ALL_CLOCKS ->
                "Clock";
            case UPGRADE_HOST, UPGRADE_OTHER_HOST, UPGRADE_ALL_HOSTS, CRASH_AND_UPGRADE_ALL_HOSTS -> "Upgrade";
            case SUBMIT_AGAIN,
                    SUBMIT_TO_OTHER_HOST,
                    DISPATCH_TO_RIVALS,
                    SEND_SIGNAL,
                    FAIL_BODY,
                    NO_FAULT,
                    HOLD_STEP,
                    OCCUPY_WORKERS,
                    SATURATE_HOST,
                    HOLD_STEP_ON_EVERY_HOST -> "Client";
        };
    }
}
