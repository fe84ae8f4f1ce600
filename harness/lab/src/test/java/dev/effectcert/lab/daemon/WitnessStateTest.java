package dev.effectcert.lab.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.registry.MemberState;
import dev.effectcert.witness.replica.ReplicaState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WitnessStateTest {
    @ParameterizedTest
    @CsvSource({
        "CURRENT, CURRENT, current, true",
        "CURRENT, STALE, stale, false",
        "CURRENT, REPAIRING, repairing, true",
        "REPAIRING, CURRENT, repairing, true",
        "REPAIRING, DISK_SLOW, disk-slow, false",
        "CURRENT, DIVERGED, registry-diverged, false",
        "DISK_FAILING, STALE, disk-failing, false"
    })
    void shouldReportTheWorseOfBothStates(ReplicaState replica, MemberState member, String code, boolean isHealthy) {
        assertThat(WitnessState.combineStates(replica, member))
                .returns(code, WitnessState::getCode)
                .returns(isHealthy, WitnessState::isHealthy);
    }
}
