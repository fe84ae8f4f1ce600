package dev.effectcert.lab.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.lab.credentials.CredentialFiles;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LabConfigTest {
    private static final String CONFIG = """
            credentialsDirectory: secret
            shards:
              - witnesses:
                  - {name: w0, address: "127.0.0.1:7000", dataDirectory: data/0}
                  - {name: w1, address: "127.0.0.1:7001", dataDirectory: data/1}
                  - {name: w2, address: "127.0.0.1:7002", dataDirectory: data/2}
            agents:
              - {name: a0, address: "127.0.0.1:7100", dataDirectory: data/agent}
            """;

    @TempDir
    Path directory;

    @Test
    void shouldLoadAddressesAndToken() throws IOException {
        Path file = writeConfig(CONFIG);
        LabConfig config = LabFile.loadFile(file).config();

        assertThat(config.listRegistryMembers()).extracting(Address::port).containsExactly(7000, 7001, 7002);
        assertThat(loadCredentials(file).token()).isEqualTo("0123456789abcdef");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name: a0       | name: w1       | agents[0].name: is already used by node w1
            7002           | 7001           | shards[0].witnesses[2].address: is already used by node w1
            data/2         | ./data/1       | shards[0].witnesses[2].dataDirectory: is already used by node w1
            - {name: w2    | '#'            | shards[0].witnesses: must have 3 entries, but has 2
            127.0.0.1:7100 | agent.test:710 | agents[0].address: agent.test:710 is not a loopback address
            127.0.0.1:7100 | localhost      | expected host:port
            secret         | absent         | absent/internal.token is missing or unreadable
            data/agent     | 'a, maxRuns: 0' | agents[0].maxRuns: must be positive
            """)
    void shouldNameInvalidField(String original, String replacement, String expectedMessage) throws IOException {
        Path file = writeConfig(CONFIG.replace(original, replacement));

        assertThatThrownBy(() -> loadCredentials(file))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("lab.yaml", expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {runDuration: 0s}                     | limits.runDuration: must be from 1s
            {runCoreHours: 0}                     | limits.runCoreHours: must be positive
            {byTeam: {green: {runDuration: 1h}}}  | limits.byTeam: "green" is not in teams
            {byTeam: {admin: {runCoreHours: -1}}} | limits.byTeam.admin.runCoreHours: must be positive
            {byTeam: {admin: {reruns: 1}}}        | reruns
            {byTeam: {admin: null}}               | admin
            """)
    void shouldNameInvalidRunLimit(String limits, String expectedMessage) throws IOException {
        Path file = writeConfig(CONFIG + "limits: " + limits);

        assertThatThrownBy(() -> LabFile.loadFile(file))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void shouldKeepTheSpellingOfATeamWithLimitsOfItsOwn() throws IOException {
        Path file = writeConfig(CONFIG + "teams: [Red-Team]\nlimits: {byTeam: {Red-Team: {runDuration: 12h}}}");

        assertThat(LabFile.loadFile(file).config().limits().byTeam())
                .containsExactly(Map.entry("Red-Team", new RunLimits(Duration.ofHours(12), null)));
    }

    @Test
    void shouldRefuseReplicasOnOneMachine() throws IOException {
        Path file = writeConfig(
                CONFIG.replace("127.0.0.1:7002", "other.test:7002").replace("127.0.0.1", "first.test") + "tls: true");
        assertThatThrownBy(() -> LabFile.loadFile(file)).hasMessageContaining("must be on different machines");
    }

    /** The JDK resolves 127.257 to 127.0.1.1 without a lookup, and the config treats it as a name. */
    @ParameterizedTest
    @CsvSource({
        "127.257, 192.0.2.1, 0.0.0.0",
        "127.257, 127.0.0.1, 127.257",
        "127.0.1.1, 192.0.2.1, 127.0.1.1",
        "192.0.2.2, 192.0.2.1, 192.0.2.2"
    })
    void shouldListenOnEveryInterfaceOnlyIfOwnNameIsLoopbackAndAPeerIsRemote(
            String ownHost, String peerHost, String expectedHost) throws IOException {
        LabConfig config = LabFile.loadFile(
                        writeConfig(CONFIG.replace("127.0.0.1:7100", peerHost + ":7100") + "tls: true"))
                .config();

        assertThat(config.resolveListenAddress(new Address(ownHost, 7000))).isEqualTo(new Address(expectedHost, 7000));
    }

    /** The API's clients can be remote although every node is local. */
    @ParameterizedTest
    @CsvSource({"127.257, 0.0.0.0", "127.1, 127.1", "127.0.1.1, 127.0.1.1", "localhost, localhost"})
    void shouldServeTheApiOfALabOnOneMachineOnEveryInterfaceOnlyAtItsOwnName(String apiHost, String expectedHost)
            throws IOException {
        LabConfig config = LabFile.loadFile(writeConfig(CONFIG + "tls: true")).config();

        assertThat(config.resolveApiListenAddress(new Address(apiHost, 7400)))
                .isEqualTo(new Address(expectedHost, 7400));
    }

    @Test
    void shouldMergeLimitsWithDefaults() throws IOException {
        LabLimits limits = LabFile.loadFile(writeConfig(CONFIG + "limits: {lease-timeout: 3s}"))
                .config()
                .limits();
        assertThat(limits.leaseTimeout()).hasSeconds(3);
        assertThat(limits.outageTimeout()).isEqualTo(LabLimits.DEFAULT.outageTimeout());
    }

    private static Credentials loadCredentials(Path file) throws IOException {
        LabFile lab = LabFile.loadFile(file);
        return new CredentialFiles(lab).loadCredentials(lab.config().agents().getFirst());
    }

    private Path writeConfig(String content) throws IOException {
        Files.writeString(
                Files.createDirectories(directory.resolve("secret")).resolve("internal.token"), "0123456789abcdef\r\n");
        return Files.writeString(directory.resolve("lab.yaml"), content);
    }
}
