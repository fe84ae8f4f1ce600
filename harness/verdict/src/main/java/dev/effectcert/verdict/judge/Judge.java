package dev.effectcert.verdict.judge;

import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.verdict.FindingListener;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepReader;
import dev.effectcert.verdict.task.JudgedRun;
import dev.effectcert.verdict.task.JudgedTask;
import dev.effectcert.verdict.task.TaskMerger;
import dev.effectcert.verdict.timeline.CellTraits;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Judges evidence. The result depends on nothing else: no clock, stream order or thread timing.
 *
 * <p>Each task is judged by itself, and {@link TaskMerger} combines them. A parallel first pass ({@link RunHistory}) sets aside the steps that have one attempt with ids of its own. A second
 * pass ({@link StepReader}) loads every other step in full and hands it to each requirement's checker. Canaries
 * and control races take the same path, ahead of the engine's steps. The calling thread owns all state here. Repeats
 * are classified in parallel, so no query of {@link RunHistory} may change it.
 */
public final class Judge {
    private Judge() {}

    /** Returns the verdict, with a {@code totalMs} of 0. Missing or damaged streams give a verdict too. */
    public static Verdict judgeEvidence(EvidenceSource source) {
        return judgeEvidence(source, (_, _) -> {});
    }

    /** Also passes {@code listener} every finding, of which the verdict keeps only a few, and those of main tasks that were replaced. */
    public static Verdict judgeEvidence(EvidenceSource source, FindingListener listener) {
        return judgeEvidence(source, listener, StepReader.BATCH_RECORD_LIMIT);
    }

    public static Verdict judgeEvidence(EvidenceSource source, FindingListener listener, int batchRecordLimit) {
        return combineTasks(source, _ -> Optional.empty(), listener, batchRecordLimit)
                .verdict();
    }

    /** Judges one of a run's {@link EvidenceSource#listTasks tasks}. A main task uses {@code cellTraits}, as far as they are known. */
    public static JudgedTask judgeTask(EvidenceSource task, CellTraits cellTraits) {
        return new JudgedTask(task, cellTraits, (_, _) -> {}, StepReader.BATCH_RECORD_LIMIT);
    }

    /**
     * Returns the same verdict as {@link #judgeEvidence}, and reuses the results of {@link #judgeTask} that {@code earlierJudgments}
     * has. A main task is judged again if the cells have since shown more.
     */
    public static JudgedRun combineTasks(
            EvidenceSource source, Function<EvidenceSource, Optional<JudgedTask>> earlierJudgments) {
        return combineTasks(source, earlierJudgments, (_, _) -> {}, StepReader.BATCH_RECORD_LIMIT);
    }

    private static JudgedRun combineTasks(
            EvidenceSource source,
            Function<EvidenceSource, Optional<JudgedTask>> earlierJudgments,
            FindingListener listener,
            int batchRecordLimit) {
        List<? extends EvidenceSource> tasks = source.listTasks();
        JudgedTask[] judged = new JudgedTask[tasks.size()];
        IntPredicate isMain = index -> tasks.get(index).getRun().hasMainDeployment();
        IntStream.range(0, judged.length)
                .parallel()
                .filter(isMain.negate())
                .forEach(index -> judged[index] = earlierJudgments
                        .apply(tasks.get(index))
                        .orElseGet(
                                () -> new JudgedTask(tasks.get(index), CellTraits.NONE, listener, batchRecordLimit)));
        CellTraits traits = IntStream.range(0, judged.length)
                .filter(isMain.negate())
                .mapToObj(index -> judged[index].getCellTraits())
                .reduce(CellTraits.NONE, CellTraits::mergeTraits);
        // A main deployment uses every core by itself, and calls the listener.
        IntStream.range(0, judged.length)
                .filter(isMain)
                .forEach(index -> judged[index] = earlierJudgments
                        .apply(tasks.get(index))
                        .filter(earlier -> earlier.getCellTraits().isEquivalent(traits))
                        .orElseGet(() -> new JudgedTask(tasks.get(index), traits, listener, batchRecordLimit)));
        return TaskMerger.mergeTasks(source, List.of(judged), listener);
    }
}
