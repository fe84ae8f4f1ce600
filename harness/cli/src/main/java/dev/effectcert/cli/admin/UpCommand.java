package dev.effectcert.cli.admin;

import dev.effectcert.cli.client.ClientCommand;
import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.common.OutputDirectories;
import dev.effectcert.cli.daemon.NodeProcesses;
import dev.effectcert.evidence.stream.FileSync;
import dev.effectcert.lab.api.ClientConfig;
import dev.effectcert.lab.archive.BuildDigest;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.config.LabFile;
import dev.effectcert.lab.credentials.CredentialFiles;
import dev.effectcert.lab.credentials.CredentialGenerator;
import dev.effectcert.protocol.config.FieldChecks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        description = "Runs a whole lab on this machine until it is stopped, and restarts a node that exits.")
final class UpCommand implements Callable<Integer> {
    private static final int FIRST_INTERNAL_PORT_OFFSET = 10;

    @Option(
            names = "--directory",
            paramLabel = "DIR",
            description = "Holds lab.yaml, the credentials, the data and the logs. Default: runs/lab.")
    Path directory = OutputDirectories.DEFAULT_PARENT.resolve("lab");

    @Option(
            names = "--port",
            paramLabel = "N",
            description = "The API port in a new lab.yaml; the nodes get N+10 to N+14. Default: 7400.")
    int port = 7400;

    @Override
    public Integer call() throws IOException, InterruptedException {
        new FieldChecks("lab up").requireRange("--port", port, 1, 65_000);
        Path configFile = FileSync.createDirectories(directory).toAbsolutePath().resolve("lab.yaml");
        // As an output directory, the lab with its secrets is left out of a build that is submitted from above it.
        try (FileChannel marker = FileChannel.open(
                directory.resolve(BuildDigest.OUTPUT_MARKER_FILE),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE)) {
            new FieldChecks("lab up")
                    .require(marker.tryLock() != null, "--directory", "a lab is already running in " + directory);
            if (Files.notExists(configFile)) {
                FileSync.syncPath(Files.writeString(configFile, formatConfig()));
            }
            runLab(LabFile.loadFile(configFile));
        }
        return ExitCodes.PASS;
    }

    private void runLab(LabFile lab) throws IOException, InterruptedException {
        CredentialGenerator.generateCredentials(lab);
        Path clientFile = new CredentialFiles(lab).getClientFile(LabConfig.ADMIN);
        try (NodeProcesses nodes =
                        NodeProcesses.createDaemons(lab, Files.createDirectories(directory.resolve("logs")));
                LabClient client = new LabClient(ClientConfig.loadFile(clientFile), NodeProcesses.START_TIMEOUT)) {
            nodes.startNodes();
            nodes.awaitListening();
            client.getLab();
            System.out.println("The lab is up at " + lab.config().listApiUrls().getFirst() + ". To use it:");
            System.out.println("export " + ClientCommand.CONFIG_VARIABLE + "='" + clientFile + "'");
            nodes.superviseNodes();
        }
    }

    private String formatConfig() {
        int base = port + FIRST_INTERNAL_PORT_OFFSET;
        return """
                teams: []
                shards:
                  - witnesses:
                      - {name: witness-0, address: "127.0.0.1:%s", dataDirectory: data/witness-0}
                      - {name: witness-1, address: "127.0.0.1:%s", dataDirectory: data/witness-1}
                      - {name: witness-2, address: "127.0.0.1:%s", dataDirectory: data/witness-2}
                agents:
                  - {name: agent-0, address: "127.0.0.1:%s", dataDirectory: data/agent-0}
                coordinators:
                  - {name: coordinator-0, address: "127.0.0.1:%s", apiAddress: "127.0.0.1:%s", dataDirectory: data/coordinator-0}
                """.formatted(base, base + 1, base + 2, base + 3, base + 4, port);
    }
}
