package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Finds a host that runs outside its command's process tree, as in a container, where no signal reaches it. */
final class SurvivorChecker implements Checker {
    private final RunHistory history;
    private final Map<Sender, Recorded<HostExited>> exits = new HashMap<>();

    SurvivorChecker(RunHistory history) {
        this.history = history;
        history.log()
                .listEvents(HostExited.class)
                .forEach(exit -> exits.put(exit.event().sender(), exit));
    }

    /** A request can outlive its sender, but not one that needs a response which was sent after the exit. */
    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        for (Recorded<GateOpened> opening : step.listEvents(GateOpened.class)) {
            Sender sender = opening.event().sender();
            Recorded<HostExited> exit = exits.get(sender);
            if (exit != null && history.clocks().isBefore(exit, opening)) {
                step.findEvent(
                                Attempt.class,
                                attempt -> attempt.sender().equals(sender)
                                        && attempt.executionId()
                                                .equals(opening.event().executionId()))
                        .filter(attempt -> history.clocks().isBefore(opening, attempt))
                        .map(attempt -> Finding.createForStep(
                                Reason.HOST_OUTLIVED_COMMAND,
                                step.getStep(),
                                "was sent by %s, whose gate opened after its exit"
                                        .formatted(Messages.formatSender(sender)),
                                List.of(exit.id(), opening.id(), attempt.id())))
                        .ifPresent(findings);
            }
        }
    }
}
