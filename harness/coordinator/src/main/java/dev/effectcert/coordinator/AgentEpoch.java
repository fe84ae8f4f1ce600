package dev.effectcert.coordinator;

/**
 * The epoch that a coordinator shows to the agents. A restore of the registry lowers its epochs, and the agents would refuse them, so
 * the registry also keeps an offset. Thread-safe.
 */
final class AgentEpoch {
    private static final String KEY = "agent-epoch-offset";
    private static final DocumentFormat<Offset> FORMAT = new DocumentFormat<>(Offset.class, 1);

    record Offset(long value) {}

    private final CoordinatorContext context;
    private volatile long epoch;

    AgentEpoch(CoordinatorContext context) {
        this.context = context;
        epoch = context.epoch()
                + FORMAT.loadValue(context.registry(), KEY).map(Offset::value).orElse(0L);
    }

    long getEpoch() {
        return epoch;
    }

    /** The registry refuses the write if {@code seenEpoch} is that of a successor. */
    synchronized void exceedEpoch(long seenEpoch) {
        if (seenEpoch >= epoch) {
            FORMAT.replaceValue(context.registry(), context.epoch(), KEY, new Offset(seenEpoch + 1 - context.epoch()));
            epoch = seenEpoch + 1;
        }
    }
}
