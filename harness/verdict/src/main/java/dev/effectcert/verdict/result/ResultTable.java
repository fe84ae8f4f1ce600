package dev.effectcert.verdict.result;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.evidence.event.RunEvent.RemainingWorkSkipped;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.FindingListener;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.RequirementResult;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one task while it is judged. Those of the main task then absorb the findings of the others. It applies the rules that hold for every checker: what unsound evidence
 * voids, what an abandoned run excuses, and that an unfinished row is never met. The judging thread owns it.
 */
public final class ResultTable {
    /** The reasons that no further record could refute. */
    public static final Set<Reason> PROVEN_BY_PRESENCE = Set.of(
            Reason.REPEATED_EFFECT,
            Reason.UNSTABLE_LOGICAL_ID,
            Reason.SHARED_LOGICAL_ID,
            Reason.SHARED_DELIVERY_ID,
            Reason.INVALID_REQUEST,
            Reason.ENGINE_NOT_STARTED,
            Reason.RUN_ABANDONED);

    /** The omissions that are the engine's doing once an agent has abandoned a phase. */
    private static final Set<Reason> OMISSIONS = Set.of(Reason.PLAN_INCOMPLETE, Reason.QUIET_NOT_OBSERVED);

    /** A row has at most one finding with each of these reasons. */
    private static final Set<Reason> OMISSION_CAUSES =
            Set.of(Reason.LIMIT_EXCEEDED, Reason.ENGINE_NOT_STARTED, Reason.RUN_ABANDONED, Reason.WORK_SKIPPED);

    /** The blocking reasons that no stall of the harness can cause. */
    public static final Set<Reason> INDEPENDENT_OF_STALLS = Set.of(
            Reason.LIMIT_EXCEEDED,
            Reason.INVALID_REQUEST,
            Reason.PAYLOAD_ALTERED,
            Reason.EXECUTION_ID_REUSED,
            Reason.GATE_NOT_AWAITED,
            Reason.COMPLETION_PREMATURE,
            Reason.HOST_OUTLIVED_COMMAND,
            Reason.UNDECLARED_TAKEOVER);

    private static final Set<Requirement> REPLAYED_REQUIREMENTS = Set.of(
            Requirement.EVIDENCE_COMPLETE,
            Requirement.DELIVERY_WORKS,
            Requirement.SINGLE_EFFECT,
            Requirement.STABLE_IDENTITY,
            Requirement.NO_LOST_EFFECT,
            Requirement.BOUNDED_REDELIVERY);

    private final Map<Requirement, FindingCollector> rows = new EnumMap<>(Requirement.class);
    private final Set<Requirement> finishedRows = EnumSet.noneOf(Requirement.class);
    private final LastingFindings lastingFindings = new LastingFindings();
    private final FindingListener listener;
    private final Map<Requirement, Reason> inapplicableReasons = new EnumMap<>(Requirement.class);
    private final @Nullable Integer task;
    private final boolean hasUnclosedStream;
    private Optional<Finding> abandonment;
    private Optional<Finding> skippedWork;
    /** The agent killed the engine, which voids the findings that rest on absence, as lost evidence does. */
    private Optional<Finding> exceededLimit;

    private Optional<Finding> harnessStall;

    public ResultTable(RunHistory history, FindingListener listener) {
        this.listener = listener;
        task = history.run().findTaskNumber();
        hasUnclosedStream = history.streams().hasUnclosedStream();
        harnessStall = HarnessStalls.findLongStall(history).map(this::addTask);
        exceededLimit = history.log().listEvents(LimitExceeded.class).stream()
                .findFirst()
                .map(ResultTable::describeLimit)
                .map(this::addTask);
        abandonment = history.log().listEvents(PhaseAbandoned.class).stream()
                .min(Comparator.comparing(record -> record.event().phase()))
                .map(ResultTable::describeAbandonment)
                .map(this::addTask);
        skippedWork = history.log().listEvents(RemainingWorkSkipped.class).stream()
                .findFirst()
                .map(record -> Finding.createForRun(
                        Reason.WORK_SKIPPED, "The requirement was tested only in part.", record.id()))
                .map(this::addTask);
        for (Requirement requirement : Requirement.values()) {
            if (isApplicable(requirement, history.run())) {
                rows.put(requirement, new FindingCollector());
            } else {
                inapplicableReasons.put(
                        requirement,
                        history.run().replay() == null ? Reason.CAPABILITY_NOT_DECLARED : Reason.NOT_REPLAYED);
            }
        }
    }

    private static boolean isApplicable(Requirement requirement, RunDescription run) {
        if (run.replay() != null) {
            return REPLAYED_REQUIREMENTS.contains(requirement);
        }
        return requirement
                .findCapability()
                .map(run.manifest().capabilities()::contains)
                .orElse(true);
    }

    /** Adds a finding that its own task has resolved. A replay shows too little to meet the rows that it omits, but a finding counts in any row. */
    public void addResolvedFinding(Requirement requirement, Finding finding) {
        if (inapplicableReasons.remove(requirement, Reason.NOT_REPLAYED)) {
            rows.put(requirement, new FindingCollector());
        }
        if (rows.containsKey(requirement)
                && !(OMISSION_CAUSES.contains(finding.reason())
                        && getRow(requirement).hasReason(finding.reason()))) {
            publishFinding(requirement, finding);
        }
    }

    /** Takes over what makes {@code other}, the table of another task, end the whole run early. */
    public void adoptOmissionCauses(ResultTable other) {
        exceededLimit = exceededLimit.or(() -> other.exceededLimit);
        skippedWork = skippedWork.or(() -> other.skippedWork);
    }

    /** Returns those that {@link #runCheck} has classified. */
    public LastingFindings getLastingFindings() {
        return lastingFindings;
    }

    public boolean hasSkippedWork() {
        return skippedWork.isPresent();
    }

    /** Takes over a long stall of the harness from {@code other}, the table of a task whose failure it may have caused. */
    public void adoptStall(ResultTable other) {
        harnessStall = harnessStall.or(() -> other.harnessStall);
    }

    /** Returns a finding that the harness may have caused and another attempt at the task would lack, or the stall behind it. */
    public Optional<Finding> findDisturbance() {
        return Stream.concat(abandonment.stream(), rows.values().stream().flatMap(row -> row.listFindings().stream()))
                .filter(finding -> isDisturbance(finding.reason(), harnessStall.isPresent()))
                .findFirst()
                .map(finding -> harnessStall
                        .filter(_ -> dependsOnStalls(finding.reason()))
                        .orElse(finding));
    }

    /** Returns whether {@code reason} shows that the harness fell short, or may show only that. */
    public static boolean isDisturbance(Reason reason, boolean hasLongStall) {
        return OMISSIONS.contains(reason)
                || reason == Reason.CONTROL_RACE_MISSED
                || (hasLongStall && dependsOnStalls(reason));
    }

    private static boolean dependsOnStalls(Reason reason) {
        return reason.getStatus() == Status.UNOBSERVABLE && !INDEPENDENT_OF_STALLS.contains(reason);
    }

    /** Passes {@code consumer} the findings that the rows have kept. */
    public void listFindings(FindingListener consumer) {
        rows.forEach((requirement, row) ->
                row.listFindings().forEach(finding -> consumer.acceptFinding(requirement, finding)));
    }

    /** Names this task in {@code finding}, unless that belongs to a cell or an experiment, or cites nothing. */
    public Finding addTask(Finding finding) {
        return finding.cell() == null
                        && finding.experiment() == null
                        && (finding.step() != null || !finding.records().isEmpty())
                ? finding.withTask(task)
                : finding;
    }

    /** Makes the row of a declared capability inapplicable. */
    public void markUntested(Requirement requirement) {
        rows.remove(requirement);
        inapplicableReasons.putIfAbsent(requirement, Reason.CAPABILITY_NOT_TESTED);
    }

    private static Finding describeLimit(Recorded<LimitExceeded> record) {
        return Finding.createForRun(
                Reason.LIMIT_EXCEEDED,
                "The engine exceeded isolation.%s on agent %s: %s."
                        .formatted(
                                record.event().limit(),
                                record.getAgent(),
                                record.event().usage()),
                record.id());
    }

    private static Finding describeAbandonment(Recorded<PhaseAbandoned> record) {
        Phase phase = record.event().phase();
        return Finding.createForRun(
                phase == Phase.SERVICES || phase == Phase.HOSTS ? Reason.ENGINE_NOT_STARTED : Reason.RUN_ABANDONED,
                "Agent %s abandoned the %s phase: %s"
                        .formatted(
                                record.getAgent(),
                                Messages.formatConstant(phase),
                                Messages.abbreviateLines(record.event().cause())),
                record.id());
    }

    /** As the other overload, for findings that count only together with this task. */
    public void runCheck(Requirement requirement, Consumer<Consumer<Finding>> check) {
        runCheck(requirement, finding -> new RetainedFinding(requirement, finding, Retention.DISCARDED), check);
    }

    /** Gives {@code check} a consumer for the findings of {@code requirement}, unless that is inapplicable. */
    public void runCheck(
            Requirement requirement, Function<Finding, RetainedFinding> classifier, Consumer<Consumer<Finding>> check) {
        if (rows.containsKey(requirement)) {
            try {
                check.accept(finding -> addFinding(classifier.apply(finding)));
            } catch (RuntimeException e) {
                addOnce(requirement, describeFailure(e.toString()));
            }
        }
    }

    private void addFinding(RetainedFinding retained) {
        Requirement requirement = retained.requirement();
        Finding finding = addTask(retained.finding());
        Retention retention = retained.retention();
        Optional<Finding> resolved = resolveFinding(requirement, finding, retention);
        resolved.ifPresent(counted -> addResolvedFinding(requirement, counted));
        if (resolved.isPresent() || retention == Retention.UNDECIDED) {
            lastingFindings.addFinding(new RetainedFinding(requirement, finding, retention));
        }
    }

    /** Notes that the last check of {@code requirement} has run. The first row to finish must be {@code evidence-complete}. */
    public void finishRow(Requirement requirement) {
        finishedRows.add(requirement);
    }

    /** Runs the last check of {@code requirement}. */
    public void finishRow(Requirement requirement, Consumer<Consumer<Finding>> check) {
        runCheck(requirement, check);
        finishRow(requirement);
    }

    /** Blocks every row that has not finished. */
    public void failUnfinishedRows(String cause) {
        for (Requirement requirement : rows.keySet()) {
            if (finishedRows.add(requirement)) {
                addOnce(requirement, describeFailure(cause));
            }
        }
    }

    private static Finding describeFailure(String cause) {
        return Finding.createForRun(
                Reason.CHECKER_FAILED, "The check did not finish: " + Messages.abbreviateText(cause));
    }

    public FindingCollector getRow(Requirement requirement) {
        return Objects.requireNonNull(rows.get(requirement));
    }

    /** Numbers the findings by the precedence of their reasons. One that is in several rows has one id. */
    public List<RequirementResult> createResults() {
        List<RequirementResult> results =
                Stream.of(Requirement.values()).map(this::createResult).toList();
        List<Finding> findings = Finding.listDistinctFindings(results);
        return results.stream()
                .map(result -> new RequirementResult(
                        result.id(),
                        result.status(),
                        result.reason(),
                        result.message(),
                        result.findingCount(),
                        result.findings().stream()
                                .map(finding -> finding.withId("F" + (findings.indexOf(finding) + 1)))
                                .toList()))
                .toList();
    }

    private RequirementResult createResult(Requirement requirement) {
        Reason inapplicableReason = inapplicableReasons.get(requirement);
        if (inapplicableReason != null) {
            return new RequirementResult(
                    requirement,
                    Status.INAPPLICABLE,
                    inapplicableReason,
                    inapplicableReason.getDescription(),
                    0,
                    List.of());
        }
        exceededLimit.ifPresent(finding -> addOnce(requirement, finding));
        abandonment
                .filter(finding ->
                        finding.reason() == Reason.ENGINE_NOT_STARTED || requirement == Requirement.NO_LOST_EFFECT)
                .ifPresent(finding -> addOnce(requirement, finding));
        skippedWork
                .filter(_ -> requirement != Requirement.EVIDENCE_COMPLETE)
                .ifPresent(finding -> addOnce(requirement, finding));
        if (!finishedRows.contains(requirement)) {
            addOnce(requirement, Finding.createForRun(Reason.NOT_JUDGED, "The requirement has no checker."));
        }
        if (lacksEvidence(requirement)) {
            addOnce(
                    requirement,
                    Finding.createForRun(
                            Reason.EVIDENCE_INCOMPLETE, "Findings that rest on the absence of a record are void."));
        }
        if (dependsOnStalls(getRow(requirement).getReason())) {
            harnessStall.ifPresent(finding -> addOnce(requirement, finding));
        }
        return getRow(requirement).createResult(requirement);
    }

    private boolean lacksEvidence(Requirement requirement) {
        return requirement != Requirement.EVIDENCE_COMPLETE
                && getRow(Requirement.EVIDENCE_COMPLETE).getReason().getStatus() == Status.RUNNER_BLOCKED;
    }

    /** A mismatch in streams that lack no record shows a defect of the harness, whose seals and watermarks then prove nothing. */
    private boolean isIrrefutable(Finding finding, Retention retention) {
        FindingCollector evidence = getRow(Requirement.EVIDENCE_COMPLETE);
        boolean isRecorderDefective =
                (evidence.hasReason(Reason.CANARY_MISMATCH) || evidence.hasReason(Reason.FAULT_LOG_MISMATCH))
                        && !(hasUnclosedStream
                                || evidence.hasReason(Reason.STREAM_DEFECTIVE)
                                || evidence.hasReason(Reason.RECORDS_MISSING));
        return !evidence.hasReason(Reason.CANARY_INFLATED)
                && (PROVEN_BY_PRESENCE.contains(finding.reason())
                        || (retention == Retention.COUNTED && !isRecorderDefective));
    }

    /** Returns what {@code finding} counts as in its row, given this task's evidence: itself, the cause of an omission, or nothing. */
    public Optional<Finding> resolveFinding(Requirement requirement, Finding finding, Retention retention) {
        Optional<Finding> omissionCause = exceededLimit.or(() -> abandonment).or(() -> skippedWork);
        if (omissionCause.isPresent() && OMISSIONS.contains(finding.reason())) {
            return omissionCause;
        }
        boolean isAbsenceVoid = lacksEvidence(requirement)
                || ((exceededLimit.isPresent() || hasUnclosedStream) && requirement != Requirement.EVIDENCE_COMPLETE);
        return Optional.of(finding)
                .filter(_ -> retention != Retention.UNDECIDED && (!isAbsenceVoid || isIrrefutable(finding, retention)));
    }

    private void addOnce(Requirement requirement, Finding finding) {
        if (!getRow(requirement).hasReason(finding.reason())) {
            publishFinding(requirement, finding);
        }
    }

    private void publishFinding(Requirement requirement, Finding finding) {
        getRow(requirement).addFinding(finding);
        listener.acceptFinding(requirement, finding);
    }
}
