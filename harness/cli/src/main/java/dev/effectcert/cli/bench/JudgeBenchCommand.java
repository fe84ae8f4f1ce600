package dev.effectcert.cli.bench;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.effectcert.bench.BenchmarkException;
import dev.effectcert.bench.judge.SyntheticRun;
import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.common.Installation;
import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

@Command(
        name = "judge",
        description = "Times the judge, the report, explain and verify on generated evidence with planted duplicates.",
        subcommands = JudgeMeasurement.class)
final class JudgeBenchCommand implements Callable<Integer> {
    private static final String JVM_OPTIONS = "-Xmx2g";

    /** {@code effectsPerSecond} is the rate of a cold judge. {@code explainMs} and {@code verifyMs} include the launcher and JVM start-up. */
    record Result(
            long effectsPerSecond,
            @JsonUnwrapped JudgeMeasurement.Durations durations,
            long explainMs,
            long verifyMs,
            long effects,
            int duplicates,
            int retries,
            long evidenceBytes,
            long reportBytes,
            long seed) {}

    private record CommandResult(String output, long durationMs) {}

    @ParentCommand
    BenchCommand parent = new BenchCommand();

    @Option(names = "--steps", paramLabel = "N", description = "The number of steps. Default: 2000000.")
    int stepCount = 2_000_000;

    @Option(names = "--duplicates", paramLabel = "N", description = "Steps that run twice. Default: 100.")
    int duplicateCount = 100;

    @Option(names = "--retries", paramLabel = "N", description = "Deliveries that are sent twice. Default: 2000.")
    int retryCount = 2000;

    @Option(names = "--effectively-once", description = "Declare effectively-once, so that each repeat is classified.")
    boolean isEffectivelyOnce;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Selects the plan and the planted steps. Default: random.")
    long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Mixin
    WorkDirectoryOption workDirectory = new WorkDirectoryOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
        FieldChecks checks = new FieldChecks("bench judge");
        checks.requireRange("--steps", stepCount, 200_000, 20_000_000);
        checks.requireRange("--duplicates", duplicateCount, 1, stepCount);
        checks.requireRange("--retries", retryCount, 0, stepCount);
        Guarantee guarantee = isEffectivelyOnce ? Guarantee.EFFECTIVELY_ONCE : Guarantee.EXACTLY_ONCE;
        SyntheticRun run = SyntheticRun.create(seed, guarantee, stepCount, duplicateCount, retryCount);
        parent.printResult(workDirectory.runTask(directory -> measureCommands(run, directory)));
        return ExitCodes.PASS;
    }

    private Result measureCommands(SyntheticRun run, Path directory) throws IOException, InterruptedException {
        Path evidenceDirectory = directory.resolve(RunExecution.EVIDENCE_DIRECTORY);
        run.writeEvidence(evidenceDirectory);
        JudgeMeasurement.Result judged = Json.MAPPER.readValue(
                runCommand("bench", "judge", JudgeMeasurement.NAME, directory.toString())
                        .output(),
                JudgeMeasurement.Result.class);
        Verdict verdict = Verdict.decodeJson(Files.readAllBytes(directory.resolve("verdict.json")));
        run.checkVerdict(verdict, BitSet.valueOf(judged.repeatedSteps()));

        int step = run.duplicatedSteps().length() - 1;
        CommandResult explained = runCommand("explain", directory.toString(), String.valueOf(step));
        if (!explained.output().contains("effect 2")) {
            throw new BenchmarkException(
                    "explain does not show the duplicate of step " + step + ":\n" + explained.output());
        }
        long effectCount = verdict.counts().effects();
        return new Result(
                effectCount * 1000 / judged.durations().coldJudgeMs(),
                judged.durations(),
                explained.durationMs(),
                runCommand("verify", directory.toString(), "--allow-unauthenticated")
                        .durationMs(),
                effectCount,
                duplicateCount,
                retryCount,
                PathUtils.sizeOfDirectory(evidenceDirectory),
                Files.size(directory.resolve("report.html")),
                seed);
    }

    /** Runs effectcert through its launcher, as a user does, and requires exit code 0. */
    private static CommandResult runCommand(String... arguments) throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        ProcessBuilder builder = new ProcessBuilder(Installation.getLauncher().toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.command().addAll(List.of(arguments));
        builder.environment().put("EFFECTCERT_JAVA_OPTIONS", JVM_OPTIONS);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        int exitCode = process.waitFor();
        if (exitCode != 0) {
            throw new BenchmarkException(
                    "effectcert %s exited with code %d: %s".formatted(String.join(" ", arguments), exitCode, output));
        }
        return new CommandResult(output, JudgeMeasurement.measureElapsedMs(startNs));
    }
}
