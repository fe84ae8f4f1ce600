package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.transport.PortReservation;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.timeline.Recorded;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A load that is large enough for machines of its own, on four agents: one for the services, two for hosts and one for cells. */
@Tag("long")
class LabLoadTest {
    private static final List<String> FURTHER_AGENTS = List.of("agent-1", "agent-2", "agent-3");
    private static final String PROFILE = """
            extends: quick
            name: spread-load
            workflows: 2600
            steps: 100001
            load: {offeredRate: 4000}
            races: {widths: {2: 1, 4: 1}}
            faults: {scenarioFilter: "^(crash/effect-stored|pause/effect-stored|partition/effect-stored/services/both|parallel-branches)$"}
            experiments: {enabled: true, pairsPerFault: 0, filter: '2-step workflow: after completion, crash the services'}
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldCrashServicesOnTheirOwnAgentAndMoveWorkflowsAwayFromAPausedOne() throws Exception {
        try (LabFixture lab = new LabFixture(directory);
                PortReservation first = PortReservation.reserve();
                PortReservation second = PortReservation.reserve();
                PortReservation third = PortReservation.reserve()) {
            lab.editConfig("coordinators:", """
                      - {name: agent-1, address: "127.0.0.1:%d", dataDirectory: agent-1, maxHosts: 7, maxCellsPerRun: 2}
                      - {name: agent-2, address: "127.0.0.1:%d", dataDirectory: agent-2, maxHosts: 6, maxCellsPerRun: 2}
                      - {name: agent-3, address: "127.0.0.1:%d", dataDirectory: agent-3, maxHosts: 5, maxCellsPerRun: 2}
                    coordinators:""".formatted(first.getPort(), second.getPort(), third.getPort()));
            for (String agent : FURTHER_AGENTS) {
                lab.startNode(agent);
            }
            lab.startNodes();
            Awaitility.await()
                    .atMost(LabFixture.TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> lab.client.getLab().nodes().stream().allMatch(node -> node.healthy()));
            String runId = lab.submitVariant("unmodified", PROFILE);
            String coordinator = lab.awaitStage(runId, "load");
            LabFixture.waitUntil(
                    "the first effects of the load",
                    () -> lab.client.getRun(runId).progress().counts().effects() > 5000);
            Path agentLog = directory.resolve("agent-2/runs/" + runId + "/task-0/output/host-4.log");
            assertThat(agentLog)
                    .as("the last group is on the agent with the third most room")
                    .exists();
            lab.signalNode("STOP", "agent-2");
            lab.killNode(coordinator);
            Thread.sleep(Duration.ofSeconds(4));
            lab.signalNode("CONT", "agent-2");

            RunStatus run = lab.awaitRun(runId);

            assertThat(run.runId()).isEqualTo(runId);
            assertThat(run.completion().outcome())
                    .as(run.completion().summary())
                    .isEqualTo(Outcome.PASS);
            assertLayoutAndSubmissions(new RunEvidence(lab.fetchVerifiedResults(runId)));
        }
    }

    private static void assertLayoutAndSubmissions(RunEvidence evidence) {
        RunDescription task = evidence.source.getRun();
        assertThat(task.task()).isEqualTo(new RunDescription.Task(0, true, true));
        assertThat(evidence.listEvents(HostReady.class, _ -> true))
                .extracting(Recorded::getAgent)
                .containsOnly(1, 2);
        assertThat(evidence.listEvents(
                        FaultLanded.class,
                        landing -> evidence.plan
                                .getFaults()
                                .get(landing.fault())
                                .role()
                                .targetsServices()))
                .extracting(Recorded::getAgent)
                .containsExactly(RunDescription.SERVICE_AGENT);

        Map<Integer, List<Integer>> agentsByWorkflow = evidence.listEvents(WorkflowSubmitted.class, _ -> true).stream()
                .collect(Collectors.groupingBy(
                        record -> record.event().workflow(),
                        Collectors.mapping(Recorded::getAgent, Collectors.toList())));
        List<PlannedWorkflow> load = evidence.plan.getWorkflows().stream()
                .filter(workflow -> workflow.purpose() == PlannedWorkflow.Purpose.LOAD)
                .toList();
        // The oldest workflows are submitted again on purpose, but by the same agent.
        assertThat(load)
                .allSatisfy(workflow -> assertThat(Set.copyOf(agentsByWorkflow.get(workflow.index())))
                        .hasSize(1));
        assertThat(load)
                .filteredOn(workflow ->
                        agentsByWorkflow.get(workflow.index()).getFirst() != task.getAgentOfGroup(workflow.group()))
                .isNotEmpty()
                .noneMatch(PlannedWorkflow::awaitsDispatch)
                .doesNotContainAnyElementsOf(evidence.plan.getFaults().stream()
                        .map(fault -> evidence.plan.getWorkflowOfStep(fault.step()))
                        .toList());
    }
}
