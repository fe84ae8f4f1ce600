package dev.effectcert.cli;

import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.common.Installation;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.manifest.BuiltInService;
import dev.effectcert.report.text.RunCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "init", description = "Writes a working manifest and host, from which to start an engine's adapter.")
final class InitCommand implements Callable<Integer> {

    enum Language {
        NODE,
        PYTHON
    }

    /** {@code files} maps each file's name to its content. */
    private record Template(
            Map<String, String> files, String packageDirectory, String command, String installCommand) {}

    @Parameters(paramLabel = "DIR", description = "The engine's directory. No existing file is overwritten.")
    Path directory = Path.of("");

    @Option(names = "--language", required = true, paramLabel = "LANGUAGE", description = "node or python.")
    Language language = Language.NODE;

    @Option(names = "--store", required = true, paramLabel = "STORE", description = "postgresql or redis.")
    BuiltInService store = BuiltInService.POSTGRESQL;

    @Option(
            names = "--replicated",
            description = "Makes the store three members of Redis, with three of Sentinel. Needs python and redis.")
    boolean isReplicated;

    @Override
    public Integer call() throws IOException {
        FieldChecks checks = new FieldChecks("init");
        checks.require(
                !isReplicated || (language == Language.PYTHON && usesRedis()),
                "--replicated",
                "needs --language python and --store redis");
        Template template = language == Language.NODE ? createNodeTemplate() : createPythonTemplate();
        Map<String, String> files = new TreeMap<>(template.files());
        String storeFile = usesRedis() ? "redis.lua" : "postgresql.sql";
        files.put(storeFile, readSdkFile("stores/" + storeFile));
        if (isReplicated) {
            addReplicatedStore(files);
        }
        Path absoluteDirectory = directory.toAbsolutePath().normalize();
        files.put("engine.yaml", """
            name: %s
            guarantee: effectively-once
            files: [%s]
            timings:
              takeoverTimeout: 2s # the lease, less two renewal intervals
              recoveryDeadline: %s
              ackTimeout: 1s
              redeliveryHorizon: 6s # above the lease, and above twice ackTimeout
            host:
              command: [%s]
            services:
            %s""".formatted(
                        Json.MAPPER.writeValueAsString(Objects.toString(absoluteDirectory.getFileName(), "engine")),
                        String.join(", ", files.keySet()) + ", " + template.packageDirectory(),
                        // Sentinel waits 8 s before it makes a returning primary a replica.
                        isReplicated ? "20s" : "10s",
                        template.command(),
                        formatServices(storeFile).indent(2)));
        checks.require(
                Files.notExists(directory) || Files.isDirectory(directory), directory.toString(), "is not a directory");
        for (String name : files.keySet()) {
            Path file = directory.resolve(name);
            checks.require(
                    !Files.exists(file, LinkOption.NOFOLLOW_LINKS), file.toString(), "exists, so nothing was written");
        }
        Files.createDirectories(directory);
        for (Map.Entry<String, String> file : files.entrySet()) {
            Files.writeString(directory.resolve(file.getKey()), file.getValue(), StandardOpenOption.CREATE_NEW);
        }
        System.out.printf(
                "Wrote %s.%nIn %s, run: %s%nThen: %s%n",
                String.join(", ", files.keySet()),
                absoluteDirectory,
                template.installCommand(),
                RunCommands.formatCommand("check", absoluteDirectory.toString()));
        return ExitCodes.PASS;
    }

    private String formatServices(String storeFile) {
        return isReplicated
                ? """
                - name: store
                  replicas: 3
                  ports: {client: 6379}
                  command: [bash, redis-member.sh, store]
                  readinessCommand: [bash, redis-member.sh, check-store]
                - name: sentinel
                  replicas: 3
                  ports: {client: 26379}
                  command: [bash, redis-member.sh, sentinel]
                """
                : "- {name: store, builtIn: %s, claimLink: true}"
                        .formatted(usesRedis() ? "redis" : "postgresql, arguments: [" + storeFile + "]");
    }

    /** Sentinel advertises no claim link, so the host's two stores differ only in their connections. */
    private static void addReplicatedStore(Map<String, String> files) throws IOException {
        files.put("redis-member.sh", readSdkFile("stores/redis-member.sh"));
        files.put("redis_store.py", readSdkFile("python/template/redis_store.py"));
        files.put("store.py", readSdkFile("python/template/sentinel_store.py"));
        files.computeIfPresent(
                "host.py", (_, text) -> text.replaceAll("get_(claim|service)_port(\\(\"store\"\\))?, ", ""));
    }

    private Template createNodeTemplate() throws IOException {
        return new Template(
                Map.of(
                        "effectcert.js", readSdkFile("node/effectcert.js"),
                        "host.js", readSdkFile("node/template/host.js").replace("redis-store", "store"),
                        "store.js", readSdkFile("node/template/" + store.getName() + "-store.js"),
                        "package.json", """
            {
              "private": true,
              "type": "module",
              "dependencies": { %s }
            }
            """.formatted(usesRedis() ? "\"ioredis\": \"6.2.0\"" : "\"pg\": \"8.23.1\"")),
                "node_modules",
                "node, host.js",
                "npm install");
    }

    private Template createPythonTemplate() throws IOException {
        return new Template(
                Map.of(
                        "effectcert.py", readSdkFile("python/effectcert/__init__.py"),
                        "host.py", readSdkFile("python/template/host.py").replace("redis_store", "store"),
                        "store.py", readSdkFile("python/template/" + store.getName() + "_store.py"),
                        "requirements.txt", usesRedis() ? "redis>=4.3\n" : "psycopg[binary]>=3.1\n"),
                ".venv",
                ".venv/bin/python, host.py",
                "python3 -m venv .venv && .venv/bin/pip install -r requirements.txt");
    }

    private boolean usesRedis() {
        return store == BuiltInService.REDIS;
    }

    private static String readSdkFile(String name) throws IOException {
        return Files.readString(Installation.getLauncher().resolveSibling("sdk").resolve(name));
    }
}
