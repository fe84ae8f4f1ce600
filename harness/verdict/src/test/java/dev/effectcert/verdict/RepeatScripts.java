package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;

import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import java.time.Duration;

/** Effectively-once steps. Less its tolerance, the takeover timeout is 1960 ms. The ack timeout is 1000 ms.
 * The stall threshold is 500 ms. */
final class RepeatScripts {
    private RepeatScripts() {}

    static StepScript scriptStep() {
        return History.create(createManifest(null)).scriptLoadStep();
    }

    static StepScript scriptRepeat(long repeatMs) {
        return scriptStep().sendEffect(A, "first", 10).sendEffect(B, "second", repeatMs);
    }

    static StepScript scriptScenario() {
        return scriptScenario(null);
    }

    static StepScript scriptScenario(Duration stepTimeout) {
        return History.create(createManifest(stepTimeout)).scriptScenario(StagedWorkflows.Role.SLOW_STEP);
    }

    private static Manifest createManifest(Duration stepTimeout) {
        return Runs.createManifestWithStepTimeout(Guarantee.EFFECTIVELY_ONCE, Runs.TAKEOVER_TIMEOUT, stepTimeout);
    }

    static StepScript scriptWithoutTakeover() {
        return History.create(Runs.createManifest(Guarantee.EFFECTIVELY_ONCE, null))
                .scriptScenario(StagedWorkflows.Role.SLOW_STEP);
    }
}
