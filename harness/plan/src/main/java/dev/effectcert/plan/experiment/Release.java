package dev.effectcert.plan.experiment;

/**
 * When an action is healed. A wait for an event ends at {@code recoveryDeadline}: that nobody came is a result, and the
 * experiment has still landed.
 */
public enum Release {
    /** As soon as the action has taken effect. */
    AT_ONCE(""),
    /** Once {@code takeoverTimeout} and {@code ackTimeout} have both passed by a margin. */
    PAST_TIMEOUTS(" for longer than a lease"),
    /** After the same time, or after a quarter of {@code stepTimeout} if that is shorter. The owner then continues at once. */
    BELOW_STEP_TIMEOUT(" for much less than stepTimeout"),
    /** Once a further execution of the workflow waits at a gate. */
    SUCCESSOR_AT_GATE(" until a successor is at its gate"),
    /** Once a further effect of the workflow is stored. Its ack follows the healing. */
    SUCCESSOR_AT_EFFECT(" until a successor awaits its ack"),
    /** Once an execution of a later step waits at its gate. */
    NEXT_STEP_AT_GATE(" until the next step is at its gate"),
    /** Once the experiment has reached its next point. */
    NEXT_POINT(" until the next point"),
    COMPLETION(" until the workflow is complete"),
    /** Whatever happens before, so that retries can run out and a finished workflow can be purged. */
    RECOVERY_DEADLINE(" for all of recoveryDeadline"),
    /** Once the engine's retries have run out, even after {@code recoveryDeadline}, which does not bound them. */
    LAST_RETRY(", for up to a minute");

    private final String suffix;

    Release(String suffix) {
        this.suffix = suffix;
    }

    public boolean awaitsEvent() {
        return this != AT_ONCE && this != PAST_TIMEOUTS && this != LAST_RETRY;
    }

    public boolean awaitsGateOrCompletion() {
        return this == SUCCESSOR_AT_GATE || this == NEXT_STEP_AT_GATE || this == COMPLETION;
    }

    String getSuffix() {
        return suffix;
    }
}
