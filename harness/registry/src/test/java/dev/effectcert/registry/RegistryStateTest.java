package dev.effectcert.registry;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegistryStateTest {
    private static final List<String> KEYS =
            IntStream.range(100, 200).mapToObj(index -> "key" + index).toList();

    /** A key that follows no quote is MVStore's copy. The replacements sort before and after the original. */
    @ParameterizedTest
    @CsvSource({"verdict, V", "(?<!\")key1\\d5, a", "(?<!\")key1\\d5, z", "(?<=[^\"]key1\\d)5, 4"})
    void shouldNotHideOrReplaceEntryThatIsCorruptInScratchFile(
            String pattern, char replacement, @TempDir Path directory) throws IOException {
        Path scratchFile = directory.resolve("scratch");
        try (RegistryState state = new RegistryState(scratchFile);
                RandomAccessFile file = new RandomAccessFile(scratchFile.toFile(), "rw")) {
            state.applyCommand(new Command.AcquireEpoch(new CoordinatorLease(0, "", 0), "holder", "client"));
            // These exceed the cache.
            KEYS.forEach(key -> state.applyCommand(new Command.PutEntry(1, createEntry(key), null)));
            String content = await().atMost(ProcessCluster.TIMEOUT)
                    .until(() -> Files.readString(scratchFile, ISO_8859_1), text -> text.contains("verdict 199"));
            for (MatchResult match :
                    Pattern.compile(pattern).matcher(content).results().toList()) {
                file.seek(match.start());
                file.write(replacement);
            }

            assertCorrectUntilDetected(key -> assertThat(
                            state.applyCommand(new Command.GetEntry(key)).entries())
                    .containsExactly(createEntry(key)));
            assertCorrectUntilDetected(key -> assertThat(state.applyCommand(new Command.ListEntries(key, key))
                            .entries())
                    .containsExactly(createEntry(key)));
            assertCorrectUntilDetected(key -> assertThat(
                            state.applyCommand(new Command.PutEntry(1, new Entry(key, 1, "other", "second"), null))
                                    .refusal())
                    .isNotNull());
            assertThatThrownBy(() -> state.writeSnapshot(new DataOutputStream(OutputStream.nullOutputStream())))
                    .hasMessageContaining("scratch file");
        }
    }

    @Test
    void shouldDeleteOnlyTheEntriesUnderAPrefixAndOnlyInTheCurrentEpoch(@TempDir Path directory) throws IOException {
        try (RegistryState state = new RegistryState(directory.resolve("first"));
                RegistryState copy = new RegistryState(directory.resolve("second"))) {
            state.applyCommand(new Command.AcquireEpoch(new CoordinatorLease(0, "", 0), "holder", "client"));
            List.of("a", "b/1", "b/2", "b0", "c/1")
                    .forEach(key -> state.applyCommand(new Command.PutEntry(1, new Entry(key, 1, "write", ""), null)));

            assertThat(state.applyCommand(new Command.DeleteEntries(2, "c/")).refusal())
                    .isNotNull();
            state.applyCommand(new Command.DeleteEntries(1, "b/"));
            ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
            state.writeSnapshot(new DataOutputStream(snapshot));
            copy.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));

            assertThat(copy.applyCommand(new Command.ListEntries("", "")).entries())
                    .extracting(Entry::key)
                    .containsExactly("a", "b0", "c/1");
        }
    }

    private static Entry createEntry(String key) {
        return new Entry(key, 1, "write", key.replace("key", "verdict ") + "x".repeat(200_000));
    }

    private static void assertCorrectUntilDetected(Consumer<String> assertion) {
        assertThatThrownBy(() -> KEYS.forEach(assertion))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("scratch file");
    }
}
