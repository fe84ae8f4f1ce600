package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.RequirementResult;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.classifier.MissingEffectClassifier;
import dev.effectcert.verdict.classifier.RepeatClassifier;
import dev.effectcert.verdict.history.Completeness;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepReader;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.result.FindingCollector;
import dev.effectcert.verdict.result.ResultTable;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs every requirement's checker, and keeps the tallies that they share. The judging thread owns it. */
public final class CheckerSuite {
    /** The rows that need no tally of a cell. */
    private static final Set<Requirement> LOCAL_REQUIREMENTS = Set.of(
            Requirement.RACE_CONTROL,
            Requirement.DELIVERY_WORKS,
            Requirement.RACE_PROVEN,
            Requirement.EXCLUSIVE_CLAIM,
            Requirement.STABLE_IDENTITY,
            Requirement.NO_LOST_EFFECT,
            Requirement.BOUNDED_REDELIVERY);

    /** {@code checks} pass on the step's findings for each requirement. */
    private record ClassifiedStep(StepRecords records, Map<Requirement, Consumer<Consumer<Finding>>> checks) {}

    private final RunHistory history;
    private final Plan plan;
    private final ResultTable results;
    private final ControlCounter controls;
    private final EffectCounter effects;
    private final RecoveryTallies tallies;
    private final FaultCounter faults;
    private final RaceProvenChecker races;
    private final List<Finding> quietViolations;
    private final Finality finality;
    private final MissingEffectClassifier missingEffects;
    private Verdict.@Nullable DetectionPower detectionPower;
    private JudgedCells cells = JudgedCells.NONE;
    private Map<Requirement, Checker> mainCheckers = Map.of();

    public CheckerSuite(RunHistory history, ResultTable results) {
        this.history = history;
        this.results = results;
        plan = history.plan();
        controls = new ControlCounter(history);
        effects = new EffectCounter(history);
        tallies = new RecoveryTallies(history);
        faults = tallies.getFaults();
        races = new RaceProvenChecker(history);
        quietViolations = history.run().hasMainDeployment()
                ? new QuietWindow(history, /* isCell= */ false).listViolations()
                : List.of();
        finality = new Finality(history, Completeness.createForTask(history), quietViolations);
        missingEffects = new MissingEffectClassifier(history, finality::isDrained);
    }

    /** Reads the steps from {@code source} in batches of about {@code batchRecordLimit} records, and fills the rows that need no other task. */
    public void checkTask(EvidenceSource source, int batchRecordLimit) {
        BitSet harnessSteps = history.steps().selectNontrivialSteps();
        BitSet engineSteps = harnessSteps.get(0, plan.getStepCount());
        harnessSteps.andNot(engineSteps);
        engineSteps.or(missingEffects.getRequiredSteps());
        plan.getFaults().forEach(fault -> engineSteps.set(fault.step()));

        plan.getWorkflows().stream()
                .filter(workflow -> workflow.purpose() == PlannedWorkflow.Purpose.CONTROL
                        || workflow.purpose() == PlannedWorkflow.Purpose.SCENARIO)
                .flatMapToInt(RunHistory::streamSteps)
                .forEach(engineSteps::set);

        StepReader reader = new StepReader(
                source, history, IntStream.concat(harnessSteps.stream(), engineSteps.stream()), batchRecordLimit);

        reader.readSteps(harnessSteps.cardinality(), Function.identity(), controls::addStep);
        results.finishRow(Requirement.EVIDENCE_COMPLETE, new EvidenceCompleteChecker(history, controls)::checkRun);

        if (!history.run().hasMainDeployment()) {
            return;
        }
        RepeatClassifier repeats = new RepeatClassifier(history);
        DetectionPowerChecker power = new DetectionPowerChecker(history, repeats);
        detectionPower = power.getPower();
        mainCheckers = createCheckers();
        mainCheckers.merge(Requirement.SINGLE_EFFECT, power, CompositeChecker::new);
        reader.readSteps(
                engineSteps.cardinality(), step -> prepareStep(step, repeats.classifyStep(step)), this::checkStep);
        finishRows(LOCAL_REQUIREMENTS::contains);
    }

    /** Fills the remaining rows. The table must already have the findings of {@code judgedCells}. */
    public void checkRun(JudgedCells judgedCells) {
        cells = judgedCells;
        cells.tallies().forEach(tallies::addCell);
        CapabilityRows.finishRows(plan.getProfile(), cells, results);
        finishRows(requirement -> !LOCAL_REQUIREMENTS.contains(requirement));
    }

    private void finishRows(Predicate<Requirement> isSelected) {
        mainCheckers.forEach((requirement, checker) -> {
            if (isSelected.test(requirement)) {
                results.runCheck(
                        requirement, finding -> finality.classifyFinding(requirement, finding), checker::checkRun);
                results.finishRow(requirement);
            }
        });
    }

    private Stream<Finding> streamQuietViolations() {
        return Stream.concat(quietViolations.stream(), cells.findings().stream().map(JudgedCells.RowFinding::finding))
                .filter(finding -> QuietWindow.VIOLATIONS.contains(finding.reason()));
    }

    private Map<Requirement, Checker> createCheckers() {
        int minimumHits = plan.getProfile().faults().minimumHits();
        RaceControlChecker raceControl = new RaceControlChecker(plan, controls);
        Map<Requirement, Checker> checkers = new EnumMap<>(Requirement.class);
        checkers.put(Requirement.RACE_CONTROL, raceControl);
        checkers.put(Requirement.DELIVERY_WORKS, new DeliveryWorksChecker(history, effects, missingEffects));
        checkers.put(Requirement.RACE_PROVEN, races);
        checkers.put(Requirement.EXCLUSIVE_CLAIM, new ExclusiveClaimChecker(plan, races, raceControl));
        checkers.put(Requirement.SINGLE_EFFECT, new SingleEffectChecker(effects));
        checkers.put(Requirement.STABLE_IDENTITY, new StableIdentityChecker(effects));
        checkers.put(Requirement.NO_LOST_EFFECT, new NoLostEffectChecker(history, missingEffects));
        checkers.put(Requirement.CRASH_RECOVERY, new RecoveryChecker(Fault.Kind.CRASH, minimumHits, faults));
        checkers.put(Requirement.PAUSE_RECOVERY, new RecoveryChecker(Fault.Kind.PAUSE, minimumHits, faults));
        checkers.put(Requirement.PARTITION_RECOVERY, new RecoveryChecker(Fault.Kind.PARTITION, minimumHits, faults));
        checkers.put(Requirement.PARALLEL_BRANCHES, tallies.getBranches());
        checkers.put(
                Requirement.BOUNDED_REDELIVERY,
                new ParallelChecker(new BoundedRedeliveryChecker(history, effects, quietViolations)));
        checkers.merge(Requirement.DELIVERY_WORKS, new GateChecker(history), CompositeChecker::new);
        checkers.merge(Requirement.SINGLE_EFFECT, tallies.getStepTimeouts(), CompositeChecker::new);
        checkers.merge(Requirement.SINGLE_EFFECT, new ServerAssignmentChecker(history), CompositeChecker::new);
        checkers.merge(Requirement.STABLE_IDENTITY, new ExecutionIdChecker(history), CompositeChecker::new);
        checkers.merge(Requirement.CRASH_RECOVERY, new TakeoverChecker(history), CompositeChecker::new);
        checkers.merge(Requirement.CRASH_RECOVERY, new SurvivorChecker(history), CompositeChecker::new);
        checkers.merge(Requirement.PAUSE_RECOVERY, new OwnershipKindChecker(history, faults), CompositeChecker::new);
        return checkers;
    }

    private ClassifiedStep prepareStep(StepRecords step, Optional<Finding> repeat) {
        Map<Requirement, Consumer<Consumer<Finding>>> checks = new EnumMap<>(Requirement.class);
        mainCheckers.forEach((requirement, checker) -> checks.put(requirement, checker.prepareStep(step, repeat)));
        return new ClassifiedStep(step, checks);
    }

    private void checkStep(ClassifiedStep classified) {
        StepRecords step = classified.records();
        effects.addStep(step);
        tallies.addStep(step);
        missingEffects.addStep(step);

        classified
                .checks()
                .forEach((requirement, check) -> results.runCheck(
                        requirement, finding -> finality.classifyFinding(requirement, finding, step), check));
    }

    public Verdict.Counts createCounts() {
        int maxProvenWidth = races.getProvenByWidth().isEmpty()
                ? 0
                : races.getProvenByWidth().lastKey();
        List<PlannedWorkflow> workflows = plan.getWorkflows().stream()
                .filter(workflow -> !workflow.isClosing()
                        || history.log().findSubmission(workflow).isPresent())
                .toList();
        return new Verdict.Counts(
                plan.getGroups().stream().mapToInt(HostGroup::hostCount).sum(),
                workflows.size(),
                workflows.stream().mapToInt(PlannedWorkflow::stepCount).sum(),
                effects.getEffectCount(),
                effects.getAttemptCount(),
                races.countProven(),
                maxProvenWidth,
                cells.countLanded());
    }

    public Verdict.@Nullable DetectionPower getDetectionPower() {
        return detectionPower;
    }

    /** Returns the experiments that the findings of {@code rows} and of {@code coverage} name, or null. */
    public @Nullable Map<String, Experiment> describeExperiments(List<RequirementResult> rows, Coverage coverage) {
        Map<String, Experiment> experiments = new TreeMap<>();
        Stream.of(
                        rows.stream().flatMap(row -> row.findings().stream()),
                        coverage.explainedRepeats().stream(),
                        Stream.ofNullable(coverage.tasks()).flatMap(Coverage.Tasks::streamFindings))
                .flatMap(findings -> findings)
                .flatMap(finding -> cells.findExperiment(finding).stream())
                .forEach(result -> experiments.put(result.id(), result.experiment()));
        return experiments.isEmpty() ? null : experiments;
    }

    public Coverage.Controls countControls() {
        return controls.countControls();
    }

    public Coverage createCoverage(Coverage.Controls controlCounts, Coverage.Tasks tasks) {
        FindingCollector repeats = results.getRow(Requirement.SINGLE_EFFECT);
        return new Coverage(
                races.getProvenByWidth(),
                new ScenarioCounter(history, cells).countScenarios(),
                Stream.of(Fault.Kind.values()).map(faults::countFaults).toList(),
                controlCounts,
                effects.getRetryCount(),
                repeats.getExplainedRepeatCount(),
                repeats.getAvoidableRepeatCount(),
                repeats.getExplainedRepeats(),
                effects.computeLoadRate(),
                countAbandonedSteps(history) + cells.abandonedStepCount(),
                streamQuietViolations().findAny().isEmpty()
                        && (history.run().hasMainDeployment()
                                || !cells.tallies().isEmpty()),
                cells.coverage(),
                tasks);
    }

    static long countAbandonedSteps(RunHistory history) {
        return history.log().listEvents(WorkflowCompleted.class).stream()
                .flatMap(completion -> completion.event().abandonedSteps().stream())
                .distinct()
                .filter(step -> step >= 0
                        && step < history.plan().getStepCount()
                        && !history.steps().isDelivered(step))
                .count();
    }
}
