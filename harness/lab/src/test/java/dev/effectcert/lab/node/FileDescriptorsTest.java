package dev.effectcert.lab.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class FileDescriptorsTest {
    @Test
    void shouldRequireTheDocumentedCountForEachHost() {
        FileDescriptors descriptors = new FileDescriptors(512 + 40 * 100);

        assertThat(descriptors.computeMaxHosts()).isEqualTo(100);
        descriptors.requireCapacity("agent-0", 100);
        assertThatThrownBy(() -> descriptors.requireCapacity("agent-0", 101))
                .hasMessageContaining("agent-0 needs 4552 file descriptors for maxHosts 101");
    }
}
