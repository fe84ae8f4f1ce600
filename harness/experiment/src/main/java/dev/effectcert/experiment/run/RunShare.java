package dev.effectcert.experiment.run;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.transport.Address;
import java.nio.file.Path;
import java.util.List;

/**
 * One agent's share of a run.
 *
 * @param agents every agent of the run by index, this one included
 */
public record RunShare(
        RunDescription run, int agentIndex, Path buildDirectory, StepTokens stepTokens, List<Address> agents) {
    /** Returns whether this agent runs the main deployment's services. */
    public boolean runsServices() {
        return agentIndex == RunDescription.SERVICE_AGENT && run.replay() == null;
    }

    public boolean ownsGroup(int group) {
        return run.getAgentOfGroup(group) == agentIndex;
    }
}
