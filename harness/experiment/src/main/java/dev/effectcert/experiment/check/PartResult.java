package dev.effectcert.experiment.check;

/**
 * The result for one part of the engine contract.
 *
 * @param message what to fix, why the part was skipped, or what was measured; may be empty
 */
public record PartResult(String part, State state, String message) {
    public enum State {
        OK,
        /** The contract holds, but a run will test less or take longer. */
        WARNING,
        FAILED,
        SKIPPED
    }
}
