package dev.effectcert.coordinator.estimate;

import static dev.effectcert.coordinator.task.JobDurations.toSeconds;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkItems;
import dev.effectcert.coordinator.task.ItemDurations;
import dev.effectcert.coordinator.task.JobDurations;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.experiment.scheduler.ExperimentPlanner;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.experiment.TypicalTraces;
import dev.effectcert.protocol.manifest.Manifest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The duration and the cost of a run, from its items and their planned holds. {@link RemainingTimeEstimator} replaces the
 * assumptions below with measurements as a run goes on. Times are in seconds. Not thread-safe.
 */
public final class RunModel {
    /** Stands for the seed of a run that has none yet. */
    public static final long TYPICAL_SEED = 1;

    // These are typical of the adapters in engines/; see journal/estimates.md.
    private static final int EFFECTS_PER_CORE_SECOND = 170;
    /** Beyond this, the machine of the services bounds the load. */
    private static final int MAX_LOAD_CORE_COUNT = 32;

    private static final int RACES_PER_SECOND = 30;
    private static final double CORE_SECONDS_PER_HOST_START = 1.5;
    private static final double CORE_SECONDS_PER_ROUND = 1.5;
    private static final double CORE_SECONDS_PER_EXPERIMENT = 0.2;
    private static final double CORES_PER_WAITING_CELL = 0.05;
    private static final double USABLE_CORE_SHARE = 0.75;
    private static final double LAB_START_SECONDS = 6;
    private static final double JUDGED_STEPS_PER_SECOND = 400_000;

    private final Plan plan;
    private final int coreCount;
    private final ExperimentPlanner planner;
    private final ItemDurations durations;
    private final List<WorkItem> initialItems;
    private final Map<String, List<WorkItem>> followUpsByTraceId = new HashMap<>();
    private final List<WorkItem> typicalItems;

    public RunModel(RunDescription run, Plan plan, int coreCount) {
        this.plan = plan;
        this.coreCount = coreCount;
        planner = new ExperimentPlanner(run, plan.getScenarios());
        durations = new ItemDurations(JobDurations.fromPlan(plan));
        initialItems = WorkItems.fromBatches(planner.planInitialBatches());
        typicalItems = initialItems.stream()
                .flatMap(item -> Stream.concat(
                        Stream.of(item), item.isTrace() ? listTypicalFollowUps(item).stream() : Stream.empty()))
                .distinct()
                .toList();
    }

    /**
     * Estimates a run on {@code coreCount} cores that do nothing else. It starts no process.
     *
     * @throws dev.effectcert.protocol.InvalidInputException if {@code profile} does not admit {@code manifest}
     */
    public static RunEstimate estimateRun(Manifest manifest, Profile profile, int coreCount) {
        return estimateRun(Plan.create(TYPICAL_SEED, profile, manifest), coreCount);
    }

    public static RunEstimate estimateRun(Plan plan, int coreCount) {
        RunDescription run =
                new RunDescription("estimate", "", "", TYPICAL_SEED, plan.getManifest(), plan.getProfile(), 1, 1, 1);
        return new RunModel(run, plan, coreCount).estimateRun();
    }

    public RunEstimate estimateRun() {
        int slotCount = estimateSlotCount();
        CellSimulation cells = new CellSimulation(this, _ -> 1);
        while (cells.countCells() < slotCount) {
            cells.addFreeCell(estimateStart());
        }
        double loadStartTime = estimateStart() + estimateRaces();
        double delivery = plan.getStepCount() / (double) estimateEffectRate();
        double workSeconds = estimateWork(cells, initialItems, loadStartTime, delivery, estimateLoadWaits());
        double seconds = workSeconds + toSeconds(plan.getTotalQuiet()) + estimateJudging();
        double coreSeconds = plan.getProfile().hosts() * CORE_SECONDS_PER_HOST_START
                + plan.getStepCount() / (double) EFFECTS_PER_CORE_SECOND
                + sumItemCoreSeconds()
                // A cell polls from its start until its seal, with or without an item.
                + Math.min(slotCount, countRounds()) * seconds * CORES_PER_WAITING_CELL;
        return new RunEstimate(
                Duration.ofSeconds(Math.round(seconds)),
                coreSeconds / Duration.ofHours(1).toSeconds(),
                countExperiments(),
                estimateEffectRate());
    }

    /**
     * Returns the time until the last quiet window begins.
     *
     * @param delivery the time for which the load's effects keep the machine from starting experiments
     * @param loadWaits the further time for which the load waits for its faults
     */
    double estimateWork(
            CellSimulation cells, List<WorkItem> queuedItems, double loadStartTime, double delivery, double loadWaits) {
        if (plan.hasOnlyScenarios()) {
            return Math.max(loadStartTime, cells.simulateItems(queuedItems, 0)) + delivery + loadWaits;
        }
        return Math.max(
                loadStartTime + delivery + loadWaits, cells.simulateItems(queuedItems, loadStartTime + delivery));
    }

    ItemDurations getDurations() {
        return durations;
    }

    List<WorkItem> listTypicalFollowUps(WorkItem trace) {
        return followUpsByTraceId.computeIfAbsent(
                trace.id(),
                _ -> WorkItems.fromBatches(planner.planFollowUpBatches(planner.listFollowUps(TypicalTraces.createTrace(
                        Objects.requireNonNull(trace.job()).experiment())))));
    }

    /** Returns how many cells work at once: as many as the processors carry, up to the limit on their number. */
    int estimateSlotCount() {
        double cellSeconds = typicalItems.stream()
                .map(durations::estimateItem)
                .mapToDouble(ItemDurations.Estimate::workSeconds)
                .sum();
        double coresPerCell = CORES_PER_WAITING_CELL + sumItemCoreSeconds() / Math.max(1, cellSeconds);
        return Math.clamp(
                Math.round(coreCount * USABLE_CORE_SHARE / coresPerCell),
                1,
                AgentCapacity.chooseMaxCellCount(coreCount));
    }

    /** Returns the time until the controls have ended, and cells may start. */
    double estimateStart() {
        return plan.getWorkflows().isEmpty()
                ? LAB_START_SECONDS
                : LAB_START_SECONDS + plan.getProfile().hosts() * CORE_SECONDS_PER_HOST_START / coreCount;
    }

    /** Returns how long the load and its healing wait for faults to end and for their steps to be taken over. */
    double estimateLoadWaits() {
        return 3 * durations.getJobDurations().expiry();
    }

    double estimateRaces() {
        return plan.getRaces().size() / (double) RACES_PER_SECOND;
    }

    int estimateEffectRate() {
        return Math.min(
                plan.getProfile().load().offeredRate(),
                Math.min(coreCount, MAX_LOAD_CORE_COUNT) * EFFECTS_PER_CORE_SECOND);
    }

    double estimateJudging() {
        return 1 + plan.getStepCount() / JUDGED_STEPS_PER_SECOND;
    }

    Plan getPlan() {
        return plan;
    }

    private double sumItemCoreSeconds() {
        return countRounds() * CORE_SECONDS_PER_ROUND + countExperiments() * CORE_SECONDS_PER_EXPERIMENT;
    }

    private int countRounds() {
        return typicalItems.stream().mapToInt(ItemDurations::countRounds).sum();
    }

    private int countExperiments() {
        return typicalItems.stream().mapToInt(WorkItem::experimentCount).sum();
    }
}
