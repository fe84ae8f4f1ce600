package dev.effectcert.evidence.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.CellEvent.CellStarted;
import dev.effectcert.evidence.event.CellEvent.FaultDeclared;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.Manifests;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CellEvidenceTest {
    private static final RunDescription RUN = new RunDescription(
            "run",
            "test",
            "sha256:0",
            1,
            Manifests.load(Path.of("../../engines/reference/engine.yaml")),
            Profiles.load(Profiles.THOROUGH),
            2,
            1,
            2);
    private static final Sender HOST = new Sender(0, 1);
    private static final Event STARTED = new CellStarted(3);

    private final List<EvidenceRecord> records = new ArrayList<>();

    @Test
    void shouldShowEachCellOnlyItsOwnRecordsAndThoseOfItsAgent() {
        Event fault = new FaultStarted(0, List.of(HOST));
        addEvents(1, new InCell(1, STARTED), new InCell(3, STARTED), new InCell(3, declareFault(0)));
        addEvents(
                1,
                new InCell(3, fault),
                fault,
                createAttempt(0),
                new AgentStalled(7),
                new PhaseAbandoned(Phase.LOAD, "cause"));
        addEvents(0, new AgentStalled(9));

        List<CellEvidence> cells = readCells();

        assertThat(cells).map(CellEvidence::getCell).containsExactly(1, 3);
        assertThat(readEvents(cells.getFirst())).containsExactly(STARTED, new AgentStalled(7));
        assertThat(readEvents(cells.getLast())).containsExactly(STARTED, declareFault(0), fault, new AgentStalled(7));
    }

    @Test
    void shouldBuildPlanFromDeclarations() {
        addCellEvents(STARTED, declareWorkflow(0), declareWorkflow(1), declareFault(0));

        CellEvidence cell = readCells().getFirst();

        Plan plan = cell.getPlan();
        assertThat(plan.getStepCount()).isEqualTo(4);
        assertThat(plan.getWorkflowOfStep(2).index()).isEqualTo(1);
        assertThat(List.of(0, 1, 2, 3)).filteredOn(plan::isGated).containsExactly(1, 3);
        assertThat(plan.getFaults()).containsExactly(declareFault(0).fault());
        assertThat(plan.getGroups()).containsExactly(new HostGroup(1, 0, 3));
        assertThat(cell.getWorkflowId(1)).isEqualTo("id-1");
    }

    @Test
    void shouldEndDamagedCellBeforeFirstRecordWithoutDeclaration() {
        addCellEvents(
                STARTED, declareWorkflow(0), createAttempt(1), new FaultStarted(0, List.of(HOST)), createAttempt(1));

        assertThat(readEvents(readCells().getFirst())).containsExactly(STARTED, declareWorkflow(0), createAttempt(1));
    }

    @Test
    void shouldKeepRecordsAfterTextThatOnlyLooksLikeAWorkflowId() {
        addCellEvents(STARTED, declareWorkflow(0), new WorkflowNamed(1, HOST, 0), createAttempt(1));

        assertThat(readEvents(readCells().getFirst())).endsWith(createAttempt(1));
    }

    private void addCellEvents(Event... events) {
        List.of(events).forEach(event -> addEvents(1, new InCell(1, event)));
    }

    private void addEvents(int agent, Event... events) {
        List.of(events)
                .forEach(event ->
                        records.add(new EvidenceRecord(new RecordId(agent, records.size()), records.size(), event)));
    }

    private static WorkflowDeclared declareWorkflow(int index) {
        return new WorkflowDeclared(
                new PlannedWorkflow(index, PlannedWorkflow.Purpose.SCENARIO, 1, 0, 2 * index, 2, false, false),
                "id-" + index,
                List.of(2 * index + 1));
    }

    private static FaultDeclared declareFault(int id) {
        return new FaultDeclared(new Fault(
                id, Fault.Kind.CRASH, Fault.Anchor.WORKFLOW_STARTED, Fault.Role.HOST_SET, 1, 0, List.of(0), null, 0));
    }

    private static Attempt createAttempt(int step) {
        return new Attempt(step, HOST, "L", "D", "E", "P");
    }

    private static List<Event> readEvents(CellEvidence cell) {
        List<Event> events = new ArrayList<>();
        RUN.listStreams().forEach(stream -> cell.readStream(stream, record -> events.add(record.event())));
        return events;
    }

    /** Every record is in both shards, in reverse order. */
    private List<CellEvidence> readCells() {
        return CellEvidence.readCells(new EvidenceSource() {
            @Override
            public RunDescription getRun() {
                return RUN;
            }

            @Override
            public Plan getPlan() {
                return RUN.createPlan();
            }

            @Override
            public String getDigest() {
                return "sha256:0";
            }

            @Override
            public Optional<String> readStream(StreamId stream, Consumer<EvidenceRecord> consumer) {
                records.reversed().stream()
                        .filter(record -> record.id().agent() == stream.agent())
                        .forEach(consumer);
                return Optional.empty();
            }
        });
    }
}
