package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Recorded;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Finds a declared {@code stepTimeout} that never expires, which would excuse the repeats of other defects. */
final class StepTimeoutChecker implements Checker {
    private final RunHistory history;
    private final Manifest manifest;

    private final List<Finding> unexpiredSteps = new ArrayList<>();
    private boolean hasExpiry;

    StepTimeoutChecker(RunHistory history) {
        this.history = history;
        manifest = history.run().manifest();
    }

    void addCell(int cell, StepTimeoutChecker checker) {
        hasExpiry |= checker.hasExpiry;
        checker.unexpiredSteps.forEach(finding -> unexpiredSteps.add(finding.withCell(cell, null)));
    }

    /** Receives the steps of the scenarios that have no fault. */
    void addStep(StepRecords step) {
        Duration stepTimeout = manifest.timings().stepTimeout();
        // Under exactly-once an expiry excuses nothing.
        if (stepTimeout == null || manifest.guarantee() == Guarantee.EXACTLY_ONCE) {
            return;
        }
        List<Recorded<GateEntered>> entries = step.listEvents(GateEntered.class);
        List<Recorded<GateOpened>> openings = step.listEvents(GateOpened.class);
        if (entries.isEmpty() || openings.isEmpty()) {
            return;
        }
        boolean isAbandoned = history.findCompletionOfStep(step.getStep())
                .filter(completion -> completion.event().abandonedSteps().contains(step.getStep()))
                .isPresent();
        hasExpiry |= entries.size() > 1 || isAbandoned;
        long heldNs = history.clocks()
                .measureElapsed(entries.getFirst(), openings.getFirst())
                .minNs();
        // The engine may delay the next run after the expiry, but not beyond the scenario's whole hold.
        if (stepTimeout.compareTo(manifest.timings().recoveryDeadline()) <= 0
                && heldNs >= history.plan().getLiveOwnerHold().toNanos()) {
            unexpiredSteps.add(Finding.createForStep(
                    Reason.STEP_TIMEOUT_NOT_OBSERVED,
                    step.getStep(),
                    "was held at its gate for %s, and did not run again although stepTimeout is %s"
                            .formatted(Messages.formatDuration(heldNs), Messages.formatDuration(stepTimeout.toNanos())),
                    List.of(entries.getFirst().id(), openings.getFirst().id())));
        }
    }

    @Override
    public void checkRun(Consumer<Finding> findings) {
        if (!hasExpiry) {
            unexpiredSteps.forEach(findings);
        }
    }
}
