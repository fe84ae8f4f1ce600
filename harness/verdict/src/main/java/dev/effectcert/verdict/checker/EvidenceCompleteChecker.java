package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.CellEvent.CellStopped;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Checks {@code evidence-complete}: streams, record sequences, canaries, and the fault log against the plan. */
record EvidenceCompleteChecker(RunHistory history, ControlCounter controls) implements Checker {
    private static final List<List<Class<?>>> FAULT_LIFE_CYCLES = List.of(
            List.of(FaultSkipped.class),
            List.of(FaultStarted.class, FaultSkipped.class),
            List.of(FaultStarted.class, FaultLanded.class, FaultHealed.class));

    @Override
    public void checkRun(Consumer<Finding> findings) {
        for (Recorded<HarnessFailed> failure : history.log().listEvents(HarnessFailed.class)) {
            findings.accept(Finding.createForRun(
                    Reason.HARNESS_FAILED,
                    "Agent %s recorded: %s"
                            .formatted(
                                    failure.getAgent(),
                                    Messages.abbreviateText(failure.event().cause())),
                    failure.id()));
        }
        if (isFencedAfterEngineFailure()) {
            return;
        }
        for (String defect : history.streams().listDefects()) {
            findings.accept(Finding.createForRun(Reason.STREAM_DEFECTIVE, "Stream " + Messages.abbreviateText(defect)));
        }
        for (int agent = 0; agent < history.run().agentCount(); agent++) {
            checkSequences(agent, findings);
            checkCanaries(agent, findings);
        }
        history.plan().getFaults().forEach(fault -> checkFault(fault, findings));
        history.log().getRecordsByFault().forEach((fault, records) -> {
            if (fault < 0 || fault >= history.plan().getFaults().size()) {
                findings.accept(Finding.createForRun(
                        Reason.FAULT_LOG_MISMATCH,
                        "Fault %s is not in the plan.".formatted(fault),
                        records.getFirst().id()));
            }
        });
    }

    /** The coordinator does not wait for the seal of a task whose engine is gone, so the open streams are no fault of the lab. */
    private boolean isFencedAfterEngineFailure() {
        return history.streams().hasUnclosedStream()
                && !history.streams().hasDamagedStream()
                && EngineFailures.hasEndedTask(history);
    }

    private void checkSequences(int agent, Consumer<Finding> findings) {
        BitSet sequences = history.streams().getSequences(agent);
        int missingCount = sequences.length() - sequences.cardinality();
        if (missingCount > 0) {
            findings.accept(Finding.createForRun(
                    Reason.RECORDS_MISSING,
                    "Agent %s lacks %s records, the first at sequence %s."
                            .formatted(agent, missingCount, sequences.nextClearBit(0))));
        }
        List<RecordId> seals = history.log().listEvents(Sealed.class, agent).stream()
                .map(Recorded::id)
                .toList();
        if (!seals.equals(List.of(new RecordId(agent, sequences.length() - 1L)))) {
            findings.accept(new Finding(
                    Reason.RECORDS_MISSING,
                    null,
                    "The %s records of agent %s do not end with its only seal."
                            .formatted(sequences.cardinality(), agent),
                    seals));
        }
    }

    private void checkCanaries(int agent, Consumer<Finding> findings) {
        BitSet testedShards = new BitSet();
        for (Recorded<CanaryPlanted> record : history.log().listEvents(CanaryPlanted.class, agent)) {
            CanaryPlanted canary = record.event();
            // Only a canary with both a duplicate and a retry shows that the judge tells them apart.
            if (canary.effectCount() > 1 && canary.attemptCount() > canary.effectCount()) {
                testedShards.set(canary.shard());
            }
            if (!controls.isFound(canary)) {
                ControlCounter.StepCounts found = controls.countCanary(canary);
                findings.accept(Finding.createForRun(
                        found.executions() > canary.effectCount() ? Reason.CANARY_INFLATED : Reason.CANARY_MISMATCH,
                        "Canary %s was planted as %s effects in %s attempts, but found as %s in %s."
                                .formatted(
                                        canary.step(),
                                        canary.effectCount(),
                                        canary.attemptCount(),
                                        found.effects(),
                                        found.attempts()),
                        record.id()));
            }
        }
        int untestedShard = testedShards.nextClearBit(0);
        if (untestedShard < history.run().shardCount() && !isSealedEarly()) {
            findings.accept(Finding.createForRun(
                    Reason.PLAN_INCOMPLETE,
                    "Agent %s planted no canary through shard %s.".formatted(agent, untestedShard)));
        }
    }

    /** A stopped cell gives no coverage, so its task waits for nothing. */
    private boolean isSealedEarly() {
        return !history.run().hasMainDeployment()
                && history.log().listEvents(InCell.class).stream()
                        .anyMatch(envelope -> envelope.event().event() instanceof CellStopped);
    }

    private void checkFault(Fault fault, Consumer<Finding> findings) {
        List<EvidenceRecord> records = history.log().getRecordsByFault().getOrDefault(fault.id(), List.of());
        List<Class<?>> lifeCycle = records.stream()
                .<Class<?>>map(record -> record.event().getClass())
                .toList();
        List<RecordId> ids = records.stream().map(EvidenceRecord::id).toList();
        if (history.log().getFaultEndNs(fault) == TimeRange.INFINITY_NS) {
            findings.accept(Finding.createForStep(
                    Reason.PLAN_INCOMPLETE,
                    fault.step(),
                    "has fault %s, which was neither healed nor skipped".formatted(fault.id()),
                    ids));
        } else if (!FAULT_LIFE_CYCLES.contains(lifeCycle)
                || !records.stream().allMatch(record -> matchesPlan(fault, record))) {
            findings.accept(Finding.createForStep(
                    Reason.FAULT_LOG_MISMATCH,
                    fault.step(),
                    "has fault %s, whose records have the wrong order, agent or targets".formatted(fault.id()),
                    ids));
        }
    }

    private boolean matchesPlan(Fault fault, EvidenceRecord record) {
        if (record.id().agent() != history.run().getAgentOfFault(fault)) {
            return false;
        }
        if (!(record.event() instanceof FaultStarted start)) {
            return true;
        }
        List<Integer> hosts = start.targets().stream().map(Sender::host).toList();
        return fault.role() == Fault.Role.EXECUTOR
                ? hosts.size() == 1
                : fault.hosts().containsAll(hosts);
    }
}
