package dev.effectcert.cli.client;

import dev.effectcert.cli.common.EnvironmentException;
import dev.effectcert.lab.api.ClientConfig;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.transport.HttpStatusException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that calls the lab API. */
public abstract class ClientCommand implements Callable<Integer> {
    public static final String CONFIG_VARIABLE = "EFFECTCERT_LAB";

    @Option(
            names = "--lab",
            paramLabel = "FILE",
            defaultValue = "${env:" + CONFIG_VARIABLE + "}",
            description = "The team's client file, with the lab's URLs and the token. Default: the variable "
                    + CONFIG_VARIABLE + ".")
    @Nullable
    Path clientFile;

    @Option(
            names = "--retry-seconds",
            paramLabel = "N",
            description = "How long a request is repeated while the lab is unavailable. Default: 120.")
    int retrySeconds = 120;

    /** Returns the exit code. */
    protected abstract int callLab(LabClient client) throws IOException, InterruptedException;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (clientFile == null) {
            throw new InvalidInputException("--lab: is required unless " + CONFIG_VARIABLE + " is set");
        }
        try (LabClient client = new LabClient(ClientConfig.loadFile(clientFile), Duration.ofSeconds(retrySeconds))) {
            return callLab(client);
        } catch (HttpStatusException e) {
            String message = "the lab answered " + e.getStatus() + ": " + e.getMessage();
            throw e.getStatus() < 500 && e.getStatus() != 429
                    ? new InvalidInputException(message, e)
                    : new EnvironmentException(message);
        }
    }
}
