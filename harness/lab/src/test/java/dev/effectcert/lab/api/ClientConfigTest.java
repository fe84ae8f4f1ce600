package dev.effectcert.lab.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientConfigTest {
    @ParameterizedTest
    @ValueSource(
            strings = {"{\"token\": \"SECRET\" \"urls\": []}", "{token:SECRET}", "token: \"SECRET", "urls: SECRET"})
    void shouldNotQuoteAMalformedFile(String content, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("red.yaml"), content);

        assertThatThrownBy(() -> ClientConfig.loadFile(file))
                .hasMessageContaining("red.yaml: expected a client file")
                .hasMessageNotContaining("SECRET")
                .hasNoCause();
    }
}
