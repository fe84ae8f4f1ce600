package dev.effectcert.supervisor.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.effectcert.protocol.config.YamlFiles;
import dev.effectcert.supervisor.namespace.NamespaceSpec;
import dev.effectcert.supervisor.namespace.NodeNamespace;
import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.supervisor.process.ProcessSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
abstract class SandboxFixture {
    static final String NODE = "process";

    @TempDir
    Path root;

    Sandbox sandbox = Sandbox.UNCONFINED;

    final List<RuntimeException> socketFailures = new CopyOnWriteArrayList<>();

    private final Map<String, NodeNamespace> namespaces = new HashMap<>();

    @AfterEach
    void closeSandbox() {
        namespaces.values().forEach(NodeNamespace::close);
        sandbox.close();
    }

    void openSandbox(String configYaml) throws IOException {
        openSandbox(configYaml, List.of(), 1);
    }

    void openSandbox(String configYaml, List<String> images, int hostCount) throws IOException {
        Path file = Files.writeString(root.resolve("config.yaml"), configYaml);
        IsolationConfig config = YamlFiles.bindTree("config", YamlFiles.readTree(file), IsolationConfig.class);
        openSandbox(Isolation.verifySupport(config, root, List.of()), images, hostCount);
    }

    void openSandbox(Isolation isolation) throws IOException {
        openSandbox(isolation, List.of(), 1);
    }

    private void openSandbox(Isolation isolation, List<String> images, int hostCount) throws IOException {
        sandbox = isolation.openSandbox(
                new SandboxPaths(
                        createDirectory("build"),
                        createDirectory("data"),
                        createDirectory("logs"),
                        createDirectory("scratch")),
                images,
                hostCount);
    }

    Path createDirectory(String name) throws IOException {
        return Files.setPosixFilePermissions(
                Files.createDirectories(root.resolve(name)), PosixFilePermissions.fromString("rwxrwxrwx"));
    }

    ProcessGroup startScript(String script) throws IOException {
        return startCommand(null, "bash", "-c", "exec 2>/dev/null; " + script);
    }

    ProcessGroup startCommand(@Nullable String image, String... command) throws IOException {
        return startInNode(NODE, image, command);
    }

    /** Returns those of the node {@code name}, which the first call creates. */
    NodeNamespace getNamespace(String name) {
        NamespaceSpec spec = new NamespaceSpec("127.100.0.1", 16, 21_002, List.of());
        return namespaces.computeIfAbsent(
                name, _ -> Uncheck.get(() -> sandbox.getNodeNamespaces().createNamespace(spec, socketFailures::add)));
    }

    ProcessGroup startInNode(String name, @Nullable String image, String... command) throws IOException {
        sandbox.awaitPreparation();
        Files.deleteIfExists(root.resolve("output"));
        Path data = createDirectory("data/" + name);
        Path logs = createDirectory("logs/" + name);
        Map<String, String> environment = sandbox.createBaseEnvironment(image);
        environment.putAll(
                Map.of("DATA", data.toString(), "LOGS", logs.toString(), "TEXT", "two  words\n'${HOME}' \\c #"));
        ProcessSpec spec = new ProcessSpec(
                List.of(command), environment, createDirectory("build"), root.resolve("output"), 10_000);
        NodeDirectories directories = new NodeDirectories(data, logs, root.resolve("data/.scratch/" + name), List.of());
        return startProcess(sandbox.confineProcess(spec, image, new Sandbox.Node(getNamespace(name), directories)));
    }

    ProcessGroup startProcess(ProcessSpec spec) throws IOException {
        return ProcessGroup.start(spec);
    }

    String runScript(String script) throws Exception {
        startScript(script).onExit().get();
        return Files.readString(root.resolve("output"));
    }

    void awaitOutput(String expected) {
        await().untilAsserted(() -> assertThat(root.resolve("output")).content().isEqualTo(expected));
    }
}
