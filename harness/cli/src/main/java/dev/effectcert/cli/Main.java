package dev.effectcert.cli;

import dev.effectcert.bench.BenchmarkException;
import dev.effectcert.cli.admin.LabCommand;
import dev.effectcert.cli.bench.BenchCommand;
import dev.effectcert.cli.client.CancelCommand;
import dev.effectcert.cli.client.FetchCommand;
import dev.effectcert.cli.client.StatusCommand;
import dev.effectcert.cli.client.SubmitCommand;
import dev.effectcert.cli.common.EnvironmentException;
import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.common.Installation;
import dev.effectcert.cli.common.ShutdownSignal;
import dev.effectcert.cli.compare.CompareCommand;
import dev.effectcert.cli.daemon.DaemonCommand;
import dev.effectcert.cli.local.RunCommand;
import dev.effectcert.cli.offline.EvidenceWarmup;
import dev.effectcert.cli.offline.ExplainCommand;
import dev.effectcert.cli.offline.ExportCommand;
import dev.effectcert.cli.offline.VerifyCommand;
import dev.effectcert.cli.replay.ReplayCommand;
import dev.effectcert.cli.selftest.SelftestCommand;
import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.protocol.InvalidInputException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The root command, which maps every failure to its exit code. */
@Command(
        name = "effectcert",
        description = "Tests whether a workflow engine's hosts ever run a step's side effect twice.",
        subcommands = HelpCommand.class,
        scope = ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        sortOptions = false,
        usageHelpWidth = 100,
        versionProvider = Main.VersionProvider.class,
        exitCodeOnInvalidInput = ExitCodes.USAGE,
        exitCodeOnExecutionException = ExitCodes.RUNNER_BLOCKED)
public final class Main {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            RunCommand.class,
            InitCommand.class,
            CheckCommand.class,
            PlanCommand.class,
            VerifyCommand.class,
            ExplainCommand.class,
            ExportCommand.class,
            ReplayCommand.class,
            CompareCommand.class,
            SelftestCommand.class,
            BenchCommand.class,
            SubmitCommand.class,
            StatusCommand.class,
            CancelCommand.class,
            FetchCommand.class,
            LabCommand.class,
            DaemonCommand.Witness.class,
            DaemonCommand.Agent.class,
            DaemonCommand.Coordinator.class);

    private Main() {}

    public static void main(String[] arguments) {
        int exitCode = ExitCodes.RUNNER_BLOCKED;
        try (ShutdownSignal _ = ShutdownSignal.installHook()) {
            EvidenceWarmup.startForCommand(arguments);
            exitCode = executeCommand(createCommandLine(arguments), arguments);
        } catch (RuntimeException | Error e) {
            e.printStackTrace(System.err);
        } finally {
            System.exit(exitCode);
        }
    }

    static int executeCommand(CommandLine commandLine, String... arguments) {
        try {
            int exitCode = commandLine.execute(arguments);
            // A PrintStream hides a write error, such as a full disk.
            return exitCode == ExitCodes.PASS && System.out.checkError()
                    ? reportFailure(new EnvironmentException("cannot write to standard output"), commandLine.getErr())
                    : exitCode;
        } catch (Error e) {
            return reportFailure(e, commandLine.getErr());
        }
    }

    /** If {@code arguments} begin with a subcommand, registers only that one: picocli inspects each by reflection. */
    static CommandLine createCommandLine(String... arguments) {
        List<Class<?>> selected = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        CommandLine commandLine = new CommandLine(new Main());
        (selected.isEmpty() ? SUBCOMMANDS : selected).forEach(commandLine::addSubcommand);
        return commandLine
                .setExpandAtFiles(false)
                .setParameterExceptionHandler((exception, _) -> reportUsageError(exception))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((exception, command, _) -> reportFailure(exception, command.getErr()));
    }

    private static int reportUsageError(ParameterException exception) {
        CommandLine command = exception.getCommandLine();
        PrintWriter stderr = command.getErr();
        stderr.println("effectcert: " + exception.getMessage());
        UnmatchedArgumentException.printSuggestions(exception, stderr);
        command.usage(stderr);
        return ExitCodes.USAGE;
    }

    private static int reportFailure(Throwable failure, PrintWriter stderr) {
        switch (failure) {
            case Throwable _ when ShutdownSignal.isReceived() -> stderr.println("effectcert: stopped by a signal");
            case InvalidInputException _, EnvironmentException _, BenchmarkException _ ->
                stderr.println(TerminalText.escapeControls("effectcert: " + failure.getMessage()));
            case IOException _ -> stderr.println("effectcert: I/O error: " + failure);
            case UncheckedIOException _ -> stderr.println("effectcert: I/O error: " + failure.getCause());
            default -> {
                stderr.print("effectcert: internal error: ");
                failure.printStackTrace(stderr);
            }
        }
        stderr.flush();
        return failure instanceof InvalidInputException ? ExitCodes.USAGE : ExitCodes.RUNNER_BLOCKED;
    }

    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"effectcert " + Installation.getVersion()};
        }
    }
}
