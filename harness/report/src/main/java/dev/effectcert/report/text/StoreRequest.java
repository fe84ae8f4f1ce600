package dev.effectcert.report.text;

import dev.effectcert.evidence.event.ExperimentEvent.ObservedRequest;

/** A host's request to a service or a peer, as it was observed and as a history lists it. */
public record StoreRequest(ObservedRequest observed, StepEvent event) {
    /** Returns the latest time up to {@code limitNs} at which it is known to have been sent. It stands for a series. */
    long getLastTimeNs(long limitNs) {
        return observed.lastTimeNs() <= limitNs ? observed.lastTimeNs() : observed.firstTimeNs();
    }

    boolean mayHaveChangedState() {
        return observed.reply() == ObservedRequest.Reply.ROWS || observed.reply() == ObservedRequest.Reply.UNCLASSIFIED;
    }
}
