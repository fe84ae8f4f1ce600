package dev.effectcert.gateway;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.InvalidRequest;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.plan.Plan;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts an agent's events in one order. A single lock covers the sequence, the clock, the quiet window and the seal, so
 * each request is either recorded before the commit, which it then aborts, or refused after it. Thread-safe.
 */
final class Sequencer {
    private enum State {
        OPEN,
        PREPARED,
        /** Requests are refused, while the outcomes of earlier ones are still recorded. */
        COMMITTED,
        SEALED
    }

    private final long originNs = System.nanoTime();
    private final long quietWindowNs;
    private final QuietTracker quiet;
    private final BitSet deliveredSteps;
    private final int agent;

    private final Map<Integer, Consumer<EvidenceRecord>> listenersByCell = new HashMap<>();
    private State state = State.OPEN;
    private long preparedQuietStartNs;
    private long nextSequence;
    private @Nullable String harnessFailure;
    private long attemptCount;
    private long deliveredStepCount;
    private long invalidRequestCount;

    Sequencer(int agent, Plan plan) {
        this.agent = agent;
        quietWindowNs = plan.getQuietWindow().toNanos();
        quiet = new QuietTracker(plan.getProfile().windows().canaryLapse());
        deliveredSteps = new BitSet(plan.getStepCount());
    }

    synchronized void setCellListener(int cell, Consumer<EvidenceRecord> listener) {
        listenersByCell.put(cell, listener);
    }

    long getTimeNs() {
        return System.nanoTime() - originNs;
    }

    /** Passes the record of {@code event} to {@code queue} under the lock, so that none is queued after the seal. */
    synchronized void sequenceEvent(Event event, Consumer<EvidenceRecord> queue) {
        if (state != State.SEALED) {
            queue.accept(createRecord(event));
            if (harnessFailure == null && event instanceof HarnessFailed failed) {
                harnessFailure = failed.cause();
            }
        }
    }

    /** Returns null once the seal is committed. The calling loop must queue the record before its next task. */
    synchronized @Nullable EvidenceRecord sequenceRequest(Event request) {
        return isCommitted() ? null : createRecord(request);
    }

    synchronized Optional<String> findHarnessFailure() {
        return Optional.ofNullable(harnessFailure);
    }

    synchronized GatewayCounters getCounters(long storageDelayMs) {
        return new GatewayCounters(attemptCount, deliveredStepCount, invalidRequestCount, storageDelayMs);
    }

    synchronized long getAccruedQuietNs() {
        // Canaries end at the commit. A sealed gateway must not keep the other agents of its run waiting.
        return isCommitted() ? quietWindowNs : quiet.getAccruedNs(getTimeNs());
    }

    synchronized boolean prepareSeal() {
        if (!isCommitted()) {
            state = State.PREPARED;
            preparedQuietStartNs = quiet.getQuietStartNs();
        }
        return isSealPrepared();
    }

    synchronized boolean isSealPrepared() {
        if (preparedQuietStartNs != quiet.getQuietStartNs() || getAccruedQuietNs() < quietWindowNs) {
            abortSeal();
        }
        return state != State.OPEN;
    }

    synchronized void abortSeal() {
        if (state == State.PREPARED) {
            state = State.OPEN;
        }
    }

    synchronized boolean commitPreparedSeal() {
        if (isSealPrepared()) {
            commitSeal();
        }
        return isCommitted();
    }

    synchronized void commitSeal() {
        if (!isCommitted()) {
            state = State.COMMITTED;
        }
    }

    synchronized boolean isCommitted() {
        return state == State.COMMITTED || state == State.SEALED;
    }

    private EvidenceRecord createRecord(Event event) {
        long timeNs = getTimeNs();
        quiet.observeEvent(event, timeNs);
        if (event instanceof Attempt attempt && attempt.sender().isEngineHost()) {
            attemptCount++;
            deliveredStepCount += deliveredSteps.get(attempt.step()) ? 0 : 1;
            deliveredSteps.set(attempt.step());
        } else if (event instanceof InvalidRequest) {
            invalidRequestCount++;
        } else if (event instanceof Sealed) {
            state = State.SEALED;
        }
        EvidenceRecord record = new EvidenceRecord(new RecordId(agent, nextSequence++), timeNs, event);
        notifyListeners(record);
        return record;
    }

    private void notifyListeners(EvidenceRecord record) {
        if (record.event() instanceof InCell(int cell, Event event)) {
            listenersByCell.getOrDefault(cell, _ -> {}).accept(new EvidenceRecord(record.id(), record.timeNs(), event));
        } else if (CellEvidence.concernsEveryCell(record.event())) {
            listenersByCell.values().forEach(listener -> listener.accept(record));
        }
    }
}
