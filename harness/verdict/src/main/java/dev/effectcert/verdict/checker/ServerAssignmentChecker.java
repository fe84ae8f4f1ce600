package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.PushEvent.HostCalled;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Compares the declared {@code assignment} with the hosts on which the raced steps ran. A false {@code server} would make the judge
 * ignore the wins of hosts that claim, and a false {@code claim} would leave the server's own claims without a race.
 */
final class ServerAssignmentChecker implements Checker {
    private final RunHistory history;
    private final List<RecordId> winsOfExecutors = new ArrayList<>();
    private final List<RecordId> winsOfOtherHosts = new ArrayList<>();

    ServerAssignmentChecker(RunHistory history) {
        this.history = history;
    }

    /** Only the races outside the load have no fault that could move a step to another host. */
    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        if (history.plan().getWorkflowOfStep(step.getStep()).purpose() != PlannedWorkflow.Purpose.RACE
                || step.getExecutions().size() != 1) {
            return;
        }
        Sender executor = step.getExecutions().getFirst().executor();
        step.findEvent(
                        ClaimReported.class,
                        result -> result.won() && result.sender().equals(executor))
                .ifPresentOrElse(
                        win -> winsOfExecutors.add(win.id()),
                        () -> step.findEvent(ClaimReported.class, ClaimReported::won)
                                .ifPresent(win -> winsOfOtherHosts.add(win.id())));
    }

    @Override
    public void checkRun(Consumer<Finding> findings) {
        if (!history.run().manifest().hasServerAssignment()) {
            findUndeclaredServer().ifPresent(findings);
        } else if (winsOfOtherHosts.isEmpty() && !winsOfExecutors.isEmpty()) {
            findings.accept(new Finding(
                    Reason.SERVER_ASSIGNMENT_NOT_OBSERVED,
                    null,
                    "In all %s races, the step ran on the host that had won the dispatch."
                            .formatted(winsOfExecutors.size()),
                    List.of(winsOfExecutors.getFirst())));
        }
    }

    /** A call alone may be a notification, upon which the host claims. */
    private Optional<Finding> findUndeclaredServer() {
        return history.log().listEvents(HostCalled.class).stream()
                .findFirst()
                .filter(_ -> !winsOfOtherHosts.isEmpty())
                .map(call -> new Finding(
                        Reason.SERVER_ASSIGNMENT_UNDECLARED,
                        null,
                        "The service %s called the hosts, and in %s races the step ran on a host that had won no dispatch."
                                .formatted(call.event().caller().service(), winsOfOtherHosts.size()),
                        List.of(call.id(), winsOfOtherHosts.getFirst())));
    }
}
