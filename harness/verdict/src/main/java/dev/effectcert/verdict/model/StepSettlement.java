package dev.effectcert.verdict.model;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;

/** Says whether a step was settled, by the definition that decides its repeats. */
public final class StepSettlement {
    private static final String REPEAT_ID = "synthetic repeat";

    private StepSettlement() {}

    /** Returns whether the proven facts settle {@code step}, which has an earlier attempt, by the time of {@code record} of the same agent. */
    public static boolean isSettledAt(RunHistory history, StepRecords step, EvidenceRecord record) {
        Attempt first = step.getAttempts().getFirst().event();
        // The judge selects only the facts before a step's last attempt.
        Attempt repeat =
                new Attempt(first.step(), first.sender(), first.logicalId(), REPEAT_ID, REPEAT_ID, first.payload());
        StepRecords repeated =
                step.withRecord(new EvidenceRecord(record.id(), record.timeNs(), repeat), history.steps());
        Premises premises = Premises.createProven(history.plan());
        return new ExecutorFinder(history, repeated, premises)
                .listExecutions(new EngineTraits(false, false, false, 0)).stream()
                        .anyMatch(owners ->
                                owners.get().getFirst().findSettlementNs(premises.timeouts()) <= record.timeNs());
    }
}
