package dev.effectcert.agent.api;

import dev.effectcert.evidence.Phase;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An agent's view of its part of a run. The counts are for display; only the sealed evidence is judged.
 *
 * @param phase the last phase entered, or null before the first
 * @param phaseDone for {@link Phase#QUIET}, whether the quiet window has accrued, which a new attempt reverts
 * @param phaseElapsed the time in {@code phase}, without that between a coordinator and its successor
 * @param agentNs the agent's clock, to be returned in the next poll's marker
 * @param quietDelayed whether a stall has been deducted from {@code quietAccrued}
 * @param quietExtended whether a full window of this phase has accrued, so that closing workflows have begun
 * @param witnessUnavailable how long the oldest record has waited for a majority
 * @param failure the first failure, after which the agent runs no phase but can still seal
 */
public record Progress(
        @Nullable Phase phase,
        boolean phaseDone,
        Duration phaseElapsed,
        long agentNs,
        Counts counts,
        Duration quietAccrued,
        boolean quietDelayed,
        boolean quietExtended,
        Duration witnessUnavailable,
        @Nullable Failure failure) {

    /** Returns how long all of {@code agents} have been quiet. */
    public static Duration computeCommonQuiet(List<Progress> agents) {
        return Collections.min(agents.stream().map(Progress::quietAccrued).toList());
    }

    /**
     * Counts that add up over the agents of a run.
     *
     * @param effects steps with at least one attempt through this agent
     * @param provenRaces an estimate
     * @param experiments null for a run without cells
     */
    public record Counts(
            int readyHosts,
            long effects,
            int provenRaces,
            int landedFaults,
            int completedWorkflows,
            @Nullable ExperimentCounts experiments) {
        public Counts(int readyHosts, long effects, int provenRaces, int landedFaults, int completedWorkflows) {
            this(readyHosts, effects, provenRaces, landedFaults, completedWorkflows, null);
        }

        public Counts addCounts(Counts other) {
            return new Counts(
                    readyHosts + other.readyHosts,
                    effects + other.effects,
                    provenRaces + other.provenRaces,
                    landedFaults + other.landedFaults,
                    completedWorkflows + other.completedWorkflows,
                    experiments == null || other.experiments == null ? null : experiments.addCounts(other.experiments));
        }
    }

    /**
     * The progress of the experiments.
     *
     * @param planned grows as traces end and faults reveal points
     * @param retries attempts that did not land, or that noise touched
     */
    public record ExperimentCounts(int traces, int finished, int planned, int retries, int cells) {
        ExperimentCounts addCounts(ExperimentCounts other) {
            return new ExperimentCounts(
                    traces + other.traces,
                    finished + other.finished,
                    planned + other.planned,
                    retries + other.retries,
                    cells + other.cells);
        }
    }

    public record Failure(Kind kind, String message) {
        public enum Kind {
            /** A host or service of the engine did not start. The message has its command, exit code and log. */
            ENGINE_START,
            /** The engine exceeded a resource limit, and the agent has killed its processes. */
            LIMIT_EXCEEDED,
            /** A cancelled run has healed its faults, and ends without the rest of its quiet window. */
            CANCELLED,
            HARNESS
        }
    }
}
