package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.security.auth.module.UnixSystem;
import dev.effectcert.coordinator.Placement;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Routes;
import dev.effectcert.registry.RunRegistration;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class LateAttemptTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldRefuseADuplicateAfterPublicationAndKeepTheVerdictBytes() throws Exception {
        Path first = directory.resolve("first");
        Path second = Files.createDirectory(directory.resolve("second"));
        // This output file cannot be written, so the execution ends after publication with the gateways still open.
        Files.createDirectories(first.resolve("junit.xml/occupied"));
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration();
            assertThatThrownBy(lab.takeOverRun(run, first, _ -> {})::executeRun).hasMessageContaining("junit.xml");
            byte[] published = lab.readPublishedVerdict(run);
            assertThat(Verdict.decodeJson(published).outcome()).isEqualTo(Outcome.PASS);

            String token =
                    new StepTokens(Placement.decodeJson(run.coordinatorData()).tokenKey()).mintToken(0);
            assertThat(postEffect(lab, new Effect(token, "late", "late", "late", "late")))
                    .isEqualTo(410);
            lab.takeOverRun(run, second, _ -> {}).executeRun();
            assertThat(second.resolve("verdict.json")).hasBinaryContent(published);
        }

        // The second execution exported its evidence from the witness after the attempt.
        CommandProcess.runCommand(directory, "verify second --allow-unauthenticated", 0);
    }

    private static ProcessHandle findHost(DaemonLab lab) {
        return lab.streamDescendants()
                .filter(process -> process.info().command().orElse("").endsWith("/java"))
                .filter(process -> process.info().commandLine().orElse("").contains("@host.args"))
                .findFirst()
                .orElseThrow();
    }

    private static Map<String, String> readEnvironment(ProcessHandle host) throws IOException {
        return Stream.of(Files.readString(Path.of("/proc/" + host.pid() + "/environ"))
                        .split("\0"))
                .map(variable -> variable.split("=", 2))
                .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1]));
    }

    /** Sends the effect as a host, from its network namespace. */
    private static int postEffect(DaemonLab lab, Effect effect) throws Exception {
        ProcessHandle host = findHost(lab);
        Map<String, String> environment = readEnvironment(host);
        List<String> command = new ArrayList<>(List.of("nsenter", "--net=/proc/" + host.pid() + "/ns/net"));
        if (new UnixSystem().getUid() != 0) {
            // The broker's user namespace owns the network namespace. The host's grandparent is its agent.
            long brokerPid = host.parent()
                    .orElseThrow()
                    .parent()
                    .orElseThrow()
                    .children()
                    .filter(process -> process.info().commandLine().orElse("").endsWith("NamespaceBroker"))
                    .findFirst()
                    .orElseThrow()
                    .pid();
            command.addAll(List.of("--user=/proc/" + brokerPid + "/ns/user", "--preserve-credentials"));
        }
        command.addAll(List.of(
                "bash",
                "-c",
                """
                exec 3<>"/dev/tcp/${0/://}"
                printf 'POST %s HTTP/1.1\\r\\nHost: %s\\r\\nAuthorization: Bearer %s\\r\\nContent-Length: %d\\r\\n\\r\\n%s' "$1" "$0" "$2" ${#3} "$3" >&3
                read -r _ status _ <&3
                echo "$status"
                """,
                URI.create(environment.get(EnvironmentVariables.GATEWAY_URL)).getAuthority(),
                Routes.EFFECTS,
                environment.get(EnvironmentVariables.GATEWAY_TOKEN),
                new String(Json.encode(effect), StandardCharsets.UTF_8)));
        Process client = new ProcessBuilder(command).redirectErrorStream(true).start();
        return Integer.parseInt(client.inputReader().readAllAsString().strip());
    }
}
