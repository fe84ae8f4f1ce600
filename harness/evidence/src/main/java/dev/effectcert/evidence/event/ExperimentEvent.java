package dev.effectcert.evidence.event;

import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Trace;
import java.util.List;

/**
 * The traces and experiments of a cell, which runs one at a time. An {@code injection} is an index into the injections
 * of the experiment that started last.
 */
public sealed interface ExperimentEvent extends Event {

    /** The run will trace each of {@code bases}. A pass needs a {@link WorkflowTraced} for those without a fault. */
    record TracesPlanned(List<Experiment> bases) implements ExperimentEvent {}

    record WorkflowTraced(Trace trace) implements ExperimentEvent {}

    record TraceFailed(Experiment base, String cause) implements ExperimentEvent {}

    /**
     * The run has {@code experiments}. Recorded before any of them starts, in as many parts as necessary.
     *
     * @param required whether a pass needs each of them to land or to be inapplicable
     */
    record ExperimentsPlanned(List<Experiment> experiments, boolean required) implements ExperimentEvent {}

    /** Recorded before its workflows are declared. The first of them is the one under test. */
    record ExperimentStarted(Experiment experiment) implements ExperimentEvent {}

    /** Recorded before the action is applied, while the host's message or request is still held. */
    record PointReached(int injection, int host) implements ExperimentEvent {}

    /** The action is in effect. Its own records, such as those of a fault or a held message, prove that. */
    record ActionApplied(int injection) implements ExperimentEvent {}

    /** The engine gave the action nothing to act on. This may follow {@link ActionApplied}, and then supersedes it. */
    record ActionInapplicable(int injection, String cause) implements ExperimentEvent {}

    /**
     * Recorded before the action is healed.
     *
     * @param timedOut whether the event that it awaited did not occur
     */
    record ActionReleased(int injection, boolean timedOut) implements ExperimentEvent {}

    /** The last requests to services and peers about the workflow under test. Reports show them, and the judge ignores them. */
    record RequestsObserved(int workflow, List<ObservedRequest> requests) implements ExperimentEvent {}

    /** Every action is healed, and the workflows are complete or the experiment has stopped waiting for them. */
    record ExperimentEnded() implements ExperimentEvent {}

    /** {@code count} consecutive requests of one host, with one shape and one kind of reply. */
    record ObservedRequest(int host, String shape, Reply reply, int count, long firstTimeNs, long lastTimeNs) {
        public enum Reply {
            ROWS,
            /** No rows, null or zero. */
            EMPTY,
            ERROR,
            UNCLASSIFIED,
            MISSING
        }
    }
}
