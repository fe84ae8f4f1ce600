package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.QUIET_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.DrainDeadlinePassed;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.evidence.event.RunEvent.WitnessStalled;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.Diagnosis.DuplicateStatus;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class DiagnosisTest {
    @Test
    void shouldNameNoCauseOfAPass() {
        Diagnosis diagnosis = History.create().judgeRun().diagnoseResults();

        assertThat(diagnosis.causes()).isEmpty();
        assertThat(diagnosis.duplicates().message()).isEqualTo("No duplicate was found.");
    }

    @Test
    void shouldNameEachIndependentCauseWithItsParty() {
        Verdict verdict = stopHost(History.create().removeEvents(Dispatched.class, _ -> true))
                .judgeRun();

        assertThat(verdict.diagnoseResults().causes())
                .extracting(Cause::reason, Cause::party)
                .containsExactly(
                        tuple(Reason.TOO_FEW_RACES, Party.INTEGRATION),
                        tuple(Reason.ENGINE_UNRESPONSIVE, Party.ENGINE));
        assertThat(verdict.summary()).endsWith("Other causes: engine-unresponsive. No duplicate was found.");
    }

    @Test
    void shouldNotAdviseFewerRetriesForAHostThatWasDown() {
        Cause cause =
                stopHost(History.create()).judgeRun().diagnoseResults().causes().getFirst();

        assertThat(cause.example()).contains("host " + A.host() + " was down");
        assertThat(cause.nextStep()).doesNotContain("retries");
    }

    @Test
    void shouldMergeWhatAFailedStartLeftUntested() {
        Verdict verdict = History.create()
                .removeEvents(Dispatched.class, _ -> true)
                .addEvents(0, 0, new PhaseAbandoned(Phase.HOSTS, "host-0 exited\n  no license"))
                .judgeRun();

        assertThat(verdict.diagnoseResults().causes()).singleElement().satisfies(cause -> {
            assertThat(cause.reason()).isEqualTo(Reason.ENGINE_NOT_STARTED);
            assertThat(cause.findings()).containsExactly("F1");
            assertThat(cause.example()).endsWith("host-0 exited\n  no license");
            assertThat(cause.consequences()).contains(Reason.TOO_FEW_RACES);
        });
    }

    @Test
    void shouldNotBlameTheEngineForWhatAStallOfTheHarnessMayHaveCaused() {
        Verdict verdict = stopHost(History.create().addEvents(QUIET_MS, 0, new WitnessStalled(60_000_000_000L)))
                .judgeRun();

        assertThat(verdict.diagnoseResults().causes())
                .extracting(Cause::reason, Cause::party)
                .containsExactly(
                        tuple(Reason.HARNESS_STALLED, Party.HARNESS),
                        tuple(Reason.ENGINE_UNRESPONSIVE, Party.UNDETERMINED));
    }

    @Test
    void shouldNotListTheRecordsOfALostStreamAsAnotherCause() {
        Verdict verdict = History.create().removeStream(new StreamId(1, 0, 1)).judgeRun();

        assertThat(verdict.diagnoseResults().causes().getFirst())
                .returns(Reason.STREAM_DEFECTIVE, Cause::reason)
                .returns(Party.HARNESS, Cause::party);
        assertThat(verdict.diagnoseResults().causes())
                .extracting(Cause::reason)
                .doesNotContain(Reason.RECORDS_MISSING, Reason.EVIDENCE_INCOMPLETE);
    }

    @Test
    void shouldSayWhetherThereWasADuplicate() {
        assertThat(getDuplicateStatus(repeatStep())).isEqualTo(DuplicateStatus.FORBIDDEN);
        assertThat(getDuplicateStatus(repeatStep().addEvents(2500, 0, new HostStalled(A, 2_000_000_000L))))
                .isEqualTo(DuplicateStatus.UNDETERMINED);
        assertThat(getDuplicateStatus(repeatStep().addEvents(100, 0, new HostExited(A, 1, false))))
                .isEqualTo(DuplicateStatus.EXPLAINED);
    }

    @Test
    void shouldNotDenyADuplicateWhoseFindingIsVoid() {
        assertThat(getDuplicateStatus(repeatStep().removeStream(new StreamId(1, 0, 1))))
                .isEqualTo(DuplicateStatus.UNDETERMINED);
        assertThat(getDuplicateStatus(History.create().removeStream(new StreamId(1, 0, 1))))
                .isEqualTo(DuplicateStatus.UNKNOWN);
        assertThat(getDuplicateStatus(
                        repeatStep().addEvents(5000, 0, new LimitExceeded("memoryMib", "the limit is 1"))))
                .isEqualTo(DuplicateStatus.UNDETERMINED);
    }

    @Test
    void shouldWriteTheDiagnosisAndReadTheVerdictBack() throws IOException {
        Verdict verdict = stopHost(History.create()).judgeRun();

        JsonNode diagnosis = Json.MAPPER.readTree(verdict.encodeJson()).path("diagnosis");

        assertThat(diagnosis.at("/duplicates/status").asText()).isEqualTo("none");
        assertThat(diagnosis.at("/causes/0/party").asText()).isEqualTo("engine");
        assertThat(diagnosis.at("/causes/0/requirements/0").asText()).isEqualTo("bounded-redelivery");
        assertThat(Verdict.decodeJson(verdict.encodeJson())).isEqualTo(verdict);
    }

    private static History stopHost(History history) {
        return history.addEvents(QUIET_MS - 1, 0, new HostExited(A, 1, false))
                .addEvents(QUIET_MS, 0, new DrainDeadlinePassed());
    }

    private static History repeatStep() {
        return History.create(Guarantee.EFFECTIVELY_ONCE)
                .scriptLoadStep()
                .sendEffect(A, "first", 10)
                .sendEffect(B, "second", 3000)
                .history;
    }

    private static DuplicateStatus getDuplicateStatus(History history) {
        return history.judgeRun().diagnoseResults().duplicates().status();
    }
}
