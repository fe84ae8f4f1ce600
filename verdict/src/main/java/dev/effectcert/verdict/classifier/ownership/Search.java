package dev.effectcert.verdict.classifier.ownership;

/**
 * What a search for a match may assume. An execution that shows long after its workflow's completion was claimed in time
 * only if it was slow. That, or a loss that is only possible, leaves doubt; a match that needs both does not.
 */
public enum Search {
    /** Proven losses and prompt executions. A match explains the repeats. */
    STRICT(Certainty.PROVEN),
    POSSIBLE_LOSSES(Certainty.POSSIBLE),
    SLOW_EXECUTIONS(Certainty.PROVEN);

    private final Certainty certainty;

    Search(Certainty certainty) {
        this.certainty = certainty;
    }

    Certainty getCertainty() {
        return certainty;
    }
}
