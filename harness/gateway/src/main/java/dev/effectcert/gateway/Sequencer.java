package dev.effectcert.gateway;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.InvalidRequest;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.LabStall;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.RunEvent.SealConfirmed;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.plan.Plan;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts an agent's events in one order. A single lock covers the sequence, the clock, the quiet window and the seal, so
 * each request is either recorded, and then aborts a prepared seal, or refused. Thread-safe.
 */
final class Sequencer {
    private enum State {
        OPEN,
        PREPARED,
        /** The window is complete. Records are held until the decision. */
        CONFIRMED,
        /** Requests are refused, while the outcomes of earlier ones are still recorded. */
        COMMITTED,
        SEALED
    }

    private final long originNs = System.nanoTime();
    private final long quietWindowNs;
    private final long totalQuietNs;
    private final QuietTracker quiet;
    private final ClosingTracker closing;
    private final BitSet deliveredSteps;
    private final int agent;

    private final Map<Integer, Consumer<EvidenceRecord>> listenersByCell = new HashMap<>();
    private Consumer<Event> mainListener = _ -> {};
    private State state = State.OPEN;
    /** Present from a confirmation until its abort. */
    private @Nullable SealHold hold;

    private long preparedQuietStartNs;
    private long nextSequence;
    private @Nullable String harnessFailure;
    private long lastStallNs = Long.MIN_VALUE;
    private long closingEventCount;
    private long attemptCount;
    private long deliveredStepCount;
    private long invalidRequestCount;

    Sequencer(int agent, Plan plan) {
        this.agent = agent;
        quietWindowNs = plan.getQuietWindow().toNanos();
        quiet = new QuietTracker(plan.getProfile().windows().canaryLapse());
        totalQuietNs = plan.getTotalQuiet().toNanos();
        closing = new ClosingTracker(
                quiet, plan.getQuietWindow(), plan.getTotalQuiet().minus(plan.getQuietWindow()), plan.getWorkflows());
        deliveredSteps = new BitSet(plan.getStepCount());
    }

    synchronized void setCellListener(int cell, Consumer<EvidenceRecord> listener) {
        listenersByCell.put(cell, listener);
    }

    synchronized void setMainListener(Consumer<Event> listener) {
        mainListener = listener;
    }

    long getQuietWindowNs() {
        return quietWindowNs;
    }

    long getTimeNs() {
        return convertNanoTime(System.nanoTime());
    }

    long convertNanoTime(long nanoTime) {
        return nanoTime - originNs;
    }

    synchronized long getActivityCount() {
        return quiet.getRestartCount() + quiet.getLongStallCount() + closingEventCount;
    }

    /** Passes the record of {@code event} to {@code queue} under the lock, so that none is queued after the seal. */
    synchronized void sequenceEvent(Event event, Consumer<EvidenceRecord> queue) {
        if (state == State.SEALED) {
            return;
        }
        if (hold == null) {
            queueEvent(createRecord(event), queue);
        } else if (state == State.CONFIRMED) {
            EvidenceRecord record = createRecord(event);
            hold.addRecord(() -> queueEvent(record, queue), () -> {});
        } else if (event instanceof Sealed) {
            // The observation ended at the confirmation.
            nextSequence = hold.getConfirmation().id().sequence() + 1;
            queue.accept(createRecord(event, hold.getConfirmation().timeNs()));
        }
    }

    /**
     * The record of a request.
     *
     * @param isStored null if the calling loop must queue the record before its next task; otherwise it completes under the lock,
     *     once the seal is decided
     */
    record SequencedRequest(EvidenceRecord record, @Nullable CompletableFuture<Boolean> isStored) {}

    /** Returns null once the seal is committed. */
    synchronized @Nullable SequencedRequest sequenceRequest(Event request) {
        if (isCommitted()) {
            return null;
        }
        if (hold != null && hold.isFull()) {
            abortSeal();
        }
        EvidenceRecord record = createRecord(request);
        if (hold == null) {
            return new SequencedRequest(record, null);
        }
        if (quiet.getQuietStartNs() == record.timeNs() || closing.isClosingEvent(request)) {
            hold.countQuietRestart();
        }
        CompletableFuture<Boolean> isStored = new CompletableFuture<>();
        hold.addRecord(() -> isStored.complete(true), () -> isStored.complete(false));
        return new SequencedRequest(record, isStored);
    }

    synchronized Optional<String> findHarnessFailure() {
        return Optional.ofNullable(harnessFailure);
    }

    synchronized long getLastStallNs() {
        return lastStallNs;
    }

    synchronized GatewayCounters getCounters(long storageDelayMs) {
        return new GatewayCounters(attemptCount, deliveredStepCount, invalidRequestCount, storageDelayMs);
    }

    synchronized long getAccruedQuietNs() {
        // Canaries end at the confirmation or the commit. This gateway must not then keep the other agents waiting.
        return isObserving() ? closing.getAccruedNs(getTimeNs()) : totalQuietNs;
    }

    synchronized boolean startClosing() {
        return isObserving() && closing.startClosing(getTimeNs());
    }

    synchronized void endClosing() {
        closing.endClosing(getTimeNs());
    }

    synchronized boolean hasCanaryLapsed() {
        return quiet.hasCanaryLapsed(getTimeNs());
    }

    synchronized long getDeductedStallCount() {
        return quiet.getLabStallCount();
    }

    synchronized boolean isObserving() {
        return state == State.OPEN || state == State.PREPARED;
    }

    synchronized boolean prepareSeal() {
        if (isObserving()) {
            state = State.PREPARED;
            preparedQuietStartNs = quiet.getQuietStartNs();
        }
        return isSealPrepared();
    }

    synchronized boolean isSealPrepared() {
        if (state == State.PREPARED
                && (preparedQuietStartNs != quiet.getQuietStartNs() || getAccruedQuietNs() < totalQuietNs)) {
            abortSeal();
        }
        return state != State.OPEN;
    }

    /** Ends the observation if the seal is still prepared, and passes the record of that to {@code queue}. */
    synchronized void confirmSeal(Consumer<EvidenceRecord> queue) {
        if (isSealPrepared() && isObserving()) {
            state = State.CONFIRMED;
            hold = new SealHold(createRecord(new SealConfirmed()));
            queue.accept(hold.getConfirmation());
        }
    }

    /** Returns whether the seal is committed, or is confirmed and holds no attempt. */
    synchronized boolean isSealConfirmed() {
        return isCommitted() || (hold != null && hold.isQuiet());
    }

    synchronized void abortSeal() {
        if (!isCommitted()) {
            state = State.OPEN;
            if (hold != null) {
                hold.storeRecords();
                hold = null;
            }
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
            if (hold != null) {
                hold.discardRecords();
            }
        }
    }

    synchronized boolean isCommitted() {
        return state == State.COMMITTED || state == State.SEALED;
    }

    private void queueEvent(EvidenceRecord record, Consumer<EvidenceRecord> queue) {
        queue.accept(record);
        if (harnessFailure == null && record.event() instanceof HarnessFailed failed) {
            harnessFailure = failed.cause();
        }
        if (record.event() instanceof LabStall) {
            lastStallNs = record.timeNs();
        }
    }

    private EvidenceRecord createRecord(Event event) {
        return createRecord(event, getTimeNs());
    }

    private EvidenceRecord createRecord(Event event, long timeNs) {
        closing.observeEvent(event, timeNs);
        closingEventCount += closing.isClosingEvent(event) ? 1 : 0;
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
            return;
        }
        mainListener.accept(record.event());
        if (CellEvidence.concernsEveryCell(record.event())) {
            listenersByCell.values().forEach(listener -> listener.accept(record));
        }
    }
}
