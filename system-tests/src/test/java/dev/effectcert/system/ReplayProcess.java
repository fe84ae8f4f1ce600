package dev.effectcert.system;

import dev.effectcert.cli.replay.ExperimentReplay;
import dev.effectcert.cli.terminal.ProgressPrinter;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.Json;
import dev.effectcert.report.SigningKey;
import dev.effectcert.verdict.Verdict;
import java.nio.file.Path;
import java.util.List;

/** Replays one experiment on any engine, in a JVM of its own. The command {@code replay} would need an earlier run. */
final class ReplayProcess {
    static final String OUTPUT_DIRECTORY = "out";

    private ReplayProcess() {}

    static Verdict replayExperiment(Path directory, Path manifest, Experiment experiment) throws Exception {
        try (CommandProcess replay = startReplay(directory, manifest, experiment)) {
            replay.assertExitCode(0);
        }
        return CommandProcess.readVerdict(directory.resolve(OUTPUT_DIRECTORY));
    }

    /** The process prints its stages, and exits with 0 for any verdict. */
    static CommandProcess startReplay(Path directory, Path manifest, Experiment experiment) throws Exception {
        Path home = CommandProcess.LAUNCHER.getParent();
        String distribution;
        try (CommandProcess build = new CommandProcess(directory, List.of(home + "/scripts/build"))) {
            build.assertExitCode(0);
            distribution = build.readStdout().strip();
        }
        List<String> command = List.of(
                System.getProperty("java.home") + "/bin/java",
                "@" + distribution + "/jvm.options",
                "-XX:AOTCache=" + distribution + "/classes.aot",
                "-Deffectcert.home=" + home,
                "-Deffectcert.distribution=" + distribution,
                "--class-path",
                distribution + "/lib/effectcert-cli.jar:"
                        + Path.of(ReplayProcess.class
                                .getProtectionDomain()
                                .getCodeSource()
                                .getLocation()
                                .toURI()),
                ReplayProcess.class.getName(),
                manifest.toString(),
                Json.MAPPER.writeValueAsString(experiment));
        return new CommandProcess(directory, command);
    }

    public static void main(String[] arguments) throws Exception {
        new ExperimentReplay(arguments[0], null, Profiles.load(Profiles.QUICK), 1)
                .createRun(
                        Json.MAPPER.readValue(arguments[1], Experiment.class),
                        Path.of(OUTPUT_DIRECTORY).toAbsolutePath())
                .executeRun(SigningKey.generate(), new ProgressPrinter(0, 0, System.err, false));
    }
}
