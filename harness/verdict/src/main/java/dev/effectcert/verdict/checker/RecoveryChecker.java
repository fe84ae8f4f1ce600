package dev.effectcert.verdict.checker;

import dev.effectcert.plan.Fault;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.text.Messages;
import java.util.List;
import java.util.function.Consumer;

/** Checks {@code crash-recovery}, {@code pause-recovery} or {@code partition-recovery}, according to {@code kind}. */
record RecoveryChecker(Fault.Kind kind, int minimumHits, FaultCounter faults) implements Checker {
    @Override
    public void checkRun(Consumer<Finding> findings) {
        Coverage.FaultCounts counts = faults.countFaults(kind);
        if (counts.hits() >= minimumHits) {
            return;
        }
        // A fault of the load may end before any lease does, so a correct engine need not recover from it.
        List<FaultCounter.Hit> hits = faults.listHits(kind).stream()
                .filter(hit -> hit.recovered() || hit.fault().holdMs() == 0)
                .toList();
        String name = Messages.formatConstant(kind);
        if (hits.size() < minimumHits) {
            findings.accept(new Finding(
                    Reason.TOO_FEW_FAULT_HITS,
                    null,
                    "Of %s planned %s faults, %s landed and %s hit a step in flight; the profile requires %s."
                                    .formatted(counts.planned(), name, counts.landed(), hits.size(), minimumHits)
                            + (faults.hasScenarioFilter()
                                    ? " Its faults.scenarioFilter must select a scenario with such a fault."
                                    : ""),
                    hits.stream().map(FaultCounter.Hit::landing).toList()));
        }
        for (FaultCounter.Hit hit : hits) {
            if (!hit.recovered()) {
                Finding finding = Finding.createForStep(
                        Reason.RECOVERY_NOT_OBSERVED,
                        hit.fault().step(),
                        "was hit by a " + name + ", and was not seen to be recovered as the manifest declares",
                        List.of(hit.landing()));
                findings.accept(hit.cell() == null ? finding : finding.withCell(hit.cell(), null));
            }
        }
    }
}
