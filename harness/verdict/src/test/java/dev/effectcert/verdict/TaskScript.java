package dev.effectcert.verdict;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.WorkIds;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.judge.Judge;
import dev.effectcert.verdict.task.JudgedTask;
import dev.effectcert.verdict.timeline.CellTraits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Scripts a run of tasks, numbered from 0. It passes with a main task, and a cell on which {@link #SINGLE} has landed. */
final class TaskScript implements EvidenceSource {
    static final Experiment SINGLE = CellScript.createExperiment(ActionKind.SUBMIT_AGAIN);

    private final History template;
    private final List<History> tasks = new ArrayList<>();
    private final Map<Integer, Predicate<EvidenceRecord>> storedRecordsByLostTask = new HashMap<>();
    private final Map<Integer, EvidenceSource> replacementsByTask = new HashMap<>();

    TaskScript(Guarantee guarantee) {
        template = CellScript.createHistory(guarantee);
    }

    static CellScript startSingle(CellScript cell) {
        return cell.startExperiment(SINGLE).submitAgain(0).sendEffect(History.A, "first");
    }

    History addMain() {
        tasks.add(template.createTask(tasks.size(), /* hasMainDeployment= */ true));
        return tasks.getLast();
    }

    CellScript addCell() {
        tasks.add(template.createTask(tasks.size(), /* hasMainDeployment= */ false));
        return new CellScript(tasks.getLast(), 0).requireExperiments(SINGLE);
    }

    TaskScript addPassingCell() {
        startSingle(addCell()).endExperiment();
        return this;
    }

    History getTask(int number) {
        return tasks.get(number);
    }

    void loseTask(int number, long timeMs) {
        loseTask(number, record -> History.getTimeMs(record) <= timeMs);
    }

    void loseTask(int number, Predicate<EvidenceRecord> isStored) {
        storedRecordsByLostTask.put(number, isStored);
    }

    void replaceEvidence(int number, EvidenceSource evidence) {
        replacementsByTask.put(number, evidence);
    }

    JudgedTask judgeTask(int number) {
        return Judge.judgeTask(listTasks().get(number), CellTraits.NONE);
    }

    ItemResult evaluateSingle(int task) {
        return judgeTask(task).evaluateItem(WorkIds.forExperiment(SINGLE));
    }

    Verdict judgeRun() {
        return Judge.judgeEvidence(this);
    }

    @Override
    public List<EvidenceSource> listTasks() {
        return IntStream.range(0, tasks.size())
                .mapToObj(number -> {
                    EvidenceSource evidence = Objects.requireNonNullElseGet(
                            replacementsByTask.get(number), tasks.get(number)::toEvidence);
                    Predicate<EvidenceRecord> isStored = storedRecordsByLostTask.get(number);
                    return isStored == null ? evidence : new FencedEvidence(evidence, isStored);
                })
                .toList();
    }

    @Override
    public RunDescription getRun() {
        return template.run;
    }

    @Override
    public Plan getPlan() {
        return template.plan;
    }

    @Override
    public String getDigest() {
        return "evidence-digest";
    }

    @Override
    public Optional<String> readStream(StreamId stream, Consumer<EvidenceRecord> consumer) {
        throw new IllegalStateException("only the tasks have streams");
    }
}
