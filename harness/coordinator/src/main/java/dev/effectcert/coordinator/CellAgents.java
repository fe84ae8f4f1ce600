package dev.effectcert.coordinator;

import dev.effectcert.agent.api.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops the agents that hold only cells from a run when they fail. The first agent's record is the decision, so a
 * successor reads it there, and no agent is dropped once the seal is committed. Confined to the run's thread.
 */
record CellAgents(AgentGroup allAgents, IntPredicate isCellAgent, StreamFence fence) {
    private static final Logger LOG = LoggerFactory.getLogger(CellAgents.class);

    interface StreamFence {
        void fenceStreams(List<Integer> agents) throws InterruptedException;
    }

    interface Assigner {
        void assignAgents(AgentGroup agents) throws InterruptedException;
    }

    /** Assigns the run, and drops the agents that fail meanwhile. The first agent can record that only once it has the run. */
    void assignAgents(Assigner assigner) throws InterruptedException {
        List<Integer> failedAgents = new ArrayList<>();
        while (true) {
            try {
                assigner.assignAgents(excludeAgents(failedAgents));
                break;
            } catch (RunAbortedException e) {
                if (!isFailureOfCellAgents(e)) {
                    throw e;
                }
                LOG.warn("The run starts without agents {}, because {}", e.getAgents(), e.getMessage());
                failedAgents.addAll(e.getAgents());
            }
        }
        if (!failedAgents.isEmpty()) {
            var _ = decideDrop(failedAgents);
        }
    }

    /** Returns whether the run can continue without the agents that caused {@code abort}. */
    boolean dropFailedAgents(RunAbortedException abort) throws InterruptedException {
        List<Integer> failedAgents = abort.getAgents();
        boolean areDropped =
                isFailureOfCellAgents(abort) && decideDrop(failedAgents).containsAll(failedAgents);
        if (areDropped) {
            LOG.warn("Other agents repeat the experiments of agents {}, because {}", failedAgents, abort.getMessage());
        }
        return areDropped;
    }

    /** Returns the agents that are not dropped, once each has taken over its part of the others' experiments. */
    AgentGroup selectRemainingAgents() throws InterruptedException {
        if (!isCellAgent.test(allAgents.agents().getLast().getIndex())) {
            return allAgents;
        }
        List<Integer> droppedAgents = decideDrop(List.of());
        AgentGroup remaining = excludeAgents(droppedAgents);
        remaining.sendToAll(agent -> agent.getClient().dropAgents(droppedAgents));
        fence.fenceStreams(droppedAgents);
        return remaining;
    }

    AgentGroup excludeDroppedAgents() throws InterruptedException {
        return excludeAgents(decideDrop(List.of()));
    }

    boolean areCellAgents(List<Integer> agents) {
        return !agents.isEmpty() && agents.stream().allMatch(isCellAgent::test);
    }

    private boolean isFailureOfCellAgents(RunAbortedException abort) {
        return abort.getFailure().kind() == Progress.Failure.Kind.HARNESS && areCellAgents(abort.getAgents());
    }

    private AgentGroup excludeAgents(List<Integer> indexes) {
        return new AgentGroup(
                allAgents.agents().stream()
                        .filter(agent -> !indexes.contains(agent.getIndex()))
                        .toList(),
                allAgents.timeout());
    }

    private List<Integer> decideDrop(List<Integer> agents) throws InterruptedException {
        return allAgents
                .selectRange(0, 1)
                .callAll(agent -> agent.getClient().dropAgents(agents))
                .getFirst();
    }
}
