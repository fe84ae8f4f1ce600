package dev.effectcert.coordinator;

import dev.effectcert.evidence.StreamSeal;
import java.util.List;
import java.util.Optional;

/** The two-phase seal. The first agent's commit is the decision, so a successor can read it from that agent. */
final class SealProtocol {
    private static final String LATE_ATTEMPT = "the quiet window restarted after another agent had committed the seal";

    private final AgentGroup allAgents;
    private final AgentGroup firstAgent;

    SealProtocol(AgentGroup agents) {
        allAgents = agents;
        firstAgent = agents.selectRange(0, 1);
    }

    /** Returns the seals of all streams, or empty if an attempt restarted the quiet window before the decision. */
    Optional<List<StreamSeal>> attemptSeal() throws InterruptedException {
        // The second round shows that no agent saw an attempt before the last agent had drained its sockets.
        boolean isCommitted = !allAgents
                        .callAll(agent -> agent.getClient().prepareSeal())
                        .contains(false)
                && !allAgents.callAll(agent -> agent.getClient().confirmSeal()).contains(false)
                && firstAgent
                        .callAll(agent -> agent.getClient().commitSeal())
                        .getFirst()
                        .isPresent();
        return applyDecision(isCommitted);
    }

    /** Completes a seal that a predecessor committed, and aborts one that it only prepared. */
    Optional<List<StreamSeal>> resumeSeal() throws InterruptedException {
        // An abort leaves only a committed seal confirmed.
        firstAgent.sendToAll(agent -> agent.getClient().abortSeal());
        return applyDecision(
                firstAgent.callAll(agent -> agent.getClient().confirmSeal()).getFirst());
    }

    private Optional<List<StreamSeal>> applyDecision(boolean isCommitted) throws InterruptedException {
        if (!isCommitted) {
            allAgents.sendToAll(agent -> agent.getClient().abortSeal());
            return Optional.empty();
        }
        List<List<StreamSeal>> seals = allAgents.callAll(agent ->
                agent.getClient().commitSeal().orElseGet(() -> agent.getClient().forceSeal(LATE_ATTEMPT)));
        return Optional.of(seals.stream().flatMap(List::stream).toList());
    }
}
