package dev.effectcert.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SigningKeyTest {
    @TempDir
    Path directory;

    @Test
    void shouldCreatePrivateFileOnce() throws IOException {
        Path file = directory.resolve("keys/lab.pem");

        VerificationKey created = SigningKey.loadOrCreate(file).getVerificationKey();

        assertThat(SigningKey.loadOrCreate(file).getVerificationKey()).isEqualTo(created);
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void shouldRefuseMismatchedKeyPair() throws IOException {
        Path file = directory.resolve("lab.pem");
        SigningKey.loadOrCreate(file);
        Files.writeString(file, SampleRun.KEY.getVerificationKey().encodePem() + Files.readString(file));

        assertThatThrownBy(() -> SigningKey.load(file)).hasMessageContaining("does not belong to the private key");
    }

    @Test
    void shouldNotReplaceFileWithoutKey() throws IOException {
        Path file = Files.writeString(directory.resolve("notes.txt"), "notes");

        assertThatThrownBy(() -> SigningKey.loadOrCreate(file))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("notes.txt");
        assertThat(file).hasContent("notes");
    }
}
