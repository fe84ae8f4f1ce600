package dev.effectcert.protocol.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManifestsTest {
    private static final String MANIFEST = """
            name: example
            guarantee: exactly-once
            timings: {takeoverTimeout: 2s, recoveryDeadline: 30s, ackTimeout: 1s, redeliveryHorizon: 5s}
            host: {command: [./host, "${EFFECTCERT_SERVICE_DB_CLAIM_PORT}"], environment: {Log_Level: Debug}}
            services:
              - {name: db, command: [./db], claimLink: true}
            """;

    @TempDir
    private Path directory;

    @Test
    void shouldApplyDefaults() throws IOException {
        Duration startTimeout = Duration.ofMinutes(2);
        assertThat(loadText(MANIFEST))
                .isEqualTo(new Manifest(
                        "example",
                        null,
                        Guarantee.EXACTLY_ONCE,
                        List.of("."),
                        List.of(),
                        new Timings(
                                Duration.ofSeconds(2),
                                Duration.ofSeconds(30),
                                Duration.ofSeconds(1),
                                Duration.ofSeconds(5),
                                null),
                        new HostSpec(
                                List.of("./host", "${EFFECTCERT_SERVICE_DB_CLAIM_PORT}"),
                                Map.of("Log_Level", "Debug"),
                                2,
                                startTimeout),
                        List.of(new ServiceSpec("db", List.of("./db"), Map.of(), List.of(), true, startTimeout))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            exactly-once    | Exactly-Once
            exactly-once    | exactly_once
            exactly-once    | EXACTLY_ONCE
            exactly-once    | ExactlyOnce
            30s             | PT30S
            host:           | HOST:
            services:       | Services:
            claimLink: true | claim_link: TRUE
            claimLink: true | claimLink: yes
            claimLink: true | claimLink: true, startTimeout: ~
            """)
    void shouldLoadEquivalentSpelling(String original, String replacement) throws IOException {
        assertThat(loadText(replaceText(original, replacement))).isEqualTo(loadText(MANIFEST));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            exactly-once    | ''                       | guarantee: a value is required
            exactly-once    | at-least-once            | guarantee: expected one of
            exactly-once    | 1                        | guarantee: expected one of
            example         | " "                      | name: must have 1 to 200 characters
            takeoverTimeout | takeoverTimout           | timings.takeoverTimout: unknown key
            30s             | 30                       | timings.recoveryDeadline: expected a duration with a unit
            2s,             | 2s, stepTimeout: 1ms,    | timings.stepTimeout: needs a timings.takeoverTimeout that is not longer
            2s,             | 2s, stepTimeout: P999999999999D, | timings.stepTimeout: must be from 0.001s to 87600h
            30s             | 2s                       | timings.recoveryDeadline: must be longer
            [./db]          | ./db --port 1            | services[0].command: expected a list
            [./db]          | []                       | services[0].command: must name a program
            [./db]          | [./db, null]             | services[0].command[1]: a value is required
            command: [./db] | builtIn: mysql           | services[0].builtIn: expected one of
            command: [./db] | builtIn: redis, arguments: [--appendfsync, everysec] | services[0].arguments: must keep --appendfsync always
            command: [./db] | builtIn: redis, arguments: [--AppendOnly No] | services[0].arguments: must keep --appendonly yes
            claimLink: true | builtIn: redis           | services[0].builtIn: excludes command
            claimLink: true | arguments: [a]           | services[0].arguments: needs builtIn
            claimLink: true | maxConnections: 9        | services[0].maxConnections: needs builtIn: postgresql
            command: [./db] | builtIn: postgresql, maxConnections: 3 | services[0].maxConnections: must be from 4
            claimLink: true | replicas: 0              | services[0].replicas: must be from 1 to 15
            claimLink: true | replicas: 16             | services[0].replicas: must be from 1 to 15
            claimLink: true | replicas: three          | services[0].replicas: expected an integer
            claimLink: true | claimLink: true, replicas: 3 | host.command: ${EFFECTCERT_SERVICE_DB_CLAIM_PORT} is not defined
            command: [./db] | builtIn: redis, replicas: 3 | services[0].replicas: excludes builtIn
            command: [./db] | builtIn: redis, ports: {a: 1} | services[0].ports: excludes builtIn
            claimLink: true | ports: [8080]            | services[0].ports: expected a mapping
            claimLink: true | ports: {}                | services[0].ports: must have 1 to 16 entries
            claimLink: true | ports: {a: }             | services[0].ports.a: a value is required
            claimLink: true | ports: {a: 65536}        | services[0].ports.a: must be from 1 to
            claimLink: true | ports: {a b: 1}          | services[0].ports.a b: the name must be a letter
            claimLink: true | ports: {a: 1, b: 1}      | services[0].ports.b: 1 is also the number of another port
            claimLink: true | ports: {a-b: 1, a_b: 2}  | services[0].ports.a_b: "a_b" gives the same variable name
            [./db]          | [./db, "${EFFECTCERT_PORT}"], ports: {a: 1} | services[0].command: ${EFFECTCERT_PORT} is not defined
            [./db]          | [./db, "${EFFECTCERT_IP}"] | services[0].command: ${EFFECTCERT_IP} is not defined
            [./db]          | [./db, "${EFFECTCERT_SERVICE_DB_2_IP}"], replicas: 2 | services[0].command: ${EFFECTCERT_SERVICE_DB_2_IP} is not defined
            services:       | services:\\n  - {name: a-0, command: [a]}\\n  - {name: a, command: [a], replicas: 1} | services[0].name: "a-0" is also the name of a member
            claimLink: true | claimLink: maybe         | services[0].claimLink: expected true or false
            claimLink: true | claimLink: false         | host.command: ${EFFECTCERT_SERVICE_DB_CLAIM_PORT} is not defined
            claimLink: true | startTimeout: 1h         | services[0].startTimeout: must be from 1s to 30m, but is 1h
            name: db        | name: ../db              | services[0].name: must be a letter
            - {name: db,    | db: {                    | services: expected a list
            Log_Level       | EFFECTCERT_PORT          | host.environment: "EFFECTCERT_PORT" must be
            Debug           | null                     | host.environment.Log_Level: a value is required
            example         | example\\nfiles: [a/../..] | files: "a/../.." must be a relative path
            example         | example\\nfiles: []       | files: must not be empty
            services:       | services:\\n  - {name: DB, command: [a]} | services[1].name: "db" gives the same variable name
            """)
    void shouldNameFileFieldAndCause(String original, String replacement, String expectedMessage) {
        String yaml = replaceText(original, replacement);
        assertThatThrownBy(() -> loadText(yaml))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("engine.yaml: " + expectedMessage);
    }

    @Test
    void shouldOmitUndeclaredOwnershipFromStoredForm() throws IOException {
        Manifest manifest = loadText(MANIFEST);

        assertThat(manifest.hasConnectionOwnership()).isFalse();
        assertThat(Json.MAPPER.writeValueAsString(manifest)).doesNotContainIgnoringCase("ownership");
        assertThat(Json.decode(Json.encode(manifest), Manifest.class)).isEqualTo(manifest);
    }

    @Test
    void shouldDefaultTakeoverTimeoutOfConnectionOwnershipToAckTimeout() throws IOException {
        Manifest manifest = loadText(replaceText("takeoverTimeout: 2s, ", "") + "ownership: Connection\n");

        assertThat(manifest.hasConnectionOwnership()).isTrue();
        assertThat(manifest.timings().takeoverTimeout()).hasSeconds(1);
        assertThat(Json.decode(Json.encode(manifest), Manifest.class)).isEqualTo(manifest);
    }

    @Test
    void shouldRefuseConnectionOwnershipWithoutServices() {
        String yaml = MANIFEST.substring(0, MANIFEST.indexOf("services:")) + "ownership: connection\n";

        assertThatThrownBy(() -> loadText(yaml))
                .hasMessageContaining("engine.yaml: ownership: is connection, which needs a service");
    }

    @Test
    void shouldExpandOnlyHarnessPlaceholders() {
        assertThat(Placeholders.expandText("${EFFECTCERT_PORT} ${HOME} $1", Map.of("EFFECTCERT_PORT", "$0\\")))
                .isEqualTo("$0\\ ${HOME} $1");
    }

    private static String replaceText(String original, String replacement) {
        assertThat(MANIFEST).containsOnlyOnce(original);
        return MANIFEST.replace(original, replacement.translateEscapes());
    }

    private Manifest loadText(String yaml) throws IOException {
        return Manifests.load(Files.writeString(directory.resolve("engine.yaml"), yaml));
    }
}
