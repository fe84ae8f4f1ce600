package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.RunEvent.SealConfirmed;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.Optional;

/**
 * An agent acknowledges nothing between its confirmation and the decision to seal, and agent 0 commits only on the confirmations of
 * all agents that it has not dropped. So the confirmation stands for the seal of an agent that holds only cells and failed after it.
 */
final class ConfirmedSeals {
    private ConfirmedSeals() {}

    /** Returns the last record of {@code agent}, if that is a confirmation and the agent holds only cells. */
    static Optional<Recorded<SealConfirmed>> findFinalConfirmation(RunHistory history, int agent) {
        return history.log().listEvents(SealConfirmed.class, agent).stream()
                .filter(record -> history.run().isCellAgent(agent)
                        && record.id().sequence()
                                == history.streams().getSequences(agent).length() - 1L)
                .findFirst();
    }
}
