package dev.effectcert.evidence.event;

/**
 * Identifies a record. A record that moved away from a slow shard is in two streams under one id.
 *
 * @param sequence gapless from 0 within {@code agent}, and consistent with causality in that process
 */
public record RecordId(int agent, long sequence) implements Comparable<RecordId> {
    @Override
    public int compareTo(RecordId other) {
        return agent != other.agent ? Integer.compare(agent, other.agent) : Long.compare(sequence, other.sequence);
    }

    @Override
    public String toString() {
        return agent + ":" + sequence;
    }
}
