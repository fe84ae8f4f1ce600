package dev.effectcert.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.InvalidInputException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class YamlFilesTest {
    @TempDir
    private Path directory;

    record Settings(
            @Nullable String text,
            @Nullable Integer rowCount,
            @Nullable Settings first,
            @Nullable Settings second) {}

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void shouldReadByteOrderMarkAndCrlf(Charset charset) throws IOException {
        assertThat(loadBytes("\uFEFFrowCount: 1\r\ntext: |\r\n  é\r\n  b\r\n".getBytes(charset)))
                .isEqualTo(new Settings("é\nb\n", 1, null, null));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.10", "no", "010", "1e3", "2027-01-08", "12:30"})
    void shouldKeepScalarAsWritten(String text) throws IOException {
        assertThat(loadText("text: " + text).text()).isEqualTo(text);
    }

    @Test
    void shouldResolveAliasesAndMergeKeys() throws IOException {
        Settings settings =
                loadText("first: &base {text: &name a, rowCount: 1}\nsecond: {<<: *base, rowCount: 2}\ntext: *name");
        assertThat(settings)
                .isEqualTo(loadText("first: {text: a, rowCount: 1}\nsecond: {text: a, rowCount: 2}\ntext: a"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"RowCount", "rowcount", "row_count", "ROW-COUNT"})
    void shouldIgnoreCaseAndSeparatorsOfKeys(String key) throws IOException {
        assertThat(loadText("first: {" + key + ": 3}").first().rowCount()).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                          | expected a YAML mapping
            [a]                                         | expected a YAML mapping
            text: [a                                    | line 1
            {text: a, text: b}                          | duplicate key "text"
            {<<: {rowCount: 1}, text: a, text: b}       | duplicate key "text"
            {text: a, TEXT: b}                          | text: duplicate key
            first: {txet: a}                            | first.txet: unknown key
            first: {rowCount:1}                         | first.rowCount:1: unknown key
            txet:                                       | txet: unknown key
            rowCount: 1.5                               | rowCount: expected an integer
            rowCount: 3000000000                        | rowCount: expected an integer
            rowCount: "null"                            | rowCount: a value is required
            rowCount: " "                               | rowCount: a value is required
            text: [a]                                   | text: expected a single value
            first: a                                    | first: expected a mapping
            text: !ENV NAME                             | unsupported tag !ENV
            first: &self {first: *self}                 | levels of nesting
            first: &self {<<: *self}                    | levels of nesting
            first: {<<: a}                              | << must refer to a mapping
            """)
    void shouldNameFileAndCause(String yaml, String expectedMessage) {
        assertRejected(yaml.getBytes(StandardCharsets.UTF_8), expectedMessage);
    }

    @Test
    void shouldRejectUnknownEncodingAndSecondDocument() {
        assertRejected("text: café au lait".getBytes(StandardCharsets.ISO_8859_1), "UTF-8");
        assertRejected("text: a".getBytes(StandardCharsets.UTF_16LE), "UTF-8");
        assertRejected("text: a\n---\ntext: b".getBytes(StandardCharsets.UTF_8), "single document");
    }

    @Test
    void shouldNameNoBreakSpace() {
        assertRejected(
                "# comment\r\ntext:\u00a0a\r\nrowCount: 1".getBytes(StandardCharsets.UTF_8),
                "Line 2 has a no-break space");
    }

    @ParameterizedTest
    @CsvSource({"'text:\ta', 6", "'text: \ta', 7", "'\ttext: a', 1"})
    void shouldNameTab(String line, int column) {
        assertRejected(
                ("# \uD83D\uDE00\tcomment\r\n" + line).getBytes(StandardCharsets.UTF_8),
                "line 2, column " + column + ": found a tab; use spaces");
    }

    @Test
    void shouldReadTabInFlowMappingAsSpace() throws IOException {
        assertThat(loadText("first: {text:\ta}")).isEqualTo(loadText("first: {text: a}"));
    }

    @Test
    void shouldRejectInputPastLimits() {
        assertRejected(
                ("text: a\n#" + "x".repeat(1 << 20)).getBytes(StandardCharsets.UTF_8), "larger than 1048576 bytes");
        assertRejected(("text: " + "[".repeat(10_000)).getBytes(StandardCharsets.UTF_8), "Nesting Depth");
        String aliases = IntStream.range(0, 10)
                .mapToObj(level -> "k%d: &a%<d [*a%d, *a%<d, *a%<d, *a%<d]\n".formatted(level + 1, level))
                .collect(Collectors.joining());
        assertRejected(("k0: &a0 x\n" + aliases).getBytes(StandardCharsets.UTF_8), "more than 100000 values");
    }

    @Test
    void shouldNameUnreadablePath() {
        assertThatThrownBy(() -> YamlFiles.readTree(directory.resolve("absent.yaml")))
                .hasMessageEndingWith("absent.yaml: no such file");
        assertThatThrownBy(() -> YamlFiles.readTree(directory)).hasMessageStartingWith(directory + ": cannot be read");
    }

    private void assertRejected(byte[] yaml, String expectedMessage) {
        assertThatThrownBy(() -> loadBytes(yaml))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("settings.yaml: ", expectedMessage);
    }

    private Settings loadText(String yaml) throws IOException {
        return loadBytes(yaml.getBytes(StandardCharsets.UTF_8));
    }

    private Settings loadBytes(byte[] yaml) throws IOException {
        Path file = Files.write(directory.resolve("settings.yaml"), yaml);
        return YamlFiles.bindTree(file.toString(), YamlFiles.readTree(file), Settings.class);
    }
}
