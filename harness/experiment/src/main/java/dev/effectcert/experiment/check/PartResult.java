package dev.effectcert.experiment.check;

/**
 * The result for one part of the engine contract.
 *
 * @param message what to fix, or why the part was skipped; empty if it is ok
 */
public record PartResult(String part, State state, String message) {
    public enum State {
        OK,
        FAILED,
        SKIPPED
    }
}
