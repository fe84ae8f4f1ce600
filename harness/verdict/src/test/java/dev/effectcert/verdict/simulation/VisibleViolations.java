package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.simulation.EngineDesign.Expiry;
import dev.effectcert.verdict.simulation.EvidenceLog.Entry;
import dev.effectcert.verdict.simulation.RecordedIncidents.Incident;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides whether the records alone show that a step broke its guarantee. Each rule is a sufficient condition, and
 * counts any recorded incident near the step as a loss, so it demands less than a judge can prove.
 */
final class VisibleViolations {
    enum Rule {
        /** The guarantee forbids every repeat, or every missing effect. */
        FORBIDDEN_BY_GUARANTEE,
        /** Of two executions, neither had an incident after its step was claimable and before the other sent. */
        NO_LOSS,
        /** An undisturbed host first sent after the workflow was reported complete. */
        AFTER_COMPLETION,
        /** Every incident was an exit, and there were fewer of them than repeats. */
        TOO_FEW_LOSSES,
        /** No incident touched a host that can have claimed the abandoned step. */
        ABANDONED_WITHOUT_LOSS
    }

    /** Exceeds the error of the clock markers, the delay of any record and the duration of an undisturbed step. */
    private static final long MARGIN_NS = 150 * RandomSource.MILLISECOND_NS;

    private final Context context;
    private final EngineDesign design;
    private final List<Incident> incidents;
    private final int step;
    private final long claimableNs;
    private final long completionNs;

    VisibleViolations(Context context, int step) {
        this.context = context;
        this.step = step;
        design = context.design();
        incidents = new RecordedIncidents(context).listIncidents(step);
        PlannedWorkflow workflow = context.plan().getWorkflowOfStep(step);
        // An at-most-once engine can abandon a dependency, and its displaced owner can send after this step began.
        claimableNs = Steps.listDependencies(context.plan(), step).stream()
                .filter(_ -> design.isEffectivelyOnce())
                .flatMap(dependency -> streamAttempts(dependency).limit(1))
                .mapToLong(Entry::timeNs)
                .filter(timeNs -> streamAttempts(step).allMatch(attempt -> attempt.timeNs() > timeNs))
                .reduce(context.truth().getEarliestStartNs(step), Math::max);
        completionNs = workflow.isSchedule()
                ? TimeRange.INFINITY_NS
                : context.log()
                        .streamEntries(WorkflowCompleted.class)
                        .filter(entry -> entry.event().workflow() == workflow.index())
                        .mapToLong(Entry::timeNs)
                        .findFirst()
                        .orElseThrow();
    }

    Optional<Rule> findRule() {
        Map<String, Entry<Attempt>> firstAttempts = new LinkedHashMap<>();
        streamAttempts(step)
                .forEach(entry -> firstAttempts.putIfAbsent(entry.event().executionId(), entry));
        List<Entry<Attempt>> executions = new ArrayList<>(firstAttempts.values());
        if (executions.size() == 1) {
            return Optional.empty();
        }
        if (executions.isEmpty() && design.isAtMostOnce()) {
            return Optional.of(Rule.ABANDONED_WITHOUT_LOSS).filter(_ -> !mayHaveLostClaimant());
        }
        if (executions.isEmpty() || !design.isEffectivelyOnce()) {
            return Optional.of(Rule.FORBIDDEN_BY_GUARANTEE);
        }
        for (int index = 1; index < executions.size(); index++) {
            Entry<Attempt> later = executions.get(index);
            if (executions.subList(0, index).stream()
                    .anyMatch(earlier -> !mayReplace(later, earlier) && !mayReplace(earlier, later))) {
                return Optional.of(Rule.NO_LOSS);
            }
            if (beganAfterCompletion(later)) {
                return Optional.of(Rule.AFTER_COMPLETION);
            }
        }
        return Optional.of(Rule.TOO_FEW_LOSSES).filter(_ -> hasTooFewLosses(executions));
    }

    private boolean mayHaveLostClaimant() {
        Optional<Sender> claimant =
                streamGateEntries().map(entry -> entry.event().sender()).findFirst();
        return mayTimeOut(completionNs)
                || streamIncidents(completionNs)
                        .anyMatch(
                                incident -> claimant.map(incident::touchesHost).orElse(true));
    }

    private boolean mayReplace(Entry<Attempt> successor, Entry<Attempt> predecessor) {
        Sender owner = predecessor.event().sender();
        // A draining host that first sends after its successor was not lost to its stop.
        boolean sentAfterSuccessor = predecessor.timeNs() > successor.timeNs() + MARGIN_NS;
        long endNs = Math.min(Math.min(successor.timeNs(), completionNs), findSettlementNs(predecessor));
        return mayTimeOut(endNs)
                || mayBeLateGrant(owner, predecessor.timeNs(), endNs)
                || streamIncidents(endNs)
                        .filter(incident -> !(sentAfterSuccessor && incident.isStopOf(owner)))
                        .anyMatch(incident -> incident.touchesHost(owner));
    }

    /** Returns when a dependent step had begun and {@code takeoverTimeout} had passed since the execution's ack. */
    private long findSettlementNs(Entry<Attempt> execution) {
        Sender owner = execution.event().sender();
        boolean isAckedPromptly = context.log()
                .streamEntries(AckAnomaly.class)
                .noneMatch(entry ->
                        entry.event().step() == step && entry.event().sender().equals(owner));
        if (!isAckedPromptly || !design.sendsHeartbeats()) {
            return Long.MAX_VALUE;
        }
        long healthyUntilNs = execution.timeNs() + context.getStallThresholdNs() + design.takeoverTimeoutNs();
        return context.log()
                .streamEntries(Attempt.class)
                .filter(entry -> entry.event().sender().isEngineHost()
                        && Steps.listDependencies(context.plan(), entry.event().step())
                                .contains(step))
                .mapToLong(entry -> Math.max(entry.timeNs(), healthyUntilNs))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** A host that has not just been delayed began its execution just before it sent it or entered its gate. */
    private boolean beganAfterCompletion(Entry<Attempt> execution) {
        long beginNs = streamGateEntries()
                .filter(entry ->
                        entry.event().executionId().equals(execution.event().executionId()))
                .mapToLong(Entry::timeNs)
                .reduce(execution.timeNs(), Math::min);
        // An owner whose message was held may have requests left, for which the rules allow half a lease.
        Sender sender = execution.event().sender();
        boolean wasIntercepted = streamAttempts(step)
                        .noneMatch(other -> other.event().sender().equals(sender) && other.timeNs() < beginNs)
                && context.log()
                        .streamEntries(MessageHeld.class)
                        .filter(hold -> hold.event().sender().equals(sender))
                        .mapToLong(hold -> hold.timeNs() - hold.event().durationNs())
                        .anyMatch(startNs -> claimableNs - MARGIN_NS < startNs && startNs < completionNs);
        long leaseNs = design.hasTakeover()
                ? design.takeoverTimeoutNs()
                : context.plan().getManifest().timings().recoveryDeadline().toNanos();
        long undisturbedSinceNs = beginNs - (wasIntercepted ? leaseNs / 2 : context.getStallThresholdNs()) - MARGIN_NS;
        return undisturbedSinceNs > completionNs
                && !mayBeFromOutbox(execution)
                && !mayBeLateGrant(execution.event().sender(), beginNs, completionNs)
                && streamIncidents(beginNs)
                        .noneMatch(incident -> incident.endNs() >= undisturbedSinceNs
                                && incident.touchesHost(execution.event().sender()));
    }

    /** The store may have granted the step to a long poll a lease before {@code endNs}, and delayed the reply. */
    private boolean mayBeLateGrant(Sender sender, long beginNs, long endNs) {
        return context.log()
                .streamEntries(ServiceDelayed.class)
                .filter(wait -> wait.event().sender().equals(sender)
                        && wait.timeNs() <= beginNs
                        && wait.timeNs() >= beginNs - MARGIN_NS)
                .anyMatch(wait -> {
                    long grantNs =
                            Math.max(claimableNs, wait.timeNs() - wait.event().longestWaitNs());
                    return wait.timeNs() - grantNs >= design.takeoverTimeoutNs() / 2
                            && grantNs + design.takeoverTimeoutNs() <= endNs;
                });
    }

    /** An earlier incarnation of the sender sent the previous step, and may have saved this one before it exited. */
    private boolean mayBeFromOutbox(Entry<Attempt> execution) {
        Sender sender = execution.event().sender();
        return !context.plan().isGated(step)
                && Steps.listDependencies(context.plan(), step).stream()
                        .flatMap(this::streamAttempts)
                        .map(attempt -> attempt.event().sender())
                        .filter(earlier ->
                                earlier.host() == sender.host() && earlier.incarnation() < sender.incarnation())
                        .filter(earlier -> streamAttempts(step)
                                .noneMatch(attempt -> attempt.event().sender().equals(earlier)))
                        .anyMatch(earlier -> streamIncidents(completionNs)
                                .anyMatch(exit -> exit.isExit() && earlier.equals(exit.sender())));
    }

    private boolean hasTooFewLosses(List<Entry<Attempt>> executions) {
        long endNs = executions.getLast().timeNs();
        List<Incident> losses = streamIncidents(endNs)
                .filter(incident -> executions.stream()
                        .anyMatch(execution ->
                                incident.touchesHost(execution.event().sender())))
                .toList();
        return !mayTimeOut(endNs)
                && executions.stream()
                        .noneMatch(execution -> mayBeLateGrant(execution.event().sender(), execution.timeNs(), endNs))
                && losses.stream().allMatch(Incident::isExit)
                && countExitLosses(losses) < executions.size() - 1;
    }

    /** A process that gives a step up at its stop can enter its gate again, and lose that execution at its exit. */
    private long countExitLosses(List<Incident> exits) {
        return exits.stream()
                .map(Incident::sender)
                .distinct()
                .mapToLong(sender -> exits.stream()
                                .filter(exit -> exit.isStopOf(sender))
                                .anyMatch(stop -> streamGateEntries()
                                        .filter(entry -> entry.event().sender().equals(sender))
                                        .skip(1)
                                        .anyMatch(entry -> entry.timeNs() > stop.startNs()))
                        ? 2
                        : 1)
                .sum();
    }

    private boolean mayTimeOut(long endNs) {
        return design.expiry() == Expiry.STEP_TIMEOUT && endNs - claimableNs + MARGIN_NS >= design.takeoverTimeoutNs();
    }

    /** A workflow's or host's lease may have aged before the step was claimable, so earlier incidents count too. */
    private Stream<Incident> streamIncidents(long endNs) {
        long startNs = claimableNs - design.takeoverTimeoutNs() - MARGIN_NS;
        return incidents.stream()
                .filter(incident -> incident.endNs() >= startNs && incident.startNs() <= endNs + MARGIN_NS);
    }

    private Stream<Entry<Attempt>> streamAttempts(int attemptedStep) {
        return context.log()
                .streamEntries(Attempt.class)
                .filter(entry -> entry.event().step() == attemptedStep);
    }

    private Stream<Entry<GateEntered>> streamGateEntries() {
        return context.log()
                .streamEntries(GateEntered.class)
                .filter(entry -> entry.event().step() == step);
    }
}
