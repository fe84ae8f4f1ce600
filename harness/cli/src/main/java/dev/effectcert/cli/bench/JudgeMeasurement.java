package dev.effectcert.cli.bench;

import dev.effectcert.bench.BenchmarkException;
import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.protocol.Json;
import dev.effectcert.report.RunOutput;
import dev.effectcert.report.SigningKey;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.judge.Judge;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The part of {@code bench judge} that needs a JVM which generating the evidence has not warmed up. */
@Command(name = JudgeMeasurement.NAME, hidden = true)
final class JudgeMeasurement implements Callable<Integer> {
    static final String NAME = "measure";

    /** {@code warmJudgeMs} is the second judgment, which is what a coordinator does after the seal. */
    record Durations(long coldJudgeMs, long warmJudgeMs, long reportMs) {}

    /** {@code repeatedSteps} is a bit set. */
    record Result(Durations durations, ByteBuffer repeatedSteps) {}

    @Parameters(paramLabel = "DIR")
    Path outputDirectory = Path.of("");

    @Override
    public Integer call() throws IOException {
        BitSet repeatedSteps = new BitSet();
        long startNs = System.nanoTime();
        Verdict verdict = Judge.judgeEvidence(RunOutput.openEvidence(outputDirectory), (requirement, finding) -> {
            if (requirement == Requirement.SINGLE_EFFECT && finding.step() != null) {
                repeatedSteps.set(finding.step());
            }
        });
        long coldJudgeMs = measureElapsedMs(startNs);

        startNs = System.nanoTime();
        if (!Judge.judgeEvidence(RunOutput.openEvidence(outputDirectory)).equals(verdict)) {
            throw new BenchmarkException("two judgments of the evidence in " + outputDirectory + " differ");
        }
        long warmJudgeMs = measureElapsedMs(startNs);

        startNs = System.nanoTime();
        RunOutput.writeFiles(
                outputDirectory,
                verdict.encodeJson(),
                SigningKey.generate(),
                new RunCommands("synthetic", outputDirectory));
        Durations durations = new Durations(coldJudgeMs, warmJudgeMs, measureElapsedMs(startNs));
        System.out.println(
                Json.MAPPER.writeValueAsString(new Result(durations, ByteBuffer.wrap(repeatedSteps.toByteArray()))));
        return ExitCodes.PASS;
    }

    static long measureElapsedMs(long startNs) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
    }
}
