package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.RunEvent.DrainDeadlinePassed;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.RequirementResult;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.classifier.MissingEffectClassifier;
import dev.effectcert.verdict.classifier.RepeatClassifier;
import dev.effectcert.verdict.experiment.ExperimentJudge;
import dev.effectcert.verdict.experiment.JudgedCells;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepReader;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.result.FindingCollector;
import dev.effectcert.verdict.result.ResultTable;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs every requirement's checker, and keeps the tallies that they share. The judging thread owns it. */
public final class CheckerSuite {
    private record ClassifiedStep(StepRecords records, Optional<Finding> repeat) {}

    private final RunHistory history;
    private final Plan plan;
    private final ResultTable results;
    private final ControlCounter controls;
    private final EffectCounter effects;
    private final RecoveryTallies tallies;
    private final FaultCounter faults;
    private final RaceProvenChecker races;
    private final List<Finding> quietViolations;
    private final MissingEffectClassifier missingEffects;
    private Verdict.@Nullable DetectionPower detectionPower;
    private JudgedCells cells = JudgedCells.NONE;

    public CheckerSuite(RunHistory history, ResultTable results) {
        this.history = history;
        this.results = results;
        plan = history.plan();
        controls = new ControlCounter(history);
        effects = new EffectCounter(history);
        tallies = new RecoveryTallies(history);
        faults = tallies.getFaults();
        races = new RaceProvenChecker(history);
        quietViolations = new QuietWindow(history, /* isCell= */ false).listViolations();
        missingEffects = new MissingEffectClassifier(history, quietViolations.isEmpty());
    }

    /** Reads the steps from {@code source} in batches of about {@code batchRecordLimit} records, and fills every row. */
    public void runCheckers(EvidenceSource source, int batchRecordLimit) {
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

        checkCells(source);
        CapabilityRows.finishRows(plan.getProfile(), cells, results);
        if (history.run().replay() != null) {
            Stream.of(Requirement.values()).forEach(requirement -> results.finishRow(requirement, _ -> {}));
            return;
        }

        RepeatClassifier repeats = new RepeatClassifier(history);
        DetectionPowerChecker power = new DetectionPowerChecker(history, repeats);
        detectionPower = power.getPower();
        Map<Requirement, Checker> checkers = createCheckers();
        checkers.merge(Requirement.SINGLE_EFFECT, power, CompositeChecker::new);
        reader.readSteps(
                engineSteps.cardinality(),
                step -> new ClassifiedStep(step, repeats.classifyStep(step)),
                step -> checkStep(step.records(), step.repeat(), checkers));
        checkers.forEach((requirement, checker) -> results.finishRow(requirement, checker::checkRun));
    }

    private void checkCells(EvidenceSource source) {
        // If this fails, the main deployment can still prove a violation.
        results.runCheck(Requirement.SINGLE_EFFECT, findings -> {
            cells = ExperimentJudge.judgeCells(
                    source, CellEvidence.groupCells(source, history.log().getRecords()));
            cells.tallies().forEach(tallies::addCell);
            cells.findUnjudgedAttempt(history.log().listEvents(InCell.class)).ifPresent(findings);
        });
        Predicate<Finding> isValid = createQuietFilter();
        cells.findings().stream()
                .filter(row -> isValid.test(row.finding()))
                .forEach(row -> results.addCellFinding(row.requirement(), row.finding()));
    }

    /** All deployments share the drain deadline. If one of them overran it, the quiet ones do not show a fault of the lab. */
    private Predicate<Finding> createQuietFilter() {
        List<RecordId> deadlines = history.log().listEvents(DrainDeadlinePassed.class).stream()
                .map(Recorded::id)
                .toList();
        Predicate<Finding> citesDeadline = finding -> !Collections.disjoint(finding.records(), deadlines);
        // The second record is an unanswered probe.
        Predicate<Finding> namesCause = finding ->
                finding.reason() == Reason.NEVER_QUIET || finding.records().size() > 1;
        boolean isEngineLate =
                streamQuietViolations().anyMatch(citesDeadline.and(finding -> finding.reason() == Reason.NEVER_QUIET));
        boolean isCauseKnown = streamQuietViolations().anyMatch(citesDeadline.and(namesCause));
        return finding -> finding.reason() != Reason.QUIET_NOT_OBSERVED
                || !citesDeadline.test(finding)
                || !isCauseKnown
                || (!isEngineLate && namesCause.test(finding));
    }

    private Stream<Finding> streamQuietViolations() {
        return Stream.concat(quietViolations.stream(), cells.findings().stream().map(JudgedCells.RowFinding::finding))
                .filter(finding ->
                        finding.reason() == Reason.NEVER_QUIET || finding.reason() == Reason.QUIET_NOT_OBSERVED);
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
                new BoundedRedeliveryChecker(
                        history,
                        effects,
                        quietViolations.stream().filter(createQuietFilter()).toList()));
        checkers.merge(Requirement.DELIVERY_WORKS, new GateChecker(history), CompositeChecker::new);
        checkers.merge(Requirement.SINGLE_EFFECT, tallies.getStepTimeouts(), CompositeChecker::new);
        checkers.merge(Requirement.SINGLE_EFFECT, new ServerAssignmentChecker(history), CompositeChecker::new);
        checkers.merge(Requirement.STABLE_IDENTITY, new ExecutionIdChecker(history), CompositeChecker::new);
        checkers.merge(Requirement.CRASH_RECOVERY, new TakeoverChecker(history), CompositeChecker::new);
        checkers.merge(Requirement.CRASH_RECOVERY, new SurvivorChecker(history), CompositeChecker::new);
        checkers.merge(Requirement.PAUSE_RECOVERY, new OwnershipKindChecker(history, faults), CompositeChecker::new);
        return checkers;
    }

    private void checkStep(StepRecords step, Optional<Finding> repeat, Map<Requirement, Checker> checkers) {
        effects.addStep(step);
        tallies.addStep(step);
        missingEffects.addStep(step);

        checkers.forEach((requirement, checker) ->
                results.runCheck(requirement, findings -> checker.checkStep(step, repeat, findings)));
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

    /** Returns the experiments that the findings of {@code rows} and the listed explained repeats name, or null. */
    public @Nullable Map<String, Experiment> describeExperiments(List<RequirementResult> rows) {
        Map<String, Experiment> experiments = new TreeMap<>();
        Stream.concat(
                        rows.stream().flatMap(row -> row.findings().stream()),
                        results.getRow(Requirement.SINGLE_EFFECT).getExplainedRepeats().stream())
                .flatMap(finding -> cells.findExperiment(finding).stream())
                .forEach(result -> experiments.put(result.id(), result.experiment()));
        return experiments.isEmpty() ? null : experiments;
    }

    public Coverage createCoverage() {
        FindingCollector repeats = results.getRow(Requirement.SINGLE_EFFECT);
        return new Coverage(
                races.getProvenByWidth(),
                new ScenarioCounter(history, cells).countScenarios(),
                Stream.of(Fault.Kind.values()).map(faults::countFaults).toList(),
                controls.countControls(),
                effects.getRetryCount(),
                repeats.getExplainedRepeatCount(),
                repeats.getAvoidableRepeatCount(),
                repeats.getExplainedRepeats(),
                effects.computeLoadRate(),
                countAbandonedSteps(history) + cells.abandonedStepCount(),
                streamQuietViolations().findAny().isEmpty(),
                cells.coverage());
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
