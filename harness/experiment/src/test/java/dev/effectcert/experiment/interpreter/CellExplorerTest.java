package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Manifest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CellExplorerTest {
    private static final Plan PLAN = createPlan();
    private static final Experiment FAULT_FREE = new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, List.of());
    private static final Experiment UPGRADE = FAULT_FREE.withInjections(
            List.of(new Injection(InterpreterTest.GATE, ActionKind.UPGRADE_HOST, Release.AT_ONCE)));

    private final SharedObservations observations = new SharedObservations();

    @Test
    void shouldReuseOnlyTheIdleTrafficThatPrecededATrace() {
        assertThat(observesIdleTraffic(FAULT_FREE, /* isTraced= */ false)).isTrue();
        assertThat(observations.getIdleTraffic().hasObservation()).isFalse();

        assertThat(observesIdleTraffic(FAULT_FREE, /* isTraced= */ true)).isTrue();

        assertThat(List.of("request-0", "request-1", "request-2"))
                .filteredOn(observations.getIdleTraffic()::isIdleShape)
                .containsExactly("request-1");
        assertThat(observesIdleTraffic(FAULT_FREE, /* isTraced= */ false)).isFalse();
    }

    @Test
    void shouldObserveTheIdleTrafficOfEachTraceAndOfThePreviousBuild() {
        assertThat(observesIdleTraffic(FAULT_FREE, /* isTraced= */ true)).isTrue();

        assertThat(observesIdleTraffic(FAULT_FREE, /* isTraced= */ true)).isTrue();
        assertThat(observesIdleTraffic(UPGRADE, /* isTraced= */ false)).isTrue();
    }

    /** A new cell has one interceptor for its start and one afterwards, and between them a third for the idle traffic. */
    private boolean observesIdleTraffic(Experiment experiment, boolean isTraced) {
        FakeCell cell = new FakeCell();
        new CellExplorer(cell, PLAN, List::of, observations).ensureIdleBaseline(experiment, isTraced);
        return cell.interceptorCount == 3;
    }

    /** The observation takes real time, so the timeouts are the shortest allowed. */
    private static Plan createPlan() {
        ObjectNode manifest = Json.MAPPER.valueToTree(FakeCell.PLAN.getManifest());
        for (String timing : List.of("takeoverTimeout", "ackTimeout")) {
            manifest.withObject("timings").set(timing, Json.MAPPER.valueToTree(Duration.ofMillis(200)));
        }
        return Plan.create(1, Profiles.load(Profiles.THOROUGH), Json.MAPPER.convertValue(manifest, Manifest.class));
    }
}
