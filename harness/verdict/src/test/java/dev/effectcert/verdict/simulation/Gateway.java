package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.event.ClaimEvent.BodyFailed;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault.Anchor;
import dev.effectcert.verdict.simulation.Grant.Delivery;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The gateways of both agents, with the requests that hosts send to them. */
final class Gateway {
    /**
     * A request that has reached an anchor.
     *
     * @param process null for an anchor without a request
     * @param release answers the request
     * @param withholdAck closes the connection of an attempt instead; null if no sender is waiting for an ack
     */
    record AnchorHit(Anchor anchor, int step, HostProcess process, Runnable release, Runnable withholdAck) {}

    interface AnchorListener {
        /** Returns true if the listener will answer the request. */
        boolean holdRequest(AnchorHit hit);
    }

    interface SuccessorListener {
        void noteHold(int host, long durationNs);
    }

    private static final int MAX_HELD_ENTRY_COUNT = 3;

    private final Context context;
    private final Map<Integer, Integer> entryCountsByStep = new HashMap<>();
    private final Set<Integer> failedSteps = new HashSet<>();
    private AnchorListener listener;
    private SuccessorListener successorListener;
    private long witnessSlowUntilNs;
    private long lastRequestNs;

    Gateway(Context context) {
        this.context = context;
    }

    void setAnchorListener(AnchorListener listener) {
        this.listener = listener;
    }

    /** Also holds the second and the third execution of each step, as the experiments with a slow successor do. */
    void holdSuccessors(SuccessorListener successorListener) {
        this.successorListener = successorListener;
    }

    void delayAcks(long durationNs) {
        witnessSlowUntilNs = Math.max(witnessSlowUntilNs, context.getTimeNs() + durationNs);
    }

    boolean hasFailedBody(int step) {
        return failedSteps.contains(step);
    }

    long getLastRequestNs() {
        return lastRequestNs;
    }

    void enterClaim(HostProcess process, int step, int dispatch, Runnable onResponse) {
        receiveRequest(process, () -> {
            context.recordHostEvent(process.sender, new ClaimEntered(step, dispatch, process.sender, "step" + step));
            hitAnchor(new AnchorHit(Anchor.CLAIM_ENTRY, step, process, () -> sendResponse(process, onResponse), null));
        });
    }

    void reportClaim(HostProcess process, int step, int dispatch, boolean won, Runnable onResponse) {
        receiveRequest(process, () -> {
            context.recordHostEvent(process.sender, new ClaimReported(step, dispatch, process.sender, won, false));
            sendResponse(process, onResponse);
        });
    }

    /** A step's first execution is held, for a fault or as a slow step. Its body may be told to fail instead. */
    void enterGate(HostProcess process, int step, String executionId, Runnable onResponse, Runnable onFailure) {
        receiveRequest(process, () -> {
            context.recordHostEvent(process.sender, new GateEntered(step, process.sender, executionId));
            Runnable openGate = () -> {
                context.recordHostEvent(process.sender, new GateOpened(step, process.sender, executionId));
                sendResponse(process, onResponse);
            };
            int entryCount = entryCountsByStep.merge(step, 1, Integer::sum);
            if (entryCount > 1) {
                if (successorListener == null || entryCount > MAX_HELD_ENTRY_COUNT) {
                    sendResponse(process, onResponse);
                } else {
                    long holdNs = context.random()
                            .drawNs(0, 4 * context.plan().getOverrunTime().toNanos());
                    successorListener.noteHold(process.sender.host(), holdNs);
                    context.loop().scheduleAction(holdNs, openGate);
                }
                return;
            }
            if (context.random().drawBoolean(context.design().hasMutation(Mutation.RETRY_STARTS_TWICE) ? 0.7 : 0.1)) {
                failedSteps.add(step);
                context.recordHostEvent(process.sender, new BodyFailed(step, process.sender, executionId));
                hitAnchor(
                        new AnchorHit(Anchor.AFTER_CLAIM, step, process, () -> sendResponse(process, onFailure), null));
                return;
            }
            long holdNs = context.random().drawBoolean(0.5)
                    ? 0
                    : context.random()
                            .drawNs(0, 2 * context.plan().getOverrunTime().toNanos());
            hitAnchor(new AnchorHit(
                    Anchor.AFTER_CLAIM, step, process, () -> context.loop().scheduleAction(holdNs, openGate), null));
        });
    }

    /** Calls {@code onResult} with true after an ack, and with false after a timeout or a closed connection. */
    void sendAttempt(HostProcess process, HostNetwork network, Delivery delivery, Consumer<Boolean> onResult) {
        var attempt = new PendingAttempt(process, network, delivery, onResult);
        process.scheduleAction(context.design().ackTimeoutNs(), () -> attempt.finishAttempt(false));
        receiveRequest(
                process,
                () -> network.toWitness.runAction(() -> {
                    context.runOnAgent(process.sender, attempt::recordAttempt);
                }));
    }

    private void hitAnchor(AnchorHit hit) {
        if (!listener.holdRequest(hit)) {
            hit.release().run();
        }
    }

    private void receiveRequest(HostProcess process, Runnable action) {
        lastRequestNs = context.getTimeNs();
        context.sendMessage(() -> context.runOnAgent(process.sender, action));
    }

    private void sendResponse(HostProcess process, Runnable action) {
        context.runOnAgent(process.sender, () -> context.sendMessage(() -> process.runAction(action)));
    }

    private final class PendingAttempt {
        private final HostProcess process;
        private final Sender sender;
        private final HostNetwork network;
        private final Delivery delivery;
        private final int step;
        private final Consumer<Boolean> onResult;
        private boolean isFinished;
        private RecordId unackedRecord;
        private long readNs;

        PendingAttempt(HostProcess process, HostNetwork network, Delivery delivery, Consumer<Boolean> onResult) {
            this.process = process;
            this.network = network;
            this.delivery = delivery;
            this.onResult = onResult;
            sender = process.sender;
            step = delivery.grant().step;
            process.addExitListener(this::resetConnection);
        }

        void recordAttempt() {
            readNs = context.getTimeNs();
            lastRequestNs = readNs;
            context.truth().noteAttempt(delivery.grant());
            unackedRecord = context.log()
                    .recordEvent(
                            Workload.getAgent(sender.host()),
                            new Attempt(
                                    step,
                                    sender,
                                    "step" + step,
                                    delivery.deliveryId(),
                                    delivery.executionId(),
                                    context.plan().getPayload(step)));
            long storeNs = context.random().drawDelayNs(0.5, 10) + Math.max(0, witnessSlowUntilNs - readNs);
            context.loop()
                    .scheduleAction(
                            storeNs,
                            () -> hitAnchor(new AnchorHit(
                                    Anchor.EFFECT_STORED,
                                    step,
                                    process,
                                    this::sendAck,
                                    isOpen() ? this::withholdAck : null)));
        }

        private void sendAck() {
            network.fromWitness.runAction(() -> context.runOnAgent(sender, () -> {
                if (!isOpen()) {
                    resolveAck(AckOutcome.CONNECTION_CLOSED);
                    return;
                }
                resolveAck(context.getTimeNs() - readNs > context.getStallThresholdNs() ? AckOutcome.LATE : null);
                sendResponse(process, () -> finishAttempt(true));
                hitAnchor(new AnchorHit(Anchor.AFTER_ACK, step, process, () -> {}, null));
            }));
        }

        private void withholdAck() {
            resolveAck(AckOutcome.WITHHELD);
            sendResponse(process, () -> finishAttempt(false));
        }

        private boolean isOpen() {
            return !isFinished && process.isAlive();
        }

        void finishAttempt(boolean isAcked) {
            if (!isFinished) {
                isFinished = true;
                resetConnection();
                onResult.accept(isAcked);
            }
        }

        /** The gateway sees a reset at once, and a FIN only when it writes the ack. */
        private void resetConnection() {
            if (unackedRecord != null && context.random().drawBoolean(0.3)) {
                receiveRequest(process, () -> resolveAck(AckOutcome.CONNECTION_CLOSED));
            }
        }

        private void resolveAck(AckOutcome anomaly) {
            if (unackedRecord != null && anomaly != null) {
                if (anomaly == AckOutcome.CONNECTION_CLOSED
                        || context.getTimeNs() - readNs >= context.design().ackTimeoutNs()) {
                    context.truth()
                            .incidents
                            .addIncident(Incidents.Exposure.FAULT, sender.host(), readNs, context.getTimeNs());
                }
                context.recordHostEvent(
                        sender, new AckAnomaly(step, sender, unackedRecord, anomaly, context.getTimeNs() - readNs));
            }
            unackedRecord = null;
        }
    }
}
