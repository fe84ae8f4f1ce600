package dev.effectcert.evidence;

import dev.effectcert.evidence.event.ClaimEvent;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RecordId;

/**
 * One observation by an agent.
 *
 * @param timeNs on that agent's monotonic clock, since it joined the run
 */
public record EvidenceRecord(RecordId id, long timeNs, Event event) {
    /** Returns the step of an attempt, a refusal, an ack anomaly or a claim event. Returns -1 for any other record. */
    public int getStep() {
        // A pattern switch is a chain of method handles until it is optimized, and this runs for every record.
        if (event instanceof Attempt attempt) {
            return attempt.step();
        }
        if (event instanceof AckAnomaly anomaly) {
            return anomaly.step();
        }
        if (event instanceof AttemptRefused refusal) {
            return refusal.step();
        }
        return event instanceof ClaimEvent claim ? claim.step() : -1;
    }
}
