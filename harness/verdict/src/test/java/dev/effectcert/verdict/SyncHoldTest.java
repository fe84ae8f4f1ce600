package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;

import dev.effectcert.evidence.event.PowerEvent.SyncsHeld;
import dev.effectcert.protocol.manifest.Guarantee;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The syncs are held from 20 ms until the crash of the services at 10 s. A shape that is not known to be prompt proves no hold by itself. */
class SyncHoldTest {
    @ParameterizedTest
    @CsvSource({"5000, 60000, EXPLAINED_REPEAT", "300, 60000, UNDETERMINED_REPEAT", "12000, 200, UNJUSTIFIED_REPEAT"})
    void shouldExplainOnlyATakeoverAfterALeaseAndBeforeTheCompletion(
            long repeatMs, long completionMs, Reason expected) {
        History.create(Guarantee.EFFECTIVELY_ONCE)
                .scriptLoadStep()
                .sendEffect(A, "first", 10)
                .addEvent(20, new SyncsHeld())
                .delayService(A, "commit", 30, 10_000, 9970)
                .crashServices(10_000, 11_000)
                .sendEffect(B, "second", repeatMs)
                .completeWorkflow(completionMs)
                .assertRepeat(expected);
    }

    /** The store syncs in the background, or renews in memory. Only the successor, or an earlier request, has waited. */
    @Test
    void shouldNotExplainATakeoverFromAnOwnerThatTheStoreKeptServing() {
        History.create(Guarantee.EFFECTIVELY_ONCE)
                .scriptLoadStep()
                .delayService(A, "commit", -600, -50, 550)
                .sendEffect(A, "first", 10)
                .addEvent(20, new SyncsHeld())
                .sendEffect(B, "second", 5000)
                .delayService(B, "commit", 5010, 10_000, 4990)
                .crashServices(10_000, 11_000)
                .assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    /** A server's wait for a commit, or for its own disk, leaves no record. */
    @Test
    void knownIssueHeldSyncsPermitATakeoverUnderServerAssignment() {
        History.create(RepeatScripts.changeManifest(
                        fields -> fields.put("assignment", "server").put("ownership", "lease")))
                .scriptLoadStep()
                .sendEffect(A, "first", 10)
                .addEvent(20, new SyncsHeld())
                .sendEffect(B, "second", 5000)
                .crashServices(10_000, 11_000)
                .assertRepeat(Reason.EXPLAINED_REPEAT);
    }
}
