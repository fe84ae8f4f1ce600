package dev.effectcert.verdict;

/** Where the cause of a {@link Reason} most probably lies. No outcome depends on it. */
public enum Party {
    ENGINE("the engine"),
    /** What the engine's team has written for the harness. */
    INTEGRATION("the manifest, the adapter or the profile"),
    HARNESS("the harness or its machine"),
    UNDETERMINED("not determined");

    private final String description;

    Party(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}
