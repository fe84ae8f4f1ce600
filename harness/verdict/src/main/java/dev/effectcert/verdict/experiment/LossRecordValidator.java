package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.RequestsProfiled;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.verdict.timeline.AgentActivity;
import dev.effectcert.verdict.timeline.CellTraits;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Tells whether every excuse that a repeat in a cell of a lost task can have is on record. Most are recorded only when they end. */
final class LossRecordValidator {
    private final CellEvidence cell;
    private final Collection<ExperimentAttempt> attempts;
    private final long endNs;

    /** Those that the agent outlived, without a gap, by the time that its probes take to record a stall that has ended. */
    private final List<EvidenceRecord> records;

    LossRecordValidator(CellEvidence cell, Collection<ExperimentAttempt> attempts, AgentActivity activity) {
        this.cell = cell;
        this.attempts = attempts;
        endNs = activity.completeUntilNs() - cell.getPlan().getStallThreshold().toNanos();
        records = cell.getRecords().stream()
                .filter(record -> record.timeNs() <= endNs)
                .toList();
    }

    /** The workflow of {@code step} was declared at {@code declarationNs}. */
    boolean areComplete(int step, long declarationNs) {
        List<EvidenceRecord> effects = cell.getRecords().stream()
                .filter(record -> record.event() instanceof Attempt attempt && attempt.step() == step)
                .toList();
        if (effects.isEmpty()) {
            return false;
        }
        long repeatNs = effects.getLast().timeNs();
        Set<Sender> executors = findPossibleExecutors(step, effects);
        // A disk stall gets its first record up to 1.5 stall thresholds after it began.
        return repeatNs + cell.getPlan().getStallThreshold().toNanos() <= endNs
                && attempts.stream()
                        .filter(attempt -> attempt.records().getFirst().timeNs() <= repeatNs)
                        .allMatch(this::hasEnded)
                && !executors.isEmpty()
                && executors.stream().allMatch(executor -> hasEndedStall(executor, repeatNs))
                && !mayHaveLongPoll(executors, new TimeRange(declarationNs, repeatNs));
    }

    /** An experiment ends with each of its holds released and recorded. */
    private boolean hasEnded(ExperimentAttempt attempt) {
        RecordId start = attempt.records().getFirst().id();
        return records.stream()
                .anyMatch(record ->
                        record.event() instanceof ExperimentEnded && record.id().compareTo(start) > 0);
    }

    /** Without a gate entry, any host can have produced the delivery that another sent from an outbox. */
    private Set<Sender> findPossibleExecutors(int step, List<EvidenceRecord> effects) {
        Map<String, Sender> entrants = new HashMap<>();
        Set<Sender> readySenders = new HashSet<>();
        for (EvidenceRecord record : cell.getRecords()) {
            if (record.event() instanceof GateEntered entry && entry.step() == step) {
                entrants.put(entry.executionId(), entry.sender());
            } else if (record.event() instanceof HostReady ready
                    && record.timeNs() <= effects.getLast().timeNs()) {
                readySenders.add(ready.sender());
            }
        }
        return effects.stream().allMatch(effect -> entrants.containsKey(((Attempt) effect.event()).executionId()))
                ? Set.copyOf(entrants.values())
                : readySenders;
    }

    /** A stall is on record once its host has exited, or has run a later workflow that was then reported complete. */
    private boolean hasEndedStall(Sender executor, long repeatNs) {
        Set<Integer> laterWorkflows = new HashSet<>();
        Set<Integer> ownWorkflows = new HashSet<>();
        for (EvidenceRecord record : records) {
            switch (record.event()) {
                case HostExited exit
                when exit.sender().equals(executor) -> {
                    return true;
                }
                case WorkflowDeclared declared
                when record.timeNs() > repeatNs ->
                    laterWorkflows.add(declared.workflow().index());
                case Attempt attempt
                when attempt.sender().equals(executor) ->
                    ownWorkflows.add(
                            cell.getPlan().getWorkflowOfStep(attempt.step()).index());
                case WorkflowCompleted completed
                when laterWorkflows.contains(completed.workflow()) && ownWorkflows.contains(completed.workflow()) -> {
                    return true;
                }
                default -> {}
            }
        }
        return false;
    }

    /** A long poll can grant a step to a paused host, and it may take the quiet window to show that a wait is one. */
    private boolean mayHaveLongPoll(Set<Sender> executors, TimeRange period) {
        CellTraits traits = CellTraits.fromProfiles(records.stream()
                .flatMap(record ->
                        record.event() instanceof RequestsProfiled profile ? Stream.of(profile) : Stream.empty())
                .toList());
        return cell.getRecords().stream()
                .anyMatch(record -> record.event() instanceof ServiceDelayed delay
                        && executors.contains(delay.sender())
                        && !traits.isClassified(delay.request())
                        && period.overlapsRange(new TimeRange(record.timeNs() - delay.durationNs(), record.timeNs())));
    }
}
