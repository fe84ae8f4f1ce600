package dev.effectcert.system;

import java.nio.file.Files;
import java.nio.file.Path;

/** One passing quick run of the reference engine, which the tests that only read its output share. */
record ReferenceRun(Path outputDirectory, String stdout) {
    static final String OPTIONS = "--engine reference --profile quick --seed 1";

    private static ReferenceRun sharedRun;

    static synchronized ReferenceRun getSharedRun() throws Exception {
        if (sharedRun == null) {
            Path directory = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "reference-run");
            String stdout = CommandProcess.runCommand(directory, "run --output out " + OPTIONS, 0)
                    .readStdout();
            sharedRun = new ReferenceRun(directory.resolve("out"), stdout);
        }
        return sharedRun;
    }
}
