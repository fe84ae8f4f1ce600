package dev.effectcert.cli.admin;

import picocli.CommandLine.Command;

@Command(
        name = "lab",
        description = "Sets up and administers a lab.",
        subcommands = {UpCommand.class, CredentialsCommand.class, PurgeCommand.class, RecoverCommand.class})
public final class LabCommand {}
