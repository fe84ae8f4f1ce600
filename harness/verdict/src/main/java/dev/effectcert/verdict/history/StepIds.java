package dev.effectcert.verdict.history;

import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.verdict.history.StepTable.IdKind;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The distinct ids in the attempts and claim entries of one step.
 *
 * @param possiblyShared the ids that another step may have too
 */
public record StepIds(List<FirstUse> logicalIds, int deliveryIdCount, List<FirstUse> possiblyShared) {

    /** The first record of {@code step} that has {@code id}. */
    public record FirstUse(IdKind kind, String id, int step, RecordId record) {}

    static StepIds collectIds(List<Recorded<Attempt>> attempts, List<Recorded<ClaimEntered>> entries, StepTable table) {
        Map<String, FirstUse> logicalIds = new LinkedHashMap<>();
        Map<String, FirstUse> deliveryIds = new LinkedHashMap<>();
        for (Recorded<Attempt> record : attempts) {
            Attempt attempt = record.event();
            logicalIds.computeIfAbsent(
                    attempt.logicalId(), id -> new FirstUse(IdKind.LOGICAL, id, attempt.step(), record.id()));
            deliveryIds.computeIfAbsent(
                    attempt.deliveryId(), id -> new FirstUse(IdKind.DELIVERY, id, attempt.step(), record.id()));
        }
        for (Recorded<ClaimEntered> record : entries) {
            ClaimEntered entry = record.event();
            logicalIds.computeIfAbsent(
                    entry.logicalId(), id -> new FirstUse(IdKind.LOGICAL, id, entry.step(), record.id()));
        }
        List<FirstUse> shared = new ArrayList<>(logicalIds.values());
        shared.addAll(deliveryIds.values());
        shared.removeIf(use -> !table.isPossiblyShared(use.kind(), use.id()));
        return new StepIds(List.copyOf(logicalIds.values()), deliveryIds.size(), List.copyOf(shared));
    }
}
