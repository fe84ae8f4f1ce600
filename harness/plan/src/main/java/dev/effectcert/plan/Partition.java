package dev.effectcert.plan;

/** Which of a host's links a partition holds, and in which direction. */
public record Partition(Target target, Direction direction) {
    public enum Target {
        SERVICES,
        PEERS,
        WITNESS,
        ALL
    }

    public enum Direction {
        FROM_HOST,
        TO_HOST,
        BOTH
    }
}
