package dev.effectcert.verdict;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.evidence.event.RunEvent.RemainingWorkSkipped;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.evidence.event.RunEvent.TaskAborted;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The ways in which a task can end before its quiet window. */
public enum TaskEnding {
    LOSS,
    /** The witness supplies the first records, but no seal. */
    DAMAGE,
    HARNESS_FAILURE,
    ABORT,
    LIMIT;

    /** Returns the evidence of {@code task} if it had ended this way after {@code records}, which are each agent's first. */
    public EvidenceSource endTask(EvidenceSource task, List<EvidenceRecord> records) {
        List<EvidenceRecord> stored = new ArrayList<>(records);
        Map<Integer, EvidenceRecord> lastRecords = new TreeMap<>();
        records.forEach(record -> lastRecords.put(record.id().agent(), record));
        lastRecords.forEach((agent, last) -> {
            long sequence = last.id().sequence();
            for (Event event : listLastEvents()) {
                stored.add(new EvidenceRecord(new RecordId(agent, ++sequence), last.timeNs(), event));
            }
        });
        MemoryEvidence evidence = MemoryEvidence.distributeRecords(task.getRun(), task.getPlan(), stored);
        return switch (this) {
            case LOSS -> new FencedEvidence(evidence, _ -> true);
            case DAMAGE -> new FencedEvidence(evidence, _ -> true, " has no seal");
            case HARNESS_FAILURE, ABORT, LIMIT -> evidence;
        };
    }

    private List<Event> listLastEvents() {
        return switch (this) {
            case LOSS, DAMAGE -> List.of();
            case HARNESS_FAILURE -> List.of(new HarnessFailed("the drain deadline has passed"), new Sealed());
            case ABORT -> List.of(new RemainingWorkSkipped(), new TaskAborted(), new Sealed());
            case LIMIT -> List.of(new LimitExceeded("logMib", "the limit is 1"), new Sealed());
        };
    }
}
