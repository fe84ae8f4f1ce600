package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Recorded;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Matches the repeats and abandonments of a run's steps to losses. Thread-safe. */
public final class OwnershipModel {
    private final RunHistory history;
    private final EngineTimeouts timeouts;
    private final boolean relaysDeliveries;

    /** {@code relaysDeliveries} is whether a host was seen to be the first to send another host's execution. */
    public OwnershipModel(RunHistory history, EngineTimeouts timeouts, boolean relaysDeliveries) {
        this.history = history;
        this.timeouts = timeouts;
        this.relaysDeliveries = relaysDeliveries;
    }

    /** Returns a distinct, earlier loss of an admitted type for each repeat of {@code step}, if there is such a match. */
    public Optional<List<Loss>> matchRepeats(StepRecords step, Search search, Predicate<Loss.Type> isAdmitted) {
        return new LossMatcher(history.clocks(), timeouts, search, isAdmitted)
                .matchRepeats(new OwnershipBuilder(history, step, timeouts, search.getCertainty())
                        .listExecutions(relaysDeliveries));
    }

    /** Returns whether an executor of {@code step} was lost after {@code opening} and before {@code end}. */
    public boolean matchAbandonment(StepRecords step, Recorded<?> opening, Recorded<?> end, Search search) {
        return new LossMatcher(history.clocks(), timeouts, search, _ -> true)
                .matchAbandonment(new OwnershipBuilder(history, step, timeouts, search.getCertainty())
                        .listAbandoners(opening, end));
    }
}
