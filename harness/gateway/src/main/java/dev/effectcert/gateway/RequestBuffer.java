package dev.effectcert.gateway;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.witness.writer.RecordGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Collects the requests of one poll of the sockets, so that they cost one task on the lane and one on their return.
 * Confined to the event loop of its {@link ConnectionLoop}, where the callbacks run in order.
 */
final class RequestBuffer {
    /** A long poll is submitted in parts of this size, so that the lane stores one while the next is being read. */
    private static final int TARGET_GROUP_BYTES = 4 << 10;

    private final Lane lane;
    private final Executor eventLoop;
    private RecordGroup group = new RecordGroup();
    private List<Runnable> callbacks = new ArrayList<>();

    RequestBuffer(Lane lane, Executor eventLoop) {
        this.lane = lane;
        this.eventLoop = eventLoop;
    }

    /** Takes an {@code onDurable} that does not throw, since that would skip the later callbacks of its group. */
    void addRecord(EvidenceRecord record, Runnable onDurable) {
        group.addRecord(record);
        callbacks.add(onDurable);
        if (group.getByteCount() >= TARGET_GROUP_BYTES) {
            submitRecords();
        } else if (callbacks.size() == 1) {
            eventLoop.execute(this::submitRecords);
        }
    }

    void submitRecords() {
        List<Runnable> submitted = callbacks;
        if (!submitted.isEmpty()) {
            lane.appendGroup(group, () -> eventLoop.execute(() -> submitted.forEach(Runnable::run)));
            group = new RecordGroup();
            callbacks = new ArrayList<>();
        }
    }
}
