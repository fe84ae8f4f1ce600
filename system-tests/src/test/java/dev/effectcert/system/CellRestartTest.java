package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Replays a crash on the Python example, whose host does not become ready again in some cells. */
@Tag("long")
class CellRestartTest {
    private static final Path EXAMPLE = Path.of("../engines/python-example");
    private static final Experiment CRASH = new Experiment(
            WorkflowShape.TWO_STEPS,
            Precondition.NONE,
            List.of(new Injection(Point.atStep(Point.Kind.GATE, 0), ActionKind.CRASH_HOST, Release.AT_ONCE)));

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @Test
    void shouldPassOnAFreshCellAfterOneMissedStartTimeout() throws Exception {
        Verdict verdict = replayCrash("cell-0-", "sleep 1000");

        assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
        assertThat(verdict.coverage().tasks().processFailures())
                .singleElement()
                .satisfies(failure -> assertThat(failure.message()).contains("startTimeout"));
    }

    @Test
    void shouldBlockIfTheRestartFailsOnTheFreshCellToo() throws Exception {
        Verdict verdict = replayCrash("cell-", "exit 9");

        assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.BLOCKED);
    }

    /** A restarted host whose name begins with {@code namePrefix} runs {@code command} first. */
    private Verdict replayCrash(String namePrefix, String command) throws Exception {
        Path build = Files.createDirectory(directory.resolve("build"));
        Files.copy(EXAMPLE.resolve("engine.py"), build.resolve("engine.py"));
        String script = "case $EFFECTCERT_INCARNATION:$EFFECTCERT_DATA_DIRECTORY in 1:*) ;; */%s*) %s;; esac"
                .formatted(namePrefix, command);
        Path manifest = Files.writeString(
                build.resolve("engine.yaml"),
                Files.readString(EXAMPLE.resolve("engine.yaml"))
                        .replace(
                                "[python3, engine.py, host]",
                                "[sh, -c, '" + script + "; exec python3 engine.py host']\n  startTimeout: 20s"));
        return ReplayProcess.replayExperiment(directory, manifest, CRASH);
    }
}
