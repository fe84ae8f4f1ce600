package dev.effectcert.verdict;

/** What one task's evidence shows of a work item. It steers the scheduling, and the verdict never depends on it. */
public enum ItemResult {
    VIOLATED,
    /** A finding denies a pass, whatever another attempt would show. */
    BLOCKED,
    PROCESS_FAILED,
    /** The item needs no further attempt. */
    SETTLED,
    /** A restart has erased the attempts of a survived fault, so it needs a restaging. */
    ERASED,
    /** The item was undisturbed, but missed its fault or gave no trace. Its deployment decides whether it gets another attempt. */
    MISSED,
    INCONCLUSIVE
}
