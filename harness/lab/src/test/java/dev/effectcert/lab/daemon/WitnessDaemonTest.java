package dev.effectcert.lab.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.registry.MemberState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WitnessDaemonTest {
    @ParameterizedTest
    @CsvSource({
        "DIVERGED, 1000, false",
        "DIVERGED, 0, false",
        "STALE, 1000, false",
        "STALE, 0, true",
        "CURRENT, 1000, true"
    })
    void shouldDeleteNoArchiveFromADiskThatMayHoldAnotherRegistry(MemberState state, long freeMib, boolean expected) {
        assertThat(WitnessDaemon.isDeletionAllowed(state, freeMib << 20)).isEqualTo(expected);
    }
}
