package dev.effectcert.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioHoldTest {
    @ParameterizedTest
    @CsvSource({"PT2S, , PT10S", "PT8S, , PT12S", "PT2S, PT4S, PT10S", "PT2S, PT10S, PT15S", "PT2S, PT1H, PT10S"})
    void shouldHoldALiveOwnerPastItsLeaseAndAStepTimeoutWithinTheRecoveryDeadline(
            Duration takeoverTimeout, Duration stepTimeout, Duration expected) {
        Duration second = Duration.ofSeconds(1);
        var timings = new Timings(takeoverTimeout, Duration.ofSeconds(10), second, second, stepTimeout);

        assertThat(ScenarioHold.createForLiveOwner(timings).duration()).isEqualTo(expected);
    }

    @Test
    void shouldGiveThePairsWithALongHoldFewerScenarios() {
        Map<Boolean, List<Integer>> countsByLongHold = PlanTest.createPlan(1, "quick").getScenarios().stream()
                .filter(scenario -> !scenario.kind().sharesServiceCrash())
                .collect(Collectors.groupingBy(
                        scenario -> Math.min(scenario.owner(), scenario.rival()),
                        Collectors.mapping(Scenario::name, Collectors.toList())))
                .values()
                .stream()
                .collect(Collectors.partitioningBy(
                        names -> names.contains("slow-step") || names.contains("stop/after-claim"),
                        Collectors.mapping(List::size, Collectors.toList())));

        assertThat(countsByLongHold.get(true)).hasSize(2).allMatch(count -> count <= 5);
        assertThat(countsByLongHold.get(false)).hasSize(2).allMatch(count -> count > 5);
    }

    @ParameterizedTest
    @CsvSource({"250, 250", "251, 2250", "1300, 2250", "2100, 2250", "5000, 5000"})
    void shouldExtendAHoldThatWouldEndNearATimeout(long elapsedMs, long expectedMs) {
        assertThat(ScenarioHold.extendPastTimeouts(PlanTest.createPlan(1, "quick"), Duration.ofMillis(elapsedMs)))
                .hasMillis(expectedMs);
    }
}
