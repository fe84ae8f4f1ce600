package dev.effectcert.lab.credentials;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.lab.api.ClientConfig;
import dev.effectcert.lab.config.LabFile;
import dev.effectcert.protocol.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CredentialGeneratorTest {
    private LabFile lab;

    @TempDir
    Path directory;

    @BeforeEach
    void generateCredentials() throws IOException {
        lab = LabFile.loadFile(Files.writeString(directory.resolve("lab.yaml"), """
                tls: true
                shards:
                  - witnesses:
                      - {name: w0, address: "127.0.0.1:7000", dataDirectory: w0}
                      - {name: w1, address: "127.0.0.1:7001", dataDirectory: w1}
                      - {name: w2, address: "127.0.0.1:7002", dataDirectory: w2}
                agents:
                  - {name: a0, address: "127.0.0.1:7100", dataDirectory: a0}
                coordinators:
                  - {name: c0, address: "127.0.0.1:7200", apiAddress: "127.0.0.1:7201", dataDirectory: c0}
                """));
        CredentialGenerator.generateCredentials(lab);
    }

    @ParameterizedTest
    @CsvSource({
        "signing-key.pem, signing-key.pem",
        "ca.crt, ca.crt",
        "ca.crt ca.key, ca.crt",
        "ca.key nodes/a0.crt nodes/a0.key, ca.key",
        "nodes/a0.crt, nodes/a0.crt",
        "nodes/a0.key, nodes/a0.key"
    })
    void shouldRefuseIncompleteCredentialsAndChangeNothing(String deletedNames, String reportedName)
            throws IOException {
        deleteFiles(deletedNames + " internal.token");
        Map<String, String> expectedContents = readFiles();

        assertThatThrownBy(() -> CredentialGenerator.generateCredentials(lab))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(reportedName + " is missing");
        assertThat(readFiles()).isEqualTo(expectedContents);
    }

    @Test
    void shouldNotRequireAuthorityKeyWhenNoCertificateIsIssued() throws IOException {
        deleteFiles("ca.key");
        Map<String, String> expectedContents = readFiles();

        CredentialGenerator.generateCredentials(lab);
        assertThat(readFiles()).isEqualTo(expectedContents);
    }

    @Test
    void shouldKeepTheTokenOfARemovedTeamInvalidWhenItsNameReturns() throws IOException {
        LabFile labWithTeam = LabFile.loadFile(Files.writeString(
                directory.resolve("with-team.yaml"), Files.readString(lab.path()) + "teams: [red]\n"));
        CredentialFiles files = new CredentialFiles(labWithTeam);
        CredentialGenerator.generateCredentials(labWithTeam);
        String oldToken = ClientConfig.loadFile(files.getClientFile("red")).token();

        Files.writeString(files.getFile(CredentialFiles.TOKEN_DIGESTS), "");
        CredentialGenerator.generateCredentials(lab);
        CredentialGenerator.generateCredentials(labWithTeam);

        assertThat(files.findTeam(oldToken)).isEmpty();
        assertThat(files.findTeam(
                        ClientConfig.loadFile(files.getClientFile("red")).token()))
                .hasValue("red");
    }

    @Test
    void shouldRefuseOneTokenForTwoTeams() throws IOException {
        LabFile labWithTeams = LabFile.loadFile(Files.writeString(
                directory.resolve("with-teams.yaml"), Files.readString(lab.path()) + "teams: [red, blue]\n"));
        CredentialFiles files = new CredentialFiles(labWithTeams);
        CredentialGenerator.generateCredentials(labWithTeams);
        Files.writeString(files.getClientFile("blue"), Files.readString(files.getClientFile("red")));

        assertThatThrownBy(() -> CredentialGenerator.generateCredentials(labWithTeams))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("blue.yaml has the same token as the client file of red");
        assertThat(files.findTeam(
                        ClientConfig.loadFile(files.getClientFile("red")).token()))
                .hasValue("red");
    }

    @Test
    void shouldReplaceOnlyTheDeletedKeyPair() throws IOException {
        deleteFiles("nodes/a0.crt nodes/a0.key");
        Map<String, String> expectedContents = readFiles();

        CredentialGenerator.generateCredentials(lab);
        assertThat(readFiles()).containsAllEntriesOf(expectedContents).containsKeys("nodes/a0.crt", "nodes/a0.key");
    }

    private void deleteFiles(String names) throws IOException {
        for (String name : names.split(" ", -1)) {
            Files.delete(lab.getCredentialsDirectory().resolve(name));
        }
    }

    private Map<String, String> readFiles() throws IOException {
        Map<String, String> contents = new TreeMap<>();
        try (Stream<Path> files = Files.walk(lab.getCredentialsDirectory())) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                contents.put(lab.getCredentialsDirectory().relativize(file).toString(), Files.readString(file));
            }
        }
        return contents;
    }
}
