package dev.effectcert.protocol.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AssignmentTest {
    private static final String HOSTS = """
            name: pushing
            guarantee: effectively-once
            timings: {takeoverTimeout: 2s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 8s}
            host: {command: [worker]}
            """;
    private static final String SERVICES = """
            services: [{name: server, command: [server, "${EFFECTCERT_HOST_IPS}"]}]
            """;

    @TempDir
    Path directory;

    @Test
    void shouldDefaultToConnectionOwnershipUnderServerAssignment() throws IOException {
        Manifest manifest = loadText(HOSTS + SERVICES + "assignment: Server");

        assertThat(manifest.hasServerAssignment()).isTrue();
        assertThat(manifest.hasConnectionOwnership()).isTrue();
        assertThat(Json.decode(Json.encode(manifest), Manifest.class)).isEqualTo(manifest);
    }

    @Test
    void shouldKeepDeclaredLease() throws IOException {
        assertThat(loadText(HOSTS + SERVICES + "assignment: server\nownership: lease")
                        .hasConnectionOwnership())
                .isFalse();
    }

    @Test
    void shouldOmitUndeclaredAssignmentFromStoredForm() throws IOException {
        assertThat(Json.MAPPER.writeValueAsString(loadText(HOSTS))).doesNotContainIgnoringCase("assignment");
    }

    @Test
    void shouldRefuseServerAssignmentWithoutServices() {
        assertThatThrownBy(() -> loadText(HOSTS + "assignment: server"))
                .hasMessageContaining("assignment: is server, which needs a service");
    }

    @Test
    void shouldDefineHostAddressesOnlyUnderServerAssignment() {
        assertThatThrownBy(() -> loadText(HOSTS + SERVICES))
                .hasMessageContaining("${EFFECTCERT_HOST_IPS} is not defined");
    }

    private Manifest loadText(String yaml) throws IOException {
        return Manifests.load(Files.writeString(directory.resolve("engine.yaml"), yaml));
    }
}
