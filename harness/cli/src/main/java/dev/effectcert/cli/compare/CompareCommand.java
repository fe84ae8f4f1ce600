package dev.effectcert.cli.compare;

import dev.effectcert.cli.offline.StoredRun;
import dev.effectcert.cli.terminal.TerminalText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "compare", description = "Prints what changed between two runs, by requirement and by experiment.")
public final class CompareCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "BEFORE", description = "The output directory of the earlier run.")
    Path beforeDirectory = Path.of("");

    @Parameters(index = "1", paramLabel = "AFTER", description = "The output directory of the later run.")
    Path afterDirectory = Path.of("");

    @Override
    public Integer call() throws IOException {
        StoredRun before = new StoredRun(beforeDirectory);
        StoredRun after = new StoredRun(afterDirectory);
        String experiments = before.hasCurrentFormat() && after.hasCurrentFormat()
                ? RunComparison.compareExperiments(
                        before.getCells().experiments(), after.getCells().experiments())
                : "\nExperiments are not compared, because the evidence of an earlier release is not judged again.\n";
        System.out.print(TerminalText.escapeControls(
                RunComparison.compareVerdicts(before.getVerdict(), after.getVerdict()) + experiments));
        return Math.max(
                before.getEvidence().reportDefects(), after.getEvidence().reportDefects());
    }
}
