package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.ClaimEvent.BodyFailed;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.cell.api.CellListener;
import dev.effectcert.experiment.race.DispatchTable;
import dev.effectcert.gateway.GatewayHooks;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.protocol.ClaimEntry;
import dev.effectcert.protocol.ClaimResult;
import java.util.Optional;

/** Records the claims and gates of a cell, and passes its gateway requests to the current listener. Thread-safe. */
final class CellHooks implements GatewayHooks {
    private final Recorder recorder;
    private final DispatchTable dispatches;
    private volatile CellListener listener = new CellListener() {};

    CellHooks(Recorder recorder) {
        this.recorder = recorder;
        dispatches = new DispatchTable(recorder);
    }

    void setListener(CellListener listener) {
        this.listener = listener;
    }

    /** Registers and records a dispatch whose claim entry goes to the listener, and returns its id. */
    String addDispatch(int step, int host) {
        return dispatches.addUnracedDispatch(
                step, host, (sender, release) -> listener.onClaimEntry(sender, step, release));
    }

    @Override
    public Optional<Refusal> chooseRefusal(Attempt attempt) {
        return listener.chooseRefusal(attempt);
    }

    @Override
    public void onAttemptStored(Attempt attempt, PendingResponse ack) {
        listener.onAttemptStored(attempt, ack);
    }

    @Override
    public void onAttemptAcked(Attempt attempt) {
        listener.onAttemptAcked(attempt);
    }

    @Override
    public void onClaimEntry(Sender sender, ClaimEntry entry, PendingResponse response) {
        dispatches.enterClaim(sender, entry, response);
    }

    @Override
    public void onClaimResult(Sender sender, ClaimResult result, PendingResponse response) {
        dispatches.reportClaim(sender, result, response);
    }

    @Override
    public void onGateEntry(Sender sender, int step, String executionId, PendingResponse response) {
        GateResponse gate = new GateResponse(response, new GateOpened(step, sender, executionId));
        // The lock gives the listener the entries in the order of their records.
        synchronized (this) {
            recorder.recordEvent(new GateEntered(step, sender, executionId));
            listener.onGateEntry(sender, step, executionId, gate);
        }
        gate.markHeld();
    }

    private final class GateResponse implements PendingResponse {
        private final PendingResponse response;
        private final GateOpened opening;
        private final Thread enteringThread = Thread.currentThread();
        private boolean isHeld;
        private boolean isAnswered;

        GateResponse(PendingResponse response, GateOpened opening) {
            this.response = response;
            this.opening = opening;
        }

        synchronized void markHeld() {
            isHeld = true;
        }

        @Override
        public boolean isConnectionOpen() {
            return response.isConnectionOpen();
        }

        @Override
        public void sendResponse() {
            recordOpening();
            response.sendResponse();
        }

        @Override
        public void failBody() {
            recorder.recordEvent(new BodyFailed(opening.step(), opening.sender(), opening.executionId()));
            response.failBody();
        }

        @Override
        public void closeConnection() {
            recordOpening();
            response.closeConnection();
        }

        @Override
        public void refuseRequest(String problem) {
            recordOpening();
            response.refuseRequest(problem);
        }

        private synchronized void recordOpening() {
            // The listener can wake another thread, which opens a held gate before markHeld is called.
            if ((isHeld || !enteringThread.equals(Thread.currentThread())) && !isAnswered) {
                recorder.recordEvent(opening);
            }
            isAnswered = true;
        }
    }
}
