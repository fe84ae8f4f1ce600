package dev.effectcert.coordinator;

import dev.effectcert.registry.RegistryClient;

/**
 * How many successors in a row began to judge a run and did not finish. Evidence that exhausts the heap ends the process,
 * so without a limit it would end every coordinator in turn, and stop all other runs.
 */
record UnfinishedJudgments(int count) {
    static final int LIMIT = 3;

    private static final String KEY_PREFIX = "judgments/";
    private static final DocumentFormat<UnfinishedJudgments> FORMAT =
            new DocumentFormat<>(UnfinishedJudgments.class, 1);

    static UnfinishedJudgments loadFrom(RegistryClient registry, String runId) {
        return FORMAT.loadValue(registry, KEY_PREFIX + runId).orElse(new UnfinishedJudgments(0));
    }

    void storeIn(RegistryClient registry, long epoch, String runId) {
        FORMAT.replaceValue(registry, epoch, KEY_PREFIX + runId, this);
    }
}
