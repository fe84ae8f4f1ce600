package dev.effectcert.experiment.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.Partition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AppliedFaultTest {
    @ParameterizedTest
    @CsvSource({
        "SERVICES, FROM_HOST, [TO_SERVICES]",
        "PEERS, BOTH, '[TO_PEERS, FROM_PEERS]'",
        "ALL, TO_HOST, '[FROM_SERVICES, FROM_PEERS]'",
        "WITNESS, BOTH, []"
    })
    void shouldHoldFlowsOfTargetAndDirection(
            Partition.Target target, Partition.Direction direction, String expectedFlows) {
        assertThat(AppliedFault.selectFlows(new Partition(target, direction))).hasToString(expectedFlows);
    }
}
