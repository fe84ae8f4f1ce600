package dev.effectcert.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.cli.common.EnvironmentException;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreflightTest {
    private static final long GIB = 1L << 30;

    @ParameterizedTest
    @CsvSource({
        "8, 50, 20000, 'memory: 200 hosts', '8192 MiB is available'",
        "64, 1, 20000, 'disk: 2000000 effects', '1024 MiB free'",
        "64, 50, 1024, 'file descriptors', 'is 1024'"
    })
    void shouldNameInsufficientResource(
            long memoryGib, long diskGib, long fileDescriptors, String resource, String amount) {
        Preflight.Resources available = new Preflight.Resources(memoryGib * GIB, diskGib * GIB, fileDescriptors);
        Profile profile = Profiles.load(Profiles.CERTIFICATION);

        assertThatThrownBy(() -> Preflight.checkResources(profile, new LabSize(2, 1, 4, false), available))
                .isInstanceOf(EnvironmentException.class)
                .hasMessageContainingAll(resource, amount, "--profile quick");
    }

    @Test
    void shouldNeedLibfaketimeOnlyForACertifyingProfile() {
        Profile certification = Profiles.load(Profiles.CERTIFICATION);
        Preflight.checkClockLibrary(certification, /* isInstalled= */ true);
        Preflight.checkClockLibrary(Profiles.load(Profiles.THOROUGH), /* isInstalled= */ false);

        assertThatThrownBy(() -> Preflight.checkClockLibrary(certification, /* isInstalled= */ false))
                .isInstanceOf(EnvironmentException.class)
                .hasMessageContaining("apt-get install libfaketime");
    }

    @Test
    void shouldNeedFuseOnlyForACertifyingProfile() {
        ByteArrayOutputStream warnings = new ByteArrayOutputStream();
        PrintStream stream = new PrintStream(warnings, true, StandardCharsets.UTF_8);
        Preflight.checkPowerLoss(Profiles.load(Profiles.CERTIFICATION), null, stream);
        assertThat(warnings.size()).isZero();

        Preflight.checkPowerLoss(Profiles.load(Profiles.THOROUGH), "no device", stream);
        assertThat(warnings.toString(StandardCharsets.UTF_8)).contains("does not cover a loss of power: no device");
        assertThatThrownBy(() -> Preflight.checkPowerLoss(Profiles.load(Profiles.CERTIFICATION), "no device", stream))
                .isInstanceOf(EnvironmentException.class)
                .hasMessageContainingAll("no device", "/dev/fuse");
    }

    @Test
    void shouldAdmitQuickProfileOnSmallMachine() {
        Preflight.Resources available = new Preflight.Resources(2 * GIB, GIB, 1024);

        assertThatCode(() ->
                        Preflight.checkResources(Profiles.load(Profiles.QUICK), new LabSize(1, 1, 1, true), available))
                .doesNotThrowAnyException();
    }
}
