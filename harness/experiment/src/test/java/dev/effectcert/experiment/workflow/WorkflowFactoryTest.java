package dev.effectcert.experiment.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.gateway.StepTokens;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.HostSpec;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkflowFactoryTest {
    @ParameterizedTest
    @CsvSource({"AT_MOST_ONCE, true", "EFFECTIVELY_ONCE, false", "EXACTLY_ONCE, false"})
    void shouldGateEveryStepOnlyUnderAtMostOnce(Guarantee guarantee, boolean expected) {
        Plan plan = Plan.create(
                1,
                Profiles.load(Profiles.QUICK),
                new Manifest(
                        "engine",
                        null,
                        guarantee,
                        List.of("."),
                        List.of(),
                        new Timings(
                                Duration.ofSeconds(2),
                                Duration.ofSeconds(10),
                                Duration.ofSeconds(1),
                                Duration.ofSeconds(3),
                                null),
                        new HostSpec(List.of("host"), Map.of(), 2, Duration.ofSeconds(5)),
                        List.of()));
        WorkflowFactory factory = new WorkflowFactory(plan, new StepTokens(StepTokens.generateKey()));

        assertThat(plan.getWorkflows().stream()
                        .flatMap(workflow -> factory.createWorkflow(workflow.index()).steps().stream())
                        .allMatch(step -> step.gated()))
                .isEqualTo(expected);
    }
}
