package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.DocumentFormat;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The last time at which each run was found to have lost nothing in a restore, for one epoch. Thread-safe. */
public final class ReceiptChecks {
    private static final String KEY_PREFIX = "lab-receipt-check/";
    private static final DocumentFormat<Check> FORMAT = new DocumentFormat<>(Check.class, 1);

    /** {@code hasStarted} is whether a node remembered a start of the run at {@code checkedAt}. */
    public record Check(String runId, Instant checkedAt, boolean hasStarted) {}

    private final RegistrySession session;
    private final Map<String, Check> checksByRunId = new ConcurrentHashMap<>();

    public ReceiptChecks(RegistrySession session) {
        this.session = session;
        session.loadValues(KEY_PREFIX, FORMAT, check -> checksByRunId.put(check.runId(), check));
    }

    /** A run has nothing to lose before it is queued. */
    public Check getCheck(RunSpec spec) {
        return checksByRunId.getOrDefault(spec.runId(), new Check(spec.runId(), spec.queuedAt(), false));
    }

    public synchronized void storeCheck(Check check) {
        session.putValue(KEY_PREFIX + check.runId(), FORMAT.encodeValue(check));
        checksByRunId.put(check.runId(), check);
    }
}
