package dev.effectcert.cli.admin;

import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.lab.config.LabFile;
import dev.effectcert.lab.credentials.CredentialGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "credentials",
        description = "Generates the certificates, keys and tokens that a lab lacks, and keeps those that exist.")
final class CredentialsCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The lab config file.")
    Path configFile = Path.of("");

    @Override
    public Integer call() throws IOException {
        LabFile lab = LabFile.loadFile(configFile);
        CredentialGenerator.generateCredentials(lab);
        System.out.println(
                "The credentials are in " + lab.getCredentialsDirectory() + ". Give each team its file from clients/.");
        return ExitCodes.PASS;
    }
}
