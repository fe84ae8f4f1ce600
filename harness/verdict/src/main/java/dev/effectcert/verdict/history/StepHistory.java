package dev.effectcert.verdict.history;

import dev.effectcert.evidence.EvidenceRecord;
import java.util.List;

/**
 * A step's own records, those of its workflow, and the faults, exits and stalls that touched its executors meanwhile.
 *
 * @param entries in time order
 */
public record StepHistory(int step, List<Entry> entries) {

    /**
     * A record on the step's timeline, which is the clock of the agent that started the step's workflow.
     *
     * @param uncertaintyNs the true time is within this much of {@code timeNs}; 0 for that agent's own records, and
     *     {@link Long#MAX_VALUE} if no clock marker bounds it
     */
    public record Entry(EvidenceRecord record, long timeNs, long uncertaintyNs) {}
}
