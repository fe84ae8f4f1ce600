package dev.effectcert.variants;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.protocol.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonLinesTest {
    @Test
    void shouldAgreeWithDataBinding() throws IOException {
        for (Record entry : List.of(
                new GroundTruthGateway.Entry("send", "a\"b\n\u00e9", null, "delivery", "execution"),
                new GroundTruthHost.StartEntry("start", "workflow", List.of("first", "second")),
                new GroundTruthHost.CompletionEntry("completion", "workflow", List.of()),
                new GroundTruthHost.CompletionEntry("completion", "workflow", List.of(1, 2)))) {
            assertThat(new String(JsonLines.encodeLine(entry), StandardCharsets.UTF_8))
                    .isEqualTo(Json.MAPPER.writeValueAsString(entry) + "\n");
        }
    }
}
