package dev.effectcert.evidence.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.ExperimentEvent.BatchStarted;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.DrainDeadlinePassed;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Says which attempts of a cell were followed by no restart, so that a late duplicate in a host's memory can still be
 * seen. The agent stages experiments again by it, and the judge verifies that.
 */
public final class HostSurvival {
    private final Set<RecordId> erasedAttempts = new HashSet<>();

    /** {@code cellRecords} are in order. */
    public HostSurvival(List<EvidenceRecord> cellRecords) {
        List<RecordId> survivingAttempts = new ArrayList<>();
        RecordId latestAttempt = null;
        boolean isRunning = false;
        for (EvidenceRecord record : selectRelevantRecords(cellRecords)) {
            switch (record.event()) {
                case ExperimentStarted _ -> {
                    latestAttempt = record.id();
                    survivingAttempts.add(latestAttempt);
                    isRunning = true;
                }
                case BatchStarted _ -> {
                    // An exit may follow from any experiment of the batch, and erases what the others have left.
                    latestAttempt = null;
                    survivingAttempts.add(record.id());
                    isRunning = true;
                }
                case ExperimentEnded _ -> isRunning = false;
                case HostExited exit -> {
                    // A fault that its host does not survive leaves nothing to observe.
                    if (isRunning || !exit.requested()) {
                        survivingAttempts.remove(latestAttempt);
                    }
                    erasedAttempts.addAll(survivingAttempts);
                    survivingAttempts.clear();
                }
                default -> {}
            }
        }
    }

    public boolean isErased(ExperimentAttempt attempt) {
        return erasedAttempts.contains(attempt.records().getFirst().id());
    }

    /** A host that exits by itself after the last experiment would lose its memory in production too. */
    private static List<EvidenceRecord> selectRelevantRecords(List<EvidenceRecord> cellRecords) {
        long lastEndNs = cellRecords.stream()
                .filter(record -> record.event() instanceof ExperimentEnded)
                .mapToLong(EvidenceRecord::timeNs)
                .max()
                .orElse(0);
        return cellRecords.stream()
                // The run cannot pass then, and has a finding that says why.
                .takeWhile(record -> !(record.event() instanceof DrainDeadlinePassed))
                .filter(record -> record.timeNs() <= lastEndNs
                        || !(record.event() instanceof HostExited exit && !exit.requested()))
                .toList();
    }
}
