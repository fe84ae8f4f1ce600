package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import java.time.Duration;
import java.util.function.Consumer;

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

    /** Returns the default manifest after {@code change}. */
    static Manifest changeManifest(Consumer<ObjectNode> change) {
        ObjectNode fields = Json.MAPPER.valueToTree(createManifest(null));
        change.accept(fields);
        return Json.MAPPER.convertValue(fields, Manifest.class);
    }

    /** Host A enters its gate at 5 ms, and {@code successor} at {@code rerunMs}. */
    static StepScript rerunAtGate(StepScript script, Sender successor, long rerunMs, long openingMs) {
        return script.holdAtGate(A, "first", 5, openingMs)
                .sendEffect(A, "first", openingMs + 1)
                .holdAtGate(successor, "second", rerunMs, 3000)
                .sendEffect(successor, "second", 3010);
    }

    /** Runs an experiment that skews the wall clock of host C from {@code startMs} for 5 s. */
    static StepScript skewClock(StepScript script, long startMs) {
        return shiftClock(script, ActionKind.SKEW_CLOCK_AHEAD, startMs);
    }

    static StepScript shiftClock(StepScript script, ActionKind action, long startMs) {
        return script.addEvent(startMs - 1, new ExperimentStarted(CellScript.createExperiment(action)))
                .addEvent(startMs, new PointReached(0, History.C.host()))
                .addEvent(startMs + 5000, new ExperimentEnded());
    }

    private static Manifest createManifest(Duration stepTimeout) {
        return Runs.createManifestWithStepTimeout(Guarantee.EFFECTIVELY_ONCE, Runs.TAKEOVER_TIMEOUT, stepTimeout);
    }

    static StepScript scriptWithoutTakeover() {
        return History.create(Runs.createManifest(Guarantee.EFFECTIVELY_ONCE, null))
                .scriptScenario(StagedWorkflows.Role.SLOW_STEP);
    }
}
