package dev.effectcert.evidence.event;

/** In bundle formats 1 and 2, whether a scenario forced its interleaving, and if not, why. */
public enum ScenarioResult {
    STAGED,
    /** No executor on the scenario's agent reached one of its anchors. */
    ANCHOR_NOT_REACHED,
    FAULT_NOT_LANDED,
    /** A fault of another scenario hit one of its hosts. */
    DISTURBED,
    /** The owner left its anchor, or the fault ended, too early; or the rival did not contend meanwhile. */
    HOLD_NOT_CONFIRMED,
    /** Every other condition held, but the engine gave the fault nothing to act on. */
    INAPPLICABLE
}
