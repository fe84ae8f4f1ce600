package dev.effectcert.evidence;

/** Names a single-writer stream within a run. */
public record StreamId(int agent, int lane, int shard) {
    @Override
    public String toString() {
        return "agent" + agent + "-lane" + lane + "-shard" + shard;
    }
}
