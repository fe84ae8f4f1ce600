package dev.effectcert.lab.control;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.lab.api.RunRequest;
import org.junit.jupiter.api.Test;

class SubmissionServiceTest {
    @Test
    void shouldRefuseAKeyThatTheRegistryWouldAlter() {
        RunRequest request = new RunRequest("build", "quick", null, 1L, "key" + Character.MIN_HIGH_SURROGATE);

        assertThatThrownBy(() -> new SubmissionService(null).submitRun("red", request))
                .hasMessageContaining("unpaired surrogate");
    }
}
