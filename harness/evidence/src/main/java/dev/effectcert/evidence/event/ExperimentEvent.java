package dev.effectcert.evidence.event;

import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The traces and experiments of a cell, which runs one experiment or one batch at a time. An {@code injection} is an index into the
 * injections of the experiment that started last, or of the one at {@code batchIndex} in the batch that did.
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

    /** The {@code experiments} share their faults. The next declared workflows are the ones under test, in the same order. */
    record BatchStarted(List<Experiment> experiments) implements ExperimentEvent {}

    /** The progress of one injection. */
    sealed interface InjectionEvent extends ExperimentEvent {
        int injection();

        /** Is null for an experiment that runs alone. */
        @Nullable
        Integer batchIndex();
    }

    /** Recorded before the action is applied, while the host's message or request is still held. */
    record PointReached(int injection, int host, @Nullable Integer batchIndex) implements InjectionEvent {
        public PointReached(int injection, int host) {
            this(injection, host, null);
        }
    }

    /** The action is in effect. Its own records, such as those of a fault or a held message, prove that. */
    record ActionApplied(int injection, @Nullable Integer batchIndex) implements InjectionEvent {
        public ActionApplied(int injection) {
            this(injection, null);
        }
    }

    /** The engine gave the action nothing to act on. This may follow {@link ActionApplied}, and then supersedes it. */
    record ActionInapplicable(
            int injection, String cause, @Nullable Integer batchIndex) implements InjectionEvent {
        public ActionInapplicable(int injection, String cause) {
            this(injection, cause, null);
        }
    }

    /**
     * Recorded before the action is healed.
     *
     * @param timedOut whether the event that it awaited did not occur
     */
    record ActionReleased(
            int injection, boolean timedOut, @Nullable Integer batchIndex) implements InjectionEvent {
        public ActionReleased(int injection, boolean timedOut) {
            this(injection, timedOut, null);
        }
    }

    /**
     * An action of the experiment at {@code batchIndex} caused or shared an event that names no workflow, such as a fault or a held
     * message. Recorded before the batch ends, once for each such event.
     */
    record ActionRecorded(int batchIndex, String eventDigest) implements ExperimentEvent {
        public static ActionRecorded create(int batchIndex, Event event) {
            return new ActionRecorded(batchIndex, digestEvent(event));
        }

        public static String digestEvent(Event event) {
            String digest = Sha256.digestBytes(Json.encode(event));
            return event.getClass().getSimpleName() + ":" + digest.substring(digest.length() - 16);
        }
    }

    /** The last requests to services and peers about the workflow under test. Reports show them, and the judge ignores them. */
    record RequestsObserved(int workflow, List<ObservedRequest> requests) implements ExperimentEvent {}

    /** Every action is healed, and the workflows are complete or the experiment or the batch has stopped waiting for them. */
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
