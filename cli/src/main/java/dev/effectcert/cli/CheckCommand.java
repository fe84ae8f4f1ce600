package dev.effectcert.cli;

import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.experiment.check.ContractCheck;
import dev.effectcert.experiment.check.PartResult;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.supervisor.engine.RunDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "check",
        description = "Tries each part of the engine contract on two hosts, and says what to fix.",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {
            "0:every part is ok",
            "1:a part failed",
            "3:an internal error",
            "64:usage error or invalid manifest"
        })
final class CheckCommand implements Callable<Integer> {
    private static final int STATE_WIDTH = 9;

    @Parameters(paramLabel = "ENGINE", description = "The path of an engine.yaml, reference, or reference:VARIANT.")
    String engine = "";

    @Override
    public Integer call() throws IOException {
        Path manifestFile = EngineLocator.locateManifest(engine);
        Path root = Files.createTempDirectory("effectcert-check-");
        RunDirectory directory = new RunDirectory(root);
        boolean hasFailed = false;
        try {
            hasFailed = !ContractCheck.checkEngine(manifestFile, directory, CheckCommand::printResult);
        } finally {
            if (!hasFailed) {
                directory.close();
            }
        }
        System.out.println(
                hasFailed
                        ? "\nThe engine breaks the contract. Its output, logs and data are in " + root
                        : "\nEvery part is ok. Next: "
                                + RunCommands.formatCommand("run", "--profile", "quick", "--engine", engine));
        return hasFailed ? ExitCodes.FAIL : ExitCodes.PASS;
    }

    private static void printResult(PartResult result) {
        String message = TerminalText.escapeControls(result.message());
        System.out.println(
                switch (result.state()) {
                    case OK -> "ok       " + result.part();
                    case SKIPPED -> "skipped  " + result.part() + " (" + message + ")";
                    case FAILED ->
                        "FAILED   " + result.part() + "\n"
                                + message.indent(STATE_WIDTH).stripTrailing();
                });
    }
}
