package dev.effectcert.witness.writer;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.stream.RecordCodec;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Records that are encoded by the thread that created them, and then stored as a unit, so that a writer that serves
 * several threads does no work for each record. Not thread-safe, and not to be modified once it has been appended.
 */
public final class RecordGroup {
    private final List<EvidenceRecord> records = new ArrayList<>();
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    public void addRecord(EvidenceRecord record) {
        bytes.writeBytes(RecordCodec.encodeRecord(record));
        records.add(record);
    }

    public int getByteCount() {
        return bytes.size();
    }

    public List<EvidenceRecord> getRecords() {
        return records;
    }

    byte[] toBytes() {
        return bytes.toByteArray();
    }
}
