package dev.effectcert.gateway;

import dev.effectcert.evidence.EvidenceRecord;
import java.util.ArrayList;
import java.util.List;

/** The records that follow a confirmation of the seal, and wait for the decision. Guarded by the lock of {@link Sequencer}. */
final class SealHold {
    // Bounds the heap if no coordinator is there to decide.
    private static final int MAX_QUIET_RESTARTS = 1000;

    private record HeldRecord(Runnable store, Runnable discard) {}

    private final EvidenceRecord confirmation;
    private final List<HeldRecord> records = new ArrayList<>();
    private int quietRestartCount;

    SealHold(EvidenceRecord confirmation) {
        this.confirmation = confirmation;
    }

    EvidenceRecord getConfirmation() {
        return confirmation;
    }

    void addRecord(Runnable store, Runnable discard) {
        records.add(new HeldRecord(store, discard));
    }

    /** Counts a held request that restarts the quiet window if it is stored. */
    void countQuietRestart() {
        quietRestartCount++;
    }

    boolean isQuiet() {
        return quietRestartCount == 0;
    }

    boolean isFull() {
        return quietRestartCount >= MAX_QUIET_RESTARTS;
    }

    void storeRecords() {
        records.forEach(record -> record.store().run());
    }

    void discardRecords() {
        records.forEach(record -> record.discard().run());
    }
}
