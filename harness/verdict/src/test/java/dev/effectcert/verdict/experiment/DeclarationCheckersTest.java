package dev.effectcert.verdict.experiment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.event.LinkEvent;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.ClaimsAheadScenarios;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.ScenarioCatalog;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeclarationCheckersTest {
    private static final Sender OWNER = new Sender(0, 1);
    private static final Sender RIVAL = new Sender(1, 1);

    private Manifest manifest;

    @BeforeEach
    void loadManifest(@TempDir Path directory) throws IOException {
        manifest = Manifests.load(Files.writeString(directory.resolve("engine.yaml"), """
            name: engine
            guarantee: effectively-once
            ownership: connection
            claimsAhead: true
            capabilities: [timers, signals]
            timings: {takeoverTimeout: 2s, sessionTimeout: 3s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 3s}
            host: {command: [host]}
            services: [{name: store, command: [store]}]
            """));
    }

    @ParameterizedTest
    @CsvSource({
        "pause/after-claim, 0, true,",
        "partition/after-claim/services/from-host, 0, true,",
        "pause/after-claim, 1, true, SESSION_TIMEOUT_NOT_OBSERVED",
        "pause/after-claim, 0, false, SESSION_TIMEOUT_NOT_OBSERVED",
        "reset/after-claim, 0, true, SESSION_TIMEOUT_NOT_OBSERVED"
    })
    void shouldConfirmASessionTimeoutByAHeldOwnerThatLosesConnectionAndStep(
            String scenario, int disconnectedHost, boolean hasSuccessor, Reason expected) {
        EvidenceRecord entry = createRecord(0, new GateEntered(0, OWNER, "first"));
        var end = new LinkEvent.ConnectionEnded(
                new Sender(disconnectedHost, 1),
                new NodeId("store", 0),
                false,
                LinkEvent.Initiator.TARGET,
                LinkEvent.RequestState.IDLE,
                "",
                0);
        List<ExperimentAttempt> attempts = List.of(
                createAttempt(findScenario("pause/after-claim"), entry),
                createAttempt(
                        findScenario(scenario),
                        entry,
                        createRecord(3000, end),
                        createRecord(3100, new GateEntered(hasSuccessor ? 0 : 1, RIVAL, "second"))));

        assertThat(SessionTimeoutChecker.checkDeclaration(manifest, attempts)
                        .map(Finding::reason)
                        .orElse(null))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "2000 2100 300, 260 250 1900,",
        "300 2100 300, 260 250 250, CLAIMS_AHEAD_NOT_OBSERVED",
        "2000 2100 2200, 1500 1900 250, CLAIMS_AHEAD_NOT_OBSERVED"
    })
    void shouldConfirmAClaimAheadByTheMedianDelayBeyondTheControl(
            String lossDelaysMs, String controlDelaysMs, Reason expected) {
        List<ExperimentAttempt> attempts = new ArrayList<>();
        attempts.addAll(createWaits(ClaimsAheadScenarios.createLoss(manifest, WaitKind.LONG_TIMER), lossDelaysMs));
        attempts.addAll(createWaits(ClaimsAheadScenarios.createControl(WaitKind.LONG_TIMER), controlDelaysMs));

        assertThat(ClaimsAheadChecker.checkDeclaration(manifest, attempts, _ -> false)
                        .map(Finding::reason)
                        .orElse(null))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"LONG_TIMER,", "SIGNAL, CLAIMS_AHEAD_NOT_OBSERVED"})
    void shouldConfirmAClaimAheadOnlyForTheKindOfWaitThatShowsIt(WaitKind neededKind, Reason expected) {
        List<ExperimentAttempt> attempts = new ArrayList<>();
        for (WaitKind kind : List.of(WaitKind.LONG_TIMER, WaitKind.SIGNAL)) {
            attempts.addAll(createWaits(
                    ClaimsAheadScenarios.createLoss(manifest, kind), kind == WaitKind.SIGNAL ? "260" : "2000"));
            attempts.addAll(createWaits(ClaimsAheadScenarios.createControl(kind), "250"));
        }

        assertThat(ClaimsAheadChecker.checkDeclaration(manifest, attempts, neededKind::equals)
                        .map(Finding::reason)
                        .orElse(null))
                .isEqualTo(expected);
    }

    /** No host has claimed the step. The control's host has a timer for it, and the others poll every 2 s. */
    @Test
    void knownIssueSlowPollsConfirmAFalseClaimsAhead() {
        List<ExperimentAttempt> attempts = new ArrayList<>();
        attempts.addAll(createWaits(ClaimsAheadScenarios.createLoss(manifest, WaitKind.LONG_TIMER), "2000 2000 2000"));
        attempts.addAll(createWaits(ClaimsAheadScenarios.createControl(WaitKind.LONG_TIMER), "250 250 250"));

        assertThat(ClaimsAheadChecker.checkDeclaration(manifest, attempts, _ -> true))
                .isEmpty();
    }

    private static List<ExperimentAttempt> createWaits(Scenario scenario, String delaysMs) {
        return Stream.of(delaysMs.split(" ", -1))
                .map(delayMs -> createAttempt(
                        scenario,
                        createRecord(0, new GateEntered(0, OWNER, "first")),
                        createRecord(10, new PointReached(0, 0)),
                        createRecord(4000, new PointReached(1, 0)),
                        createRecord(4000 + Long.parseLong(delayMs), new GateEntered(1, RIVAL, "second"))))
                .toList();
    }

    private Scenario findScenario(String name) {
        return ScenarioCatalog.listScenarios(manifest, 1).stream()
                .filter(scenario -> scenario.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private static ExperimentAttempt createAttempt(Scenario scenario, EvidenceRecord... records) {
        return new ExperimentAttempt(
                scenario.experiment(), ExperimentAttempt.Status.LANDED, "", List.of(records), null);
    }

    private static EvidenceRecord createRecord(long timeMs, Event event) {
        return new EvidenceRecord(
                new RecordId(0, timeMs), Duration.ofMillis(timeMs).toNanos(), event);
    }
}
