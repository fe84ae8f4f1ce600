package dev.effectcert.coordinator;

import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.coordinator.task.WorkResult;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.plan.Plan;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.checker.JudgedCells;
import dev.effectcert.verdict.experiment.ExperimentJudge;
import dev.effectcert.verdict.judge.Judge;
import dev.effectcert.verdict.task.JudgedRun;
import dev.effectcert.verdict.task.JudgedTask;
import dev.effectcert.verdict.timeline.CellTraits;
import dev.effectcert.witness.WitnessClient;
import dev.effectcert.witness.reader.ShardUnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.apache.commons.io.function.IOBiFunction;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exports and judges the tasks of one run as they end, so that its verdict only has to combine them. Thread-safe. */
public final class RunJudge implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RunJudge.class);
    private static final Duration PREFETCH_INTERVAL = Duration.ofSeconds(1);
    // A prefetch competes with the engine, so it is followed by a pause of this many times its duration.
    private static final int PAUSE_FACTOR = 3;
    // About 50 times what the largest profile needs.
    private static final Duration JUDGMENT_TIMEOUT = Duration.ofMinutes(30);

    private static final int MAX_CONCURRENT_EXPORTS = 16;

    private final WitnessClient witness;
    private final RunFiles files;
    private final BundleWriter writer;
    private final Duration outageTimeout;
    private final Map<Integer, TaskExporter> exporters = new ConcurrentHashMap<>();
    private final Map<String, JudgedTask> judgmentsByTaskRunId = new ConcurrentHashMap<>();
    private final AtomicReference<@Nullable JudgedCells> judgedCells = new AtomicReference<>();
    private final AtomicBoolean hasViolation = new AtomicBoolean();
    private final ExecutorService prefetcher = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("evidence-prefetch").daemon().factory());
    private Future<?> lastPrefetch = CompletableFuture.completedFuture(null);
    private volatile long nextPrefetchNs = System.nanoTime();
    private volatile boolean hasProvisionalJudge = true;
    private volatile boolean hasEngineFailed;
    private volatile @Nullable Finding savedViolation;

    public RunJudge(WitnessClient witness, RunDescription run, Plan plan, RunFiles files, Duration outageTimeout) {
        this.files = files;
        this.witness = witness;
        this.outageTimeout = outageTimeout;
        writer = new BundleWriter(
                files.outputDirectory().resolve(RunExecution.EVIDENCE_DIRECTORY), run, plan.encodeSchedule());
    }

    /** Continues from the streams that an earlier execution saved with its violation, if it did. Call it first. */
    public void restoreViolation() throws IOException {
        TaskViolation restored = files.restoreViolation().orElse(null);
        if (restored != null) {
            hasViolation.set(true);
            disableProvisionalJudge();
            getExporter(restored.task(), restored.memberCount()).adoptFiles();
            savedViolation = restored.finding();
        }
    }

    /**
     * Makes the witness refuse further records of {@code task}, and returns the seals of its streams. Blocks, and is idempotent.
     *
     * @param committedCounts supplies the batches of each stream that its writer knows to have been acknowledged
     * @throws ShardUnavailableException if a shard has no majority for {@code outageTimeout}
     */
    public List<StreamSeal> fenceStreams(TaskRecord task, Supplier<Map<StreamId, Long>> committedCounts)
            throws IOException, InterruptedException {
        RunDescription run = getExporter(task).getRun();
        List<Callable<StreamSeal>> recoveries = run.listStreams().stream()
                .<Callable<StreamSeal>>map(stream -> () -> witness.recoverStream(run.runId(), stream, outageTimeout))
                .toList();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<StreamSeal> seals = new ArrayList<>();
            for (Future<StreamSeal> seal : executor.invokeAll(recoveries)) {
                seals.add(seal.get());
            }
            return getExporter(task).completeSeals(seals, committedCounts.get());
        } catch (ExecutionException e) {
            if (e.getCause() instanceof ShardUnavailableException outage) {
                throw outage;
            }
            throw new IOException("cannot fence the streams of " + run.runId() + ": " + e.getCause(), e);
        }
    }

    /**
     * Exports and judges {@code fencedTask}, and returns one result for each of its attempts. Blocks.
     *
     * @throws ShardUnavailableException if a batch is unreachable for {@code outageTimeout}, but not known to be lost
     */
    public List<WorkResult> judgeTask(TaskRecord fencedTask) throws IOException, InterruptedException {
        Bundle evidence = getExporter(fencedTask).exportSealed(fencedTask.seals(), outageTimeout);
        JudgedTask judged = evidence.hasCurrentFormat() ? runJudgment(evidence) : null;
        if (judged == null) {
            // No other task can make up for this one, so judgeRun tries it again.
            return Collections.nCopies(fencedTask.attempts().size(), WorkResult.BLOCKED);
        }
        List<WorkResult> results = AttemptResults.evaluateAttempts(fencedTask, judged::evaluateItem);
        if (!evidence.getRun().hasMainDeployment()) {
            getExporter(fencedTask).setCellTraits(judged.getCellTraits());
        }
        // The loop has already logged the failure of a task that did not seal.
        judged.findDiscardCause()
                .filter(_ -> fencedTask.failure() == null)
                .ifPresent(cause -> LOG.warn(
                        "Task {} of run {} gives no coverage: {}",
                        fencedTask.id().number(),
                        fencedTask.id().runId(),
                        cause));
        judged.findViolation().ifPresent(finding -> noteViolation(evidence.getRun(), finding));
        if (judged.hasEngineFailed()) {
            hasEngineFailed = true;
        }
        // The judgments of many unfinished runs must leave room for the next. One that is not kept is repeated.
        // So is that of an incomplete export, since a disk may return.
        if (HeapLimitedEvidence.hasSpareHeap() && evidence.isExportedInFull()) {
            judgmentsByTaskRunId.put(evidence.getRun().runId(), judged);
        }
        return results;
    }

    /**
     * Writes the bundle of {@code fencedTasks}, which are all the tasks that the registry knows of the run. Blocks.
     *
     * @throws ShardUnavailableException if a sealed batch is unreachable for {@code outageTimeout}, but not known to be lost
     */
    public Bundle exportEvidence(Collection<TaskRecord> fencedTasks) throws IOException {
        return exportTasks(
                fencedTasks,
                (exporter, seals) -> seals.isEmpty()
                        ? exporter.exportAvailable(seals)
                        : exporter.exportSealed(seals, outageTimeout));
    }

    /** Like {@link #exportEvidence}, but the bundle reports a stream that is unreachable as defective. */
    public Bundle exportAvailableEvidence(Collection<TaskRecord> fencedTasks) throws IOException {
        return exportTasks(fencedTasks, TaskExporter::exportAvailable);
    }

    /** Judges those tasks of {@code evidence} that {@link #judgeTask} has not, and combines all. The caller limits its time. */
    public Verdict judgeRun(Bundle evidence) {
        JudgedRun judged = Judge.combineTasks(
                new HeapLimitedEvidence(evidence),
                task -> Optional.ofNullable(
                        judgmentsByTaskRunId.remove(task.getRun().runId())));
        judgedCells.set(HeapLimitedEvidence.hasSpareHeap() ? judged.cells() : null);
        return judged.verdict();
    }

    /** Returns the cells of {@code evidence}, and judges them only if {@link #judgeRun} has not left them. */
    public JudgedCells takeJudgedCells(Bundle evidence) {
        return Objects.requireNonNullElseGet(judgedCells.getAndSet(null), () -> ExperimentJudge.judgeCells(evidence));
    }

    /** Starts a prefetch of the working {@code tasks} if one is due, and returns the first violation so far. Does not block. */
    public synchronized Optional<Finding> followTasks(Collection<TaskRecord> tasks) {
        if (lastPrefetch.isDone() && System.nanoTime() - nextPrefetchNs >= 0 && !prefetcher.isShutdown()) {
            List<TaskRecord> workingTasks = tasks.stream()
                    .filter(task -> task.state().compareTo(TaskRecord.State.DRAINING) <= 0)
                    .toList();
            lastPrefetch = prefetcher.submit(() -> prefetchTasks(workingTasks));
        }
        return Optional.ofNullable(savedViolation);
    }

    public void disableProvisionalJudge() {
        hasProvisionalJudge = false;
        exporters.values().forEach(TaskExporter::disableProvisionalJudge);
    }

    /** Returns whether a judged task shows that the engine does not start or has exceeded a limit. */
    public boolean hasEngineFailed() {
        return hasEngineFailed;
    }

    /** No prefetch writes a file after this returns. */
    @Override
    public void close() {
        synchronized (this) {
            prefetcher.shutdownNow();
        }
        prefetcher.close();
    }

    private Bundle exportTasks(
            Collection<TaskRecord> fencedTasks, IOBiFunction<TaskExporter, List<StreamSeal>, Bundle> export)
            throws IOException {
        Map<TaskExporter, List<StreamSeal>> sealsByExporter = new HashMap<>();
        // A registry that was restored may have forgotten the task of the saved violation.
        exporters.values().forEach(exporter -> sealsByExporter.put(exporter, List.of()));
        fencedTasks.forEach(task -> sealsByExporter.put(getExporter(task), task.seals()));
        // Each export can wait for a shard that is down.
        try {
            return writer.writeTasks(sealsByExporter.entrySet().stream()
                    .gather(Gatherers.mapConcurrent(
                            MAX_CONCURRENT_EXPORTS, task -> Uncheck.apply(export, task.getKey(), task.getValue())))
                    .toList());
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private TaskExporter getExporter(TaskRecord task) {
        return getExporter(
                new RunDescription.Task(task.id().number(), task.hasMainWork(), task.hasServiceAgent()),
                task.members().size());
    }

    private TaskExporter getExporter(RunDescription.Task task, int memberCount) {
        TaskExporter exporter = exporters.computeIfAbsent(
                task.number(),
                _ -> new TaskExporter(witness, writer.createTaskWriter(task, memberCount), this::mergeCellTraits));
        if (!hasProvisionalJudge) {
            exporter.disableProvisionalJudge();
        }
        return exporter;
    }

    private CellTraits mergeCellTraits() {
        return exporters.values().stream()
                .filter(exporter -> !exporter.getRun().hasMainDeployment())
                .map(TaskExporter::getCellTraits)
                .reduce(CellTraits.NONE, CellTraits::mergeTraits);
    }

    private void prefetchTasks(List<TaskRecord> tasks) {
        long startNs = System.nanoTime();
        try {
            for (TaskRecord task : tasks) {
                TaskExporter exporter = getExporter(task);
                exporter.prefetchEvidence(task.state() == TaskRecord.State.DRAINING)
                        .ifPresent(finding -> noteViolation(exporter.getRun(), finding));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            long durationNs = System.nanoTime() - startNs;
            nextPrefetchNs = startNs + Math.max(PREFETCH_INTERVAL.toNanos(), (1 + PAUSE_FACTOR) * durationNs);
        }
    }

    /** The status shows a violation only once its records no longer depend on their shard. One suffices for the run to fail. */
    private void noteViolation(RunDescription task, Finding finding) {
        if (hasViolation.getAndSet(true)) {
            return;
        }
        disableProvisionalJudge();
        try {
            files.saveViolation(new TaskViolation(Objects.requireNonNull(task.task()), task.agentCount(), finding));
        } catch (IOException e) {
            LOG.warn("Cannot save the violation of {}: {}", task.runId(), e.toString());
        }
        savedViolation = finding;
    }

    /** Returns null if the judgment times out or fills the heap. */
    private @Nullable JudgedTask runJudgment(Bundle task) throws InterruptedException {
        Supplier<JudgedTask> judgment = () -> Judge.judgeTask(
                new HeapLimitedEvidence(task), task.getRun().hasMainDeployment() ? mergeCellTraits() : CellTraits.NONE);
        try {
            // A cell is small and uses about one core, and many seal at once.
            return task.getRun().hasMainDeployment()
                    ? SharedJudge.INSTANCE.runJudgment(
                            SharedJudge.estimateHeapMib(task.getRun()), judgment, JUDGMENT_TIMEOUT)
                    : CompletableFuture.supplyAsync(judgment).get(JUDGMENT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException | ExecutionException | RuntimeException e) {
            LOG.warn("Judging {} failed", task.getRun().runId(), e);
            return null;
        }
    }
}
