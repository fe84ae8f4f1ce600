package dev.effectcert.verdict.history;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The few steps whose records the first pass keeps, because the plan alone selects them. All scanning threads add
 * records; queries follow the last of them.
 */
public final class StepSample {
    private static final int MAX_LOAD_STEPS = 2000;
    private static final int LOAD_STEPS_PER_SAMPLE = 10;

    private final Plan plan;
    private final int[] calibrationSteps;
    private final int[] loadSteps;
    private final BitSet retainedSteps = new BitSet();
    private final Int2ObjectMap<List<EvidenceRecord>> recordsByStep = new Int2ObjectOpenHashMap<>();

    StepSample(Plan plan, long seed) {
        this.plan = plan;
        calibrationSteps = IntStream.concat(
                        plan.getWorkflows().stream()
                                .filter(workflow -> workflow.purpose() != PlannedWorkflow.Purpose.LOAD)
                                .flatMapToInt(RunHistory::streamSteps),
                        plan.getFaults().stream().mapToInt(Fault::step))
                .distinct()
                .toArray();
        loadSteps = drawLoadSteps(plan, new SplittableRandom(seed));
        IntStream.of(calibrationSteps).forEach(retainedSteps::set);
        for (int step : loadSteps) {
            retainedSteps.set(step);
            StepNeighbors.streamDependencies(plan, step).forEach(retainedSteps::set);
            StepNeighbors.streamDependents(plan, step).forEach(retainedSteps::set);
        }
        retainedSteps.stream()
                .forEach(step -> recordsByStep.put(step, Collections.synchronizedList(new ArrayList<>())));
    }

    private static int[] drawLoadSteps(Plan plan, SplittableRandom random) {
        List<PlannedWorkflow> workflows = plan.getWorkflows().stream()
                .filter(workflow -> workflow.purpose() == PlannedWorkflow.Purpose.LOAD)
                .toList();
        int stepCount = workflows.stream().mapToInt(PlannedWorkflow::stepCount).sum();
        int[] steps = new int[Math.min(MAX_LOAD_STEPS, Math.ceilDiv(stepCount, LOAD_STEPS_PER_SAMPLE))];
        for (int index = 0; index < steps.length; index++) {
            PlannedWorkflow workflow = workflows.get(random.nextInt(workflows.size()));
            steps[index] = workflow.firstStep() + random.nextInt(workflow.stepCount());
        }
        return steps;
    }

    void addRecord(int step, EvidenceRecord record) {
        if (retainedSteps.get(step)) {
            recordsByStep.get(step).add(StepBatch.truncatePayload(record, 0));
        }
    }

    /** Streams the steps that show how the engine works: those outside the load, and those of faults. They have no neighbors. */
    public Stream<StepRecords> streamCalibrationSteps(RunHistory history) {
        return streamRetainedSteps(history, IntStream.of(calibrationSteps));
    }

    /** Streams those {@code steps} that this sample has, without their neighbors. It has every step of a cell. */
    public Stream<StepRecords> streamRetainedSteps(RunHistory history, IntStream steps) {
        return steps.filter(retainedSteps::get)
                .mapToObj(step -> assembleStep(history, step, IntStream.empty(), IntStream.empty()));
    }

    /** Streams a seeded sample of the steps of the load, drawn with replacement. */
    public Stream<StepRecords> streamLoadSteps(RunHistory history) {
        return IntStream.of(loadSteps)
                .mapToObj(step -> assembleStep(
                        history,
                        step,
                        StepNeighbors.streamDependencies(plan, step),
                        StepNeighbors.streamDependents(plan, step)));
    }

    private StepRecords assembleStep(RunHistory history, int step, IntStream dependencies, IntStream dependents) {
        return StepRecords.assembleStep(history, recordsByStep, step, dependencies, dependents);
    }
}
