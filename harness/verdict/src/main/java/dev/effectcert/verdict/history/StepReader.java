package dev.effectcert.verdict.history;

import dev.effectcert.evidence.EvidenceSource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The second pass, which loads all records of the selected steps. To bound memory it holds two batches of steps: the
 * common pool loads the next one, and analyzes the current one ahead of the judging thread, which owns this reader.
 */
public final class StepReader {
    /** About 100 MB of records with ids of ordinary length. */
    public static final int BATCH_RECORD_LIMIT = 250_000;

    private static final int STEPS_PER_CHUNK = 1 << 13;

    private final RunHistory history;
    private final EvidenceSource source;
    private final int[] steps;
    private final int batchRecordLimit;
    private StepBatch batch;
    private CompletableFuture<StepBatch> nextBatch;
    private int position;

    /** Reads {@code steps} in the given order. A batch ends with the step that reaches {@code batchRecordLimit}. */
    public StepReader(EvidenceSource source, RunHistory history, IntStream steps, int batchRecordLimit) {
        this.source = source;
        this.history = history;
        this.steps = steps.toArray();
        this.batchRecordLimit = batchRecordLimit;
        batch = loadBatch(0).join();
        nextBatch = loadBatch(batch.getEndIndex());
    }

    /**
     * Applies {@code analyzer} to the next {@code stepCount} steps in parallel, and passes the results to {@code consumer}
     * in order, on the calling thread.
     */
    public <T> void readSteps(int stepCount, Function<StepRecords, T> analyzer, Consumer<T> consumer) {
        int endIndex = position + stepCount;
        while (position < endIndex) {
            if (position == batch.getEndIndex()) {
                batch = nextBatch.join();
                nextBatch = loadBatch(batch.getEndIndex());
            }
            int batchEndIndex = Math.min(endIndex, batch.getEndIndex());
            CompletableFuture<List<Supplier<T>>> nextChunk = analyzeChunk(batchEndIndex, analyzer);
            while (position < batchEndIndex) {
                List<Supplier<T>> chunk = nextChunk.join();
                position += chunk.size();
                nextChunk = analyzeChunk(batchEndIndex, analyzer);
                chunk.forEach(result -> consumer.accept(result.get()));
            }
        }
    }

    private CompletableFuture<StepBatch> loadBatch(int startIndex) {
        return CompletableFuture.supplyAsync(() -> new StepBatch(source, history, steps, startIndex, batchRecordLimit));
    }

    private <T> CompletableFuture<List<Supplier<T>>> analyzeChunk(int endIndex, Function<StepRecords, T> analyzer) {
        StepBatch currentBatch = batch;
        IntStream chunk = Arrays.stream(steps, position, Math.min(endIndex, position + STEPS_PER_CHUNK));
        return CompletableFuture.supplyAsync(() -> chunk.parallel()
                .mapToObj(step -> analyzeStep(currentBatch, step, analyzer))
                .toList());
    }

    /** An exception is thrown when its step's turn comes, so that the findings before it do not depend on thread timing. */
    private static <T> Supplier<T> analyzeStep(StepBatch batch, int step, Function<StepRecords, T> analyzer) {
        try {
            T result = analyzer.apply(batch.assembleStep(step));
            return () -> result;
        } catch (RuntimeException e) {
            return () -> {
                throw e;
            };
        }
    }
}
