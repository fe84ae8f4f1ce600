package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;

import dev.effectcert.evidence.event.PowerEvent.SyncsHeld;
import dev.effectcert.protocol.manifest.Guarantee;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The syncs are held from 20 ms until the crash of the services at 10 s. */
class SyncHoldTest {
    @ParameterizedTest
    @CsvSource({"5000, 60000, EXPLAINED_REPEAT", "300, 60000, UNDETERMINED_REPEAT", "12000, 200, UNJUSTIFIED_REPEAT"})
    void shouldExplainOnlyATakeoverAfterALeaseAndBeforeTheCompletion(
            long repeatMs, long completionMs, Reason expected) {
        History.create(Guarantee.EFFECTIVELY_ONCE)
                .scriptLoadStep()
                .sendEffect(A, "first", 10)
                .addEvent(20, new SyncsHeld())
                .crashServices(10_000, 11_000)
                .sendEffect(B, "second", repeatMs)
                .completeWorkflow(completionMs)
                .assertRepeat(expected);
    }
}
