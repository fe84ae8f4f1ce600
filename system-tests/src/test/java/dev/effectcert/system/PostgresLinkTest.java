package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.LinkEvent.ClaimRaced;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.report.RunOutput;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.facts.ClaimRequests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replays one experiment on broken engines and their correct twins, whose traffic to PostgreSQL is easy to misread. */
@Tag("adapters")
class PostgresLinkTest {
    private static final Path ENGINE = Path.of("src/test/engines/postgres-queue");
    private static final String CLAIM_SHAPE = "SELECT claim_step(?)";
    private static final String READ_SHAPE = "SELECT definition FROM workflows WHERE id = ?";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    /** In each case a successor completes the workflow during the hold, and the held host then runs its step. */
    @ParameterizedTest
    @CsvSource({
        "forgets-finished-steps reads-before-claim, REQUEST, true, FAIL",
        "reads-before-claim, REPLY, true, PASS",
        "reads-before-claim, REQUEST, false, PASS"
    })
    void shouldDateAClaimByTheArrivalOfItsRequest(String options, Point.Kind kind, boolean holdsClaim, Outcome expected)
            throws Exception {
        Point point = new Point(kind, 0, holdsClaim ? CLAIM_SHAPE : READ_SHAPE, Point.Filter.NAMES_WORKFLOW, null);
        Verdict verdict =
                replayExperiment(options, new Injection(point, ActionKind.DELAY_MESSAGE, Release.RECOVERY_DEADLINE));

        assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(expected);
        assertThat(verdict.getResult(Requirement.SINGLE_EFFECT).reason())
                .isEqualTo(expected == Outcome.FAIL ? Reason.UNJUSTIFIED_REPEAT : Reason.SATISFIED);
        assertThat(listEvents(Attempt.class))
                .map(Attempt::step)
                .as("steps of the attempts, which must include a repeat")
                .matches(steps -> Set.copyOf(steps).size() < steps.size());
        if (kind == Point.Kind.REQUEST) {
            assertThat(ClaimRequests.findShapes(listEvents(ClaimRaced.class))).containsExactly(CLAIM_SHAPE);
        }
    }

    /** Only an engine with no-renewals is broken. The expected request is the only one that the server fails. */
    @ParameterizedTest
    @CsvSource({
        "fatal-error, UNDETERMINED_REPEAT, SELECT pg_terminate_backend",
        "fatal-error no-renewals, UNDETERMINED_REPEAT, SELECT pg_terminate_backend",
        "refused-login, SATISFIED, startup",
        "refused-login no-renewals, UNDETERMINED_REPEAT, startup",
        "cancel-requests, SATISFIED,",
        "cancel-requests no-renewals, UNJUSTIFIED_REPEAT,",
        "advisory-locks fatal-error, UNDETERMINED_REPEAT, SELECT pg_terminate_backend",
        "advisory-locks fatal-error no-renewals, UNDETERMINED_REPEAT, SELECT pg_terminate_backend",
        "advisory-locks no-renewals, UNJUSTIFIED_REPEAT,"
    })
    void shouldTakeAnEndThatNoFaultCausedOnlyForDoubt(String options, Reason expected, String failedRequest)
            throws Exception {
        Verdict verdict = replayExperiment(
                options, new Injection(Point.atStep(Point.Kind.GATE, 0), ActionKind.HOLD_STEP, Release.COMPLETION));

        // Filling the server can take most of a lease, and a refusal that late may not cover the broken engine's
        // repeat.
        // Nor does a failed request cover an early rerun by the owner itself, which wins the poll by chance.
        boolean isRerunByOwner = listEvents(GateEntered.class).stream()
                        .filter(entry -> entry.step() == 0)
                        .map(GateEntered::sender)
                        .distinct()
                        .count()
                == 1;
        boolean mayFail = options.equals("refused-login no-renewals")
                || (options.equals("fatal-error no-renewals") && isRerunByOwner);
        assertThat(verdict.getResult(Requirement.SINGLE_EFFECT).reason())
                .as(verdict.summary())
                .isIn(expected, mayFail ? Reason.UNJUSTIFIED_REPEAT : expected);
        assertThat(listEvents(ConnectionEnded.class))
                .filteredOn(end -> end.initiator() == Initiator.TARGET)
                .matches(ends -> ends.isEmpty() == (failedRequest == null))
                .allMatch(end -> end.requestState() == RequestState.PENDING
                        && end.request().startsWith(failedRequest));
    }

    @Test
    void shouldTellAnEngineThatEncryptsItsTrafficWhatToChange() throws Exception {
        String output = CommandProcess.runCommand(directory, "check --no-timings " + writeEngine("starts-tls"), 1)
                .readStdout();

        assertThat(output).containsOnlyOnce("FAILED").contains("encrypted its traffic to store", "sslmode=disable");
    }

    private Verdict replayExperiment(String options, Injection injection) throws Exception {
        return ReplayProcess.replayExperiment(
                directory,
                writeEngine(options),
                new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, List.of(injection)));
    }

    /** Returns the manifest of the engine with the space-separated {@code options}. */
    private Path writeEngine(String options) throws IOException {
        for (String file : List.of("host.py", "postgres.py", "schema.sql")) {
            Files.copy(ENGINE.resolve(file), directory.resolve(file));
        }
        Files.copy(Path.of("../sdk/python/effectcert/__init__.py"), directory.resolve("effectcert.py"));
        boolean hasLocks = options.contains("advisory-locks");
        return Files.writeString(directory.resolve("engine.yaml"), """
                name: postgres-queue
                guarantee: effectively-once
                ownership: %s
                files: [host.py, postgres.py, effectcert.py, schema.sql]
                timings: {%s recoveryDeadline: 7s, ackTimeout: 1s, redeliveryHorizon: 3s}
                host: {command: [python3, host.py, %s]}
                services: [{name: store, builtIn: postgresql, arguments: [schema.sql], maxConnections: 40}]
                """.formatted(
                        hasLocks ? "connection" : "lease",
                        hasLocks ? "" : "takeoverTimeout: 1800ms,",
                        options.replace(" ", ", ")));
    }

    private <T extends Event> List<T> listEvents(Class<T> type) throws IOException {
        return CellEvidence.readCells(RunOutput.openEvidence(directory.resolve(ReplayProcess.OUTPUT_DIRECTORY)))
                .stream()
                .flatMap(cell -> cell.getRecords().stream())
                .map(EvidenceRecord::event)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }
}
