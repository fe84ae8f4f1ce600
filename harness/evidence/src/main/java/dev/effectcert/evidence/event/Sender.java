package dev.effectcert.evidence.event;

/**
 * The process behind a gateway credential.
 *
 * @param host negative for the harness's own clients: -1 sends canaries, and lower values are control racers
 */
public record Sender(int host, int incarnation) {
    public static final Sender CANARY = new Sender(-1, 1);

    public boolean isEngineHost() {
        return host >= 0;
    }
}
