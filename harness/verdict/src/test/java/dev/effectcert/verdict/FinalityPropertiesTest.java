package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.C;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.LinkEvent.MessageHoldStarted;
import dev.effectcert.plan.Fault;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.provisional.ProvisionalJudge;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Task 0 has a random history, and ends in each way at several times. The later tasks repeat all the work, and pass. The oracle
 * knows only whether the script has a loss.
 */
class FinalityPropertiesTest {
    private static final int SEED_COUNT = Integer.getInteger("finality.count", 24);
    private static final int END_COUNT = 5;
    private static final int SCRIPT_LENGTH_MS = 16_000;

    /** The first repeat is at {@code repeatMs}. */
    private record Script(TaskScript run, long repeatMs, boolean hasLoss, boolean isCorrect) {}

    static LongStream streamSeeds() {
        return LongStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void shouldKeepEveryFailureAndPassNoUnexplainedRepeat(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Script script = seed % 2 == 0 ? scriptMainTask(random) : scriptCell(random);
        TaskScript run = script.run();
        run.addMain();
        run.addPassingCell();
        EvidenceSource task = run.getTask(0).toEvidence();
        List<EvidenceRecord> records = run.getTask(0).listRecords();
        Outcome sealedOutcome = run.judgeRun().outcome();
        ProvisionalJudge provisional = new ProvisionalJudge();
        boolean hasFailed = false;

        for (long endMs : listEndTimesMs(random, script)) {
            List<EvidenceRecord> prefix = records.stream()
                    .filter(record -> History.getTimeMs(record) <= endMs)
                    .toList();
            prefix.forEach(provisional::addRecord);
            hasFailed |= provisional
                    .findViolation(TaskEnding.DAMAGE.endTask(task, prefix))
                    .isPresent();
            Map<TaskEnding, Outcome> outcomes = new EnumMap<>(TaskEnding.class);
            for (TaskEnding ending : TaskEnding.values()) {
                run.replaceEvidence(0, ending.endTask(task, prefix));
                outcomes.put(ending, run.judgeRun().outcome());
            }
            hasFailed |= outcomes.containsValue(Outcome.FAIL);

            String description = "%s at %s ms".formatted(outcomes, endMs);
            if (hasFailed) {
                assertThat(outcomes.values()).as(description).containsOnly(Outcome.FAIL);
            }
            if (!script.hasLoss() && script.repeatMs() <= endMs) {
                assertThat(outcomes.values()).as(description).doesNotContain(Outcome.PASS);
            }
            if (script.isCorrect()) {
                assertThat(outcomes).as(description).containsEntry(TaskEnding.LOSS, Outcome.PASS);
            }
        }
        assertThat(hasFailed).as("fails after the whole script").isEqualTo(sealedOutcome == Outcome.FAIL);
    }

    private static long[] listEndTimesMs(SplittableRandom random, Script script) {
        return LongStream.concat(
                        LongStream.of(script.repeatMs(), 2 * SCRIPT_LENGTH_MS),
                        random.longs(END_COUNT - 2, script.repeatMs(), SCRIPT_LENGTH_MS))
                .sorted()
                .toArray();
    }

    private static Script scriptMainTask(SplittableRandom random) {
        TaskScript run = new TaskScript(Guarantee.EFFECTIVELY_ONCE);
        long repeatMs = random.nextLong(2500, 6000);
        StepScript step = run.addMain().scriptLoadStep().sendEffect(A, "first", 100);
        step.sendEffect(B, "second", repeatMs);
        boolean hasLoss = random.nextInt(3) == 0;
        if (hasLoss) {
            step.injectFault(
                    random.nextBoolean() ? Fault.Kind.CRASH : Fault.Kind.PAUSE,
                    A,
                    110,
                    repeatMs + random.nextLong(5000));
        } else if (random.nextBoolean()) {
            step.completeWorkflow(200);
        }
        if (random.nextBoolean()) {
            long startMs = random.nextLong(200, SCRIPT_LENGTH_MS);
            step.stallHost(random.nextBoolean() ? A : B, startMs, startMs + random.nextLong(600, 6000));
        }
        boolean repeatsAgain = random.nextBoolean();
        if (repeatsAgain) {
            step.sendEffect(C, "third", random.nextLong(repeatMs + 10, SCRIPT_LENGTH_MS));
        }
        return new Script(run, repeatMs, hasLoss, hasLoss && !repeatsAgain);
    }

    private static Script scriptCell(SplittableRandom random) {
        TaskScript run = new TaskScript(Guarantee.EFFECTIVELY_ONCE);
        CellScript cell = TaskScript.startSingle(run.addCell());
        long repeatMs = random.nextLong(2500, 6000);
        long releaseMs = repeatMs + random.nextLong(100, 3000);
        boolean hasLoss = random.nextInt(3) == 0;
        if (hasLoss) {
            cell.advanceTo(190).addEvents(new MessageHoldStarted(A, "renew", true, false));
        }
        cell.advanceTo(repeatMs - 10).sendEffect(B, "second").advanceTo(releaseMs - 10);
        if (hasLoss) {
            cell.addEvents(new MessageHeld(A, "renew", true, false, 0, false, MILLISECONDS.toNanos(releaseMs - 200)));
        } else if (random.nextBoolean()) {
            cell.addEvents(new HostStalled(A, MILLISECONDS.toNanos(random.nextLong(600, releaseMs))));
        }
        cell.endExperiment();
        boolean repeatsAgain = random.nextBoolean();
        if (repeatsAgain) {
            cell.advanceTo(random.nextLong(releaseMs + 100, SCRIPT_LENGTH_MS)).sendEffect(A, "third");
        }
        return new Script(run, repeatMs, hasLoss, hasLoss && !repeatsAgain);
    }
}
