package dev.effectcert.report.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Manifest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeclarationTest {
    @Test
    void shouldShowEachDeclaredValue() {
        assertThat(listDeclarations("""
   {"ownership": "connection", "assignment": "server", "claimsAhead": true,
    "timings": {"stepTimeout": "PT9S", "sessionTimeout": "PT4S", "clockSkewTolerance": "PT0.25S"}}"""))
                .extracting(Declaration::setting, Declaration::value)
                .containsExactly(
                        tuple("ownership", "connection"),
                        tuple("assignment", "server"),
                        tuple("timings.stepTimeout", "9s"),
                        tuple("timings.sessionTimeout", "4s"),
                        tuple("timings.clockSkewTolerance", "0.25s"),
                        tuple("claimsAhead", "true"));
    }

    @Test
    void shouldListOmittedSettingsWithoutAValue() {
        assertThat(listDeclarations("{\"timings\": {}}"))
                .hasSize(6)
                .allMatch(declaration -> declaration.value() == null);
    }

    private static List<Declaration> listDeclarations(String manifestJson) {
        return Declaration.listDeclarations(Json.decode(manifestJson.getBytes(StandardCharsets.UTF_8), Manifest.class));
    }
}
