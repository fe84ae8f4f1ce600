package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.ClaimEvent.BarrierReleased;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.Recorded;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.text.Messages;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Checks {@code host.executors: 1}, for which the races within a host are left out. */
record ExecutorCountChecker(RunHistory history) implements Checker {
    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        if (history.run().manifest().host().executors() > 1) {
            return;
        }
        for (Recorded<BarrierReleased> release : step.listEvents(BarrierReleased.class)) {
            Map<Sender, Recorded<ClaimEntered>> parkedEntries = new HashMap<>();
            for (Recorded<ClaimEntered> entry : step.listEvents(ClaimEntered.class)) {
                if (entry.getAgent() != release.getAgent()
                        || !release.event().dispatches().contains(entry.event().dispatch())) {
                    continue;
                }
                Recorded<ClaimEntered> other =
                        parkedEntries.putIfAbsent(entry.event().sender(), entry);
                if (other != null && other.event().dispatch() != entry.event().dispatch()) {
                    findings.accept(Finding.createForStep(
                            Reason.EXECUTORS_UNDERSTATED,
                            step.getStep(),
                            "had two executors of %s at its claim entry together"
                                    .formatted(
                                            Messages.formatSender(entry.event().sender())),
                            List.of(other.id(), entry.id(), release.id())));
                }
            }
        }
    }
}
