package dev.effectcert.coordinator;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.plan.Plan;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.transport.Address;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Where the build of one run comes from, and where its results go. Every method is idempotent. */
public interface RunFiles {
    Path outputDirectory();

    RunCommands getCommands();

    /** Returns the plan that {@code run} was registered with, whichever harness version registered it. */
    Plan getPlan(RunDescription run);

    /** Returns the build's directory on {@code agent}, or empty while it is being installed. Called concurrently. */
    Optional<String> installBuild(Address agent);

    /** Returns today's addresses of the shards that the run was registered with. */
    List<List<Address>> resolveShards(List<List<Address>> registeredShards);

    /** Returns today's addresses of the agents that have had the run's tasks. */
    List<Address> resolveAgents(List<Address> members);

    /** Returns the team with whose other runs this one shares its part of the agents. */
    String getTeam();

    /** Counts the cores of all agents, from which the first estimate of the run's duration follows. */
    default int countCores() {
        return Runtime.getRuntime().availableProcessors();
    }

    /** Called before an execution starts any task, once the registry has scheduled the run. */
    default void recordStart(int executionIndex) throws IOException {}

    /** Counts the calls of {@link #recordStart}, even if the registry has been rolled back since. */
    default int countStarts() throws IOException {
        return 0;
    }

    /** Returns whether another version of the harness registered the run. */
    default boolean predatesUpgrade() {
        return false;
    }

    /** Called repeatedly with what delays the run's tasks, if anything does. */
    default void recordProblem(Optional<String> problem) {}

    /** Keeps {@code violation}, and its task's streams in the output directory, where no loss of a shard reaches them. */
    default void saveViolation(TaskViolation violation) throws IOException {}

    /** Returns what an earlier execution has passed to {@link #saveViolation}, and puts those streams into the output directory. */
    default Optional<TaskViolation> restoreViolation() throws IOException {
        return Optional.empty();
    }

    /** Called before publication, because a second export of incomplete evidence may differ from the judged one. */
    void saveEvidence(Bundle evidence) throws IOException, InterruptedException;

    /** Returns whether a cancellation has been acknowledged. None is once {@link #saveEvidence} has returned. */
    boolean isCancelled();

    /** Returns whether the run waits for nodes that are down, and a successor continues it after a failure. */
    boolean isInLab();

    /** Called with the registry's verdict, which is signed only if this returns. */
    void recordPublication(Verdict verdict) throws IOException, InterruptedException;

    /** Opens, in the output directory, the evidence that an earlier execution saved, if there is any. */
    Optional<Bundle> restoreEvidence() throws IOException, InterruptedException;

    /**
     * Called with a complete output directory, before the agents delete their logs.
     *
     * @param missingLogs one sentence for each agent whose logs are incomplete
     */
    void saveResults(RunResult result, List<String> missingLogs) throws IOException, InterruptedException;

    /** A run on one machine: the build runs in place, and the output directory is the only copy of the results. */
    record Local(
            String engine, Path buildDirectory, Path outputDirectory, List<List<Address>> shards, List<Address> agents)
            implements RunFiles {
        @Override
        public RunCommands getCommands() {
            return new RunCommands(engine, outputDirectory);
        }

        /** A resumed run has the same nodes on other ports. */
        @Override
        public List<List<Address>> resolveShards(List<List<Address>> registeredShards) {
            return shards;
        }

        @Override
        public List<Address> resolveAgents(List<Address> members) {
            return agents;
        }

        @Override
        public String getTeam() {
            return "local";
        }

        /** A local run never outlives its harness version. */
        @Override
        public Plan getPlan(RunDescription run) {
            return run.createPlan();
        }

        @Override
        public Optional<String> installBuild(Address agent) {
            return Optional.of(buildDirectory.toString());
        }

        @Override
        public void saveEvidence(Bundle evidence) {}

        @Override
        public boolean isCancelled() {
            return false;
        }

        @Override
        public boolean isInLab() {
            return false;
        }

        @Override
        public Optional<Bundle> restoreEvidence() throws IOException {
            Path directory = outputDirectory.resolve(RunExecution.EVIDENCE_DIRECTORY);
            return Files.exists(directory) ? Optional.of(Bundle.open(directory)) : Optional.empty();
        }

        @Override
        public void recordPublication(Verdict verdict) {}

        @Override
        public void saveResults(RunResult result, List<String> missingLogs) {}
    }
}
