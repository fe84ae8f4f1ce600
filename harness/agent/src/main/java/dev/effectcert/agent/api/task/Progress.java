package dev.effectcert.agent.api.task;

import org.jspecify.annotations.Nullable;

/** What agents report about their tasks. It is for display and scheduling; only the sealed evidence is judged. */
public final class Progress {
    private Progress() {}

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

            HARNESS
        }
    }
}
