package dev.effectcert.agent.api;

import dev.effectcert.evidence.Phase;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's calls to one agent about one run. Every call blocks, is idempotent, and carries the coordinator's
 * epoch; an agent refuses an epoch lower than one that it has seen for the run, with status 409, and an unknown run with
 * 404.
 */
public interface AgentClient {
    /** Opens the run's gateway. Repeating a run id with a different assignment is refused. */
    void assignRun(Assignment assignment);

    /** Starts {@code phase} in the background, unless it or a later phase has been entered. */
    void enterPhase(Phase phase);

    /**
     * Returns the agent's progress.
     *
     * @param previousPoll the previous poll's send time, {@link Progress#agentNs} and receive time
     */
    Progress pollProgress(@Nullable ClockMarker previousPoll);

    /**
     * Records that {@code agents}, which hold only cells, have left the run, and takes over a part of their experiments. That
     * returns this agent from the quiet phase to the healing phase, unless the drain deadline has passed. It has no effect after the seal.
     *
     * @return every agent that has been dropped
     */
    List<Integer> dropAgents(List<Integer> agents);

    /** Starts no further experiment, load workflow or phase of work. Faults are still healed, and the quiet window follows. */
    void skipRemainingWork();

    /** Records that quiet has not come in time, and stops the hosts in the background. Quiet then accrues without them. */
    void passDrainDeadline();

    /** Drains the gateway's sockets. Returns whether the quiet window has accrued; if not, nothing is prepared. */
    boolean prepareSeal();

    /**
     * Returns whether the seal is prepared and no attempt has arrived since. Any agent but agent 0 then holds its requests until
     * {@link #abortSeal} or {@link #commitSeal}.
     */
    boolean confirmSeal();

    void abortSeal();

    /** Closes the agent's streams if the seal is still prepared. Returns empty if an attempt has aborted it. */
    Optional<List<StreamSeal>> commitSeal();

    /**
     * Ends the current phase and closes the agent's streams without quiet, so that an aborted run has sealed evidence.
     *
     * @param harnessFailure a cause to record first, if the harness failed outside this agent
     */
    List<StreamSeal> forceSeal(@Nullable String harnessFailure);

    /**
     * Copies the logs of the agent's hosts and services into {@code directory}. File names differ between agents.
     *
     * @throws IncompleteLogsException after the copy, if the agent left any out
     */
    void downloadLogs(Path directory);

    /** Ends the run's processes, removes its directories, and frees its threads and sockets. */
    void releaseRun();
}
