package dev.effectcert.experiment.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ActionReleased;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.HostSpec;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TakeoverAttemptsTest {
    @ParameterizedTest
    @CsvSource({
        "PARTITION_FROM_ALL, PT2S, true, 0, true",
        "PAUSE_HOST, PT2S, true, 0, true",
        "CRASH_HOST, PT2S, true, 0, true",
        "CRASH_HOST, PT2S, true, 1, false",
        "CRASH_HOST, PT2S, false, 0, false",
        "CRASH_HOST, , true, 0, false",
        "HOLD_STEP, PT2S, true, 0, false"
    })
    void shouldRepeatOnlyAScenarioThatWaitedInVainForADeclaredTakeover(
            ActionKind action,
            @Nullable Duration takeoverTimeout,
            boolean hasTimedOut,
            int lastExecutor,
            boolean expected) {
        Manifest manifest = new Manifest(
                "engine",
                null,
                Guarantee.EFFECTIVELY_ONCE,
                List.of("."),
                List.of(),
                new Timings(
                        takeoverTimeout, Duration.ofSeconds(10), Duration.ofSeconds(1), Duration.ofSeconds(3), null),
                new HostSpec(List.of("host"), Map.of(), 2, Duration.ofSeconds(5)),
                List.of());
        Experiment scenario = new Experiment(
                WorkflowShape.TWO_STEPS,
                Precondition.CONTENDED,
                List.of(new Injection(Point.atStep(Point.Kind.GATE, 0), action, Release.COMPLETION)));
        List<EvidenceRecord> records = Stream.<Event>of(
                        new GateEntered(0, new Sender(0, 1), "first"),
                        new GateEntered(0, new Sender(lastExecutor, 1), "second"),
                        new ActionReleased(0, hasTimedOut),
                        new GateEntered(0, new Sender(2, 1), "third"))
                .map(event -> new EvidenceRecord(new RecordId(0, 0), 0, event))
                .toList();

        assertThat(TakeoverAttempts.lacksTakeover(
                        manifest, new ExperimentAttempt(scenario, ExperimentAttempt.Status.LANDED, "", records)))
                .isEqualTo(expected);
    }
}
