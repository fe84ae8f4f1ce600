package dev.effectcert.verdict.history;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the first pass keeps of each step, in 20 bytes: a record count and the fingerprints of its ids. Fingerprints
 * only select steps for the exact second pass. All scanning threads add records; queries follow the last of them.
 */
public final class StepTable {
    private static final int MIN_PAGE_SIZE = 1 << 8;
    private static final int MAX_PAGE_SIZE = 1 << 14;
    private static final Hasher64 HASHER = Hashing.komihash5_0();
    private static final VarHandle INT_ELEMENT = MethodHandles.arrayElementVarHandle(int[].class);
    private static final VarHandle LONG_ELEMENT = MethodHandles.arrayElementVarHandle(long[].class);

    /** The ids that must not span two steps. */
    public enum IdKind {
        LOGICAL,
        DELIVERY
    }

    /** Updated atomically. Queries use plain reads, which are far cheaper in code that is not yet optimized. */
    private static final class Page {
        final int[] recordCounts;
        final long[] logicalIds;
        final long[] deliveryIds;

        Page(int size) {
            recordCounts = new int[size];
            logicalIds = new long[size];
            deliveryIds = new long[size];
        }

        long[] getFingerprints(IdKind kind) {
            return kind == IdKind.LOGICAL ? logicalIds : deliveryIds;
        }
    }

    /**
     * The fingerprints of one kind of id that are kept outside the pages.
     *
     * @param overflow those that found their step's slot taken by a different one
     * @param collisions those that occur more than once in the slots and {@code overflow}
     */
    private record IdIndex(LongArrayList overflow, LongSet collisions) {}

    // Paged, because the number of canary steps is not known in advance.
    private final Map<Integer, Page> pages = new ConcurrentHashMap<>();
    private final int pageSize;
    private final IdIndex logicalIndex = new IdIndex(new LongArrayList(), new LongOpenHashSet());
    private final IdIndex deliveryIndex = new IdIndex(new LongArrayList(), new LongOpenHashSet());

    private final BitSet stepsWithAlteredPayload = new BitSet();
    private final BitSet undeliveredSteps = new BitSet();
    private final Plan plan;

    StepTable(Plan plan) {
        this.plan = plan;
        // A cell has few steps, and is scanned once for each batch of experiments.
        pageSize = Math.clamp(plan.getStepCount(), MIN_PAGE_SIZE, MAX_PAGE_SIZE);
    }

    public boolean isDelivered(int step) {
        Page page = pages.get(step / pageSize);
        return page != null && page.deliveryIds[step % pageSize] != 0;
    }

    public IntStream streamUndeliveredSteps(PlannedWorkflow workflow) {
        BitSet steps = undeliveredSteps.get(workflow.firstStep(), workflow.firstStep() + workflow.stepCount());
        return steps.isEmpty() ? IntStream.empty() : steps.stream().map(index -> workflow.firstStep() + index);
    }

    public int countDeliveredSteps(int firstStep, int stepCount) {
        return stepCount
                - undeliveredSteps.get(firstStep, firstStep + stepCount).cardinality();
    }

    /** Returns whether an attempt of {@code step} has another payload than the plan's. */
    public boolean hasAlteredPayload(int step) {
        return stepsWithAlteredPayload.get(step);
    }

    /** Returns false only if no two steps have {@code id}. */
    public boolean isPossiblyShared(IdKind kind, String id) {
        LongSet collisions = getIndex(kind).collisions();
        return !collisions.isEmpty() && collisions.contains(computeFingerprint(id));
    }

    void addEvent(int step, Event event) {
        Page page = pages.get(step / pageSize);
        if (page == null) {
            page = pages.computeIfAbsent(step / pageSize, _ -> new Page(pageSize));
        }
        int slot = step % pageSize;
        int _ = (int) INT_ELEMENT.getAndAdd(page.recordCounts, slot, 1);
        if (event instanceof Attempt attempt) {
            addId(page, slot, IdKind.LOGICAL, attempt.logicalId());
            addId(page, slot, IdKind.DELIVERY, attempt.deliveryId());
            if (step < plan.getStepCount() && !attempt.payload().equals(plan.getPayload(step))) {
                synchronized (stepsWithAlteredPayload) {
                    stepsWithAlteredPayload.set(step);
                }
            }
        } else if (event instanceof ClaimEntered entry) {
            addId(page, slot, IdKind.LOGICAL, entry.logicalId());
        }
    }

    private void addId(Page page, int slot, IdKind kind, String id) {
        long fingerprint = computeFingerprint(id);
        long previous = (long) LONG_ELEMENT.compareAndExchange(page.getFingerprints(kind), slot, 0L, fingerprint);
        if (previous != 0 && previous != fingerprint) {
            LongArrayList overflow = getIndex(kind).overflow();
            synchronized (overflow) {
                overflow.add(fingerprint);
            }
        }
    }

    /** Counts a record once for each stream that holds it. */
    int getRecordCount(int step) {
        Page page = pages.get(step / pageSize);
        return page == null ? 0 : page.recordCounts[step % pageSize];
    }

    /** Must be called once, after the last record and before any query. */
    void indexSteps() {
        IntStream.range(0, plan.getStepCount())
                .parallel()
                .filter(step -> !isDelivered(step))
                .forEachOrdered(undeliveredSteps::set);
        Stream.of(IdKind.values()).forEach(this::findCollisions);
    }

    /** Returns every step with records, except those whose only record is an attempt with its own ids and payload. */
    public BitSet selectNontrivialSteps() {
        BitSet steps = (BitSet) stepsWithAlteredPayload.clone();
        pages.forEach((pageNumber, page) -> addNontrivialSteps(pageNumber, page, steps));
        return steps;
    }

    private void addNontrivialSteps(int pageNumber, Page page, BitSet steps) {
        LongSet logicalCollisions = logicalIndex.collisions();
        LongSet deliveryCollisions = deliveryIndex.collisions();
        for (int slot = 0; slot < pageSize; slot++) {
            int recordCount = page.recordCounts[slot];
            if (recordCount > 0
                    && (recordCount > 1
                            || page.deliveryIds[slot] == 0
                            || logicalCollisions.contains(page.logicalIds[slot])
                            || deliveryCollisions.contains(page.deliveryIds[slot]))) {
                steps.set(pageNumber * pageSize + slot);
            }
        }
    }

    private void findCollisions(IdKind kind) {
        IdIndex index = getIndex(kind);
        List<long[]> fingerprints = Stream.concat(
                        pages.values().stream().map(page -> page.getFingerprints(kind)),
                        Stream.of(index.overflow().toLongArray()))
                .toList();
        index.overflow().clear();
        index.overflow().trim();
        index.collisions().addAll(Fingerprints.findDuplicates(fingerprints));
    }

    private IdIndex getIndex(IdKind kind) {
        return kind == IdKind.LOGICAL ? logicalIndex : deliveryIndex;
    }

    /** Never returns 0, which marks an empty slot. */
    private static long computeFingerprint(String id) {
        return HASHER.hashCharsToLong(id) | 1;
    }
}
