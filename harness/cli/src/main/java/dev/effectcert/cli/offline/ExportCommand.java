package dev.effectcert.cli.offline;

import dev.effectcert.report.EvidenceExport;
import dev.effectcert.report.RunOutput;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Writes a run's evidence to standard output as JSON Lines.")
public final class ExportCommand implements Callable<Integer> {
    private static final int BUFFER_BYTES = 1 << 16;

    @Parameters(paramLabel = "DIR", description = "The output directory of a run.")
    Path outputDirectory = Path.of("");

    @Override
    public Integer call() throws IOException {
        DefectCollector evidence = new DefectCollector(RunOutput.openEvidence(outputDirectory));
        // System.out would hide a write error, such as a full disk.
        OutputStream stdout = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), BUFFER_BYTES);
        EvidenceExport.writeJsonLines(evidence, stdout);
        stdout.flush();
        return evidence.reportDefects();
    }
}
