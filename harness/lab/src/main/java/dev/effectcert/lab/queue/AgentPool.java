package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.task.HostPlacement;
import java.util.List;
import java.util.Optional;

/** The size of a lab, against which a submission is checked and estimated. */
public record AgentPool(List<Agent> agents) {
    public record Agent(int coreCount, int maxHostCount) {}

    /** Is at least 1, since an estimate also needs a machine while the lab has no agent. */
    public int countCores() {
        return Math.max(1, agents.stream().mapToInt(Agent::coreCount).sum());
    }

    /** Is empty if the groups fit the idle agents. */
    public Optional<String> describeShortage(List<Integer> groupSizes) {
        return HostPlacement.describeShortage(
                groupSizes, agents.stream().map(Agent::maxHostCount).toList());
    }
}
