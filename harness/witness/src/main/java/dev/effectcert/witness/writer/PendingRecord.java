package dev.effectcert.witness.writer;

/**
 * An encoded record, or the records of one {@link RecordGroup}, awaiting its first majority.
 *
 * @param index the number of appends that the lane accepted before this one
 * @param pinned whether the record may be stored only on the shard where it was queued
 */
@SuppressWarnings("ArrayRecordComponent") // The array is never modified or compared, and a copy per record is too slow.
record PendingRecord(long index, boolean pinned, byte[] bytes, int recordCount, long appendedNs, Runnable onDurable) {}
