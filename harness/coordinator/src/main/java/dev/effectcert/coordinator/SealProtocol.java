package dev.effectcert.coordinator;

import dev.effectcert.evidence.StreamSeal;
import java.util.List;
import java.util.Optional;

/**
 * The two-phase seal. The first agent's commit is the decision, so a successor can read it from that agent. The others hold
 * their requests from their confirmation until they learn the decision, so none can record an attempt that it has missed.
 */
final class SealProtocol {
    private static final String LATE_ATTEMPT = "the quiet window restarted after another agent had committed the seal";

    private final AgentGroup allAgents;
    private final AgentGroup firstAgent;

    SealProtocol(AgentGroup agents) {
        allAgents = agents;
        firstAgent = agents.selectRange(0, 1);
    }

    /** Returns the seals of the agents that respond, or empty if an attempt restarted the quiet window before the decision. */
    Optional<List<StreamSeal>> attemptSeal() throws InterruptedException {
        return allAgents.callAll(agent -> agent.getClient().prepareSeal()).contains(false) ? abortSeal() : resumeSeal();
    }

    /** Commits a seal that every agent has prepared, possibly for a predecessor, and aborts any other. */
    Optional<List<StreamSeal>> resumeSeal() throws InterruptedException {
        // The agents that hold only cells are last. They confirm first, so that their stall makes no other agent's
        // canaries lapse.
        for (int index = allAgents.agents().size() - 1; index > 0; index--) {
            if (!confirmSeal(allAgents.selectRange(index, index + 1))) {
                return abortSeal();
            }
        }
        return firstAgent
                        .callAll(agent -> agent.getClient().commitSeal())
                        .getFirst()
                        .isPresent()
                ? Optional.of(commitAgents())
                : abortSeal();
    }

    /** Returns the seals if the first agent has committed. Otherwise it no longer can, and the other agents are left as they are. */
    Optional<List<StreamSeal>> finishCommittedSeal() throws InterruptedException {
        // An abort leaves only a committed seal confirmed.
        firstAgent.sendToAll(agent -> agent.getClient().abortSeal());
        return confirmSeal(firstAgent) ? Optional.of(commitAgents()) : Optional.empty();
    }

    private Optional<List<StreamSeal>> abortSeal() throws InterruptedException {
        Optional<List<StreamSeal>> seals = finishCommittedSeal();
        if (seals.isEmpty()) {
            allAgents.sendToAll(agent -> agent.getClient().abortSeal());
        }
        return seals;
    }

    private static boolean confirmSeal(AgentGroup agents) throws InterruptedException {
        return !agents.callAll(agent -> agent.getClient().confirmSeal()).contains(false);
    }

    /** The streams of an agent that fails now are recovered, and the judge decides whether they suffice. */
    private List<StreamSeal> commitAgents() throws InterruptedException {
        return allAgents
                .excludeSilent()
                .callAvailable(agent -> agent.getClient()
                        .commitSeal()
                        .orElseGet(() -> agent.getClient().forceSeal(LATE_ATTEMPT)))
                .stream()
                .flatMap(List::stream)
                .toList();
    }
}
