package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.DocumentFormat;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The last check that found each run to have lost nothing in a restore, for one epoch. Thread-safe. */
public final class ReceiptChecks {
    private static final String KEY_PREFIX = "lab-run-check/";
    private static final DocumentFormat<Check> FORMAT = new DocumentFormat<>(Check.class, 1);

    /**
     * One check of a run.
     *
     * @param memberInstanceIds processes of registry members that had started before the check
     * @param hasStarted whether a node remembered a start of the run
     */
    public record Check(String runId, Set<String> memberInstanceIds, boolean hasStarted) {}

    private final RegistrySession session;
    private final Map<String, Check> checksByRunId = new ConcurrentHashMap<>();

    public ReceiptChecks(RegistrySession session) {
        this.session = session;
        session.loadValues(KEY_PREFIX, FORMAT, check -> checksByRunId.put(check.runId(), check));
    }

    /** A run from before version 0.4.0 has no check, and its upgrade has restarted every member. */
    public Check getCheck(String runId) {
        return checksByRunId.getOrDefault(runId, new Check(runId, Set.of(), false));
    }

    public synchronized void storeCheck(Check check) {
        session.putValue(KEY_PREFIX + check.runId(), FORMAT.encodeValue(check));
        checksByRunId.put(check.runId(), check);
    }
}
