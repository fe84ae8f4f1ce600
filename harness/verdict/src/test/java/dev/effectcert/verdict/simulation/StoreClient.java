package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Carries a process's requests through its agent's proxy to the store, and records their waits as the proxy does. */
final class StoreClient {
    static final String WATCH_SHAPE = "watch";
    static final String LONG_POLL_SHAPE = "long poll";
    static final Set<String> LONG_POLL_SHAPES = Set.of(WATCH_SHAPE, LONG_POLL_SHAPE);
    private static final Set<String> IDLE_SHAPES = Set.of("claim", "select", LONG_POLL_SHAPE);

    private final Context context;
    private final HostProcess process;
    private final HostNetwork network;
    private final StoreServer server;
    private final Set<Call<?>> openCalls = new LinkedHashSet<>();

    private final Map<Member, ConnectionPool> pools = new LinkedHashMap<>();
    private final Supplier<List<Integer>> runningSteps;
    private Member currentMember;

    /** A request that is not idle traffic names the workflows of {@code runningSteps}. */
    StoreClient(
            Context context,
            HostProcess process,
            HostNetwork network,
            StoreServer server,
            Supplier<List<Integer>> runningSteps) {
        this.runningSteps = runningSteps;
        this.context = context;
        this.process = process;
        this.network = network;
        this.server = server;
        currentMember = server.members.get(process.sender.host() % server.members.size());
        server.members.forEach(member -> pools.put(member, new ConnectionPool(context, process, member)));
        server.addResetListener(host -> pools.values().stream()
                .filter(_ -> host == process.sender.host())
                .mapToInt(pool -> pool.endIdleConnections(Initiator.HARNESS))
                .sum());
        process.addExitListener(() -> List.copyOf(openCalls).forEach(Call::handleExit));
    }

    /** After {@code onFailure}, the transaction may have run, or may still run. */
    <T> void sendRequest(String shape, Supplier<T> transaction, Consumer<T> onReply, Runnable onFailure) {
        new Call<T>(shape, 0, _ -> Optional.of(transaction.get()), onReply, onFailure).startCall();
    }

    /** As {@link #sendRequest}, for a request of the harness about the workflow of {@code step}. */
    <T> void forwardRequest(String shape, int step, Supplier<T> transaction, Consumer<T> onReply, Runnable onFailure) {
        Call<T> call = new Call<>(shape, 0, _ -> Optional.of(transaction.get()), onReply, onFailure);
        call.namedSteps = List.of(step);
        call.startCall();
    }

    /** Sends the request until it is answered. Its transaction runs once, as under an idempotency key. */
    <T> void retryRequest(String shape, Supplier<T> transaction, Consumer<T> onReply) {
        var idempotent = new IdempotentTransaction<>(transaction);
        sendRequest(shape, idempotent, onReply, () -> scheduleRetry(() -> retryRequest(shape, idempotent, onReply)));
    }

    void sendLongPoll(LongPoll<Optional<Grant>> poll, Consumer<Optional<Grant>> onReply, Runnable onFailure) {
        new Call<>(LONG_POLL_SHAPE, context.design().pollIntervalNs(), poll, onReply, onFailure).startCall();
    }

    /** Keeps a request waiting in the store for as long as {@code isRunning} holds. */
    void watchStep(BooleanSupplier isRunning) {
        if (isRunning.getAsBoolean()) {
            Runnable watchAgain = () -> scheduleRetry(() -> watchStep(isRunning));
            new Call<Boolean>(
                            WATCH_SHAPE,
                            2 * context.design().takeoverTimeoutNs(),
                            mayWait -> Optional.of(true).filter(_ -> !mayWait || !isRunning.getAsBoolean()),
                            _ -> watchAgain.run(),
                            watchAgain)
                    .startCall();
        }
    }

    void scheduleRetry(Runnable action) {
        process.scheduleAction(context.random().drawDelayNs(20, 200), action);
    }

    interface LongPoll<T> {
        /** Returns no reply to keep waiting, which is allowed only if {@code mayWait}. */
        Optional<T> findReply(boolean mayWait);
    }

    /** Runs {@code transaction} on its first call, and returns the same result from every call. */
    static final class IdempotentTransaction<T> implements Supplier<T> {
        private final Supplier<T> transaction;
        private T result;

        IdempotentTransaction(Supplier<T> transaction) {
            this.transaction = transaction;
        }

        boolean hasRun() {
            return result != null;
        }

        @Override
        public T get() {
            if (!hasRun()) {
                result = transaction.get();
            }
            return result;
        }
    }

    private final class Call<T> implements StoreServer.Request {
        private final String shape;
        private final long pollDurationNs;
        private final LongPoll<T> transaction;
        private final Consumer<T> onReply;
        private final Runnable onFailure;
        private final Member member = currentMember;
        private List<Integer> namedSteps;
        private Optional<T> reply = Optional.empty();
        private boolean isWaiting;
        private boolean isClosedAtStore;
        private long pollEndNs;
        private long waitStartNs;
        private long partStartNs;

        Call(String shape, long pollDurationNs, LongPoll<T> transaction, Consumer<T> onReply, Runnable onFailure) {
            this.shape = shape;
            this.pollDurationNs = pollDurationNs;
            this.transaction = transaction;
            this.onReply = onReply;
            this.onFailure = () -> {
                currentMember = server.members.get((server.members.indexOf(member) + 1) % server.members.size());
                onFailure.run();
            };
            namedSteps = isIdleTraffic() ? List.of() : runningSteps.get();
        }

        private boolean isIdleTraffic() {
            return IDLE_SHAPES.contains(shape)
                    || (shape.equals("heartbeat") && context.design().hasHostLease());
        }

        void startCall() {
            member.contactedHosts.add(getHost());
            if (!pools.get(member).takeConnection()) {
                process.scheduleAction(0, onFailure);
                return;
            }
            openCalls.add(this);
            process.scheduleAction(pollDurationNs + context.design().requestTimeoutNs(), () -> {
                if (openCalls.contains(this)) {
                    closeConnection();
                    onFailure.run();
                }
            });
            sendToProxy(() -> interceptMessage(true, () -> {
                isWaiting = openCalls.contains(this);
                namedSteps.forEach(
                        step -> process.ids.noteMessage(step, context.getTimeNs(), member, /* isPush= */ false));
                waitStartNs = context.getTimeNs();
                partStartNs = waitStartNs;
                recordWaitPeriodically();
                forwardToStore(() -> {
                    pollEndNs = context.getTimeNs() + pollDurationNs;
                    server.acceptRequest(this);
                });
            }));
        }

        /** Each call has its own connection, so a held message blocks no other. A hold is no wait for the store. */
        private void interceptMessage(boolean fromHost, Runnable forward) {
            long startNs = context.getTimeNs();
            Runnable release = () -> {
                long durationNs = context.getTimeNs() - startNs;
                context.truth()
                        .incidents
                        .addIncident(Incidents.Exposure.FAULT, getHost(), startNs, context.getTimeNs());
                context.recordHostEvent(
                        process.sender,
                        new MessageHeld(
                                process.sender,
                                shape,
                                fromHost,
                                isIdleTraffic(),
                                0,
                                !openCalls.contains(this),
                                durationNs));
                forward.run();
            };
            network.takeHoldNs(shape, fromHost)
                    .ifPresentOrElse(
                            holdNs -> context.loop()
                                    .scheduleAction(holdNs, () -> context.runOnAgent(process.sender, release)),
                            forward);
        }

        void handleExit() {
            endWait();
            closeConnection();
        }

        private void closeConnection() {
            openCalls.remove(this);
            sendToProxy(() -> {
                endWait();
                forwardToStore(() -> isClosedAtStore = true);
            });
        }

        private void sendToProxy(Runnable action) {
            context.sendMessage(() -> context.runOnAgent(process.sender, action));
        }

        /** The proxy measures as it reads, so a wait includes a partition's hold of the request, but not of the reply. */
        private void forwardToStore(Runnable action) {
            network.toServices.runAction(() -> context.runOnAgent(process.sender, () -> crossServiceAgent(action)));
        }

        private void crossServiceAgent(Runnable action) {
            context.agentStalls().getFirst().runAction(action);
        }

        @Override
        public int getHost() {
            return process.sender.host();
        }

        @Override
        public Member getMember() {
            return member;
        }

        @Override
        public String getShape() {
            return shape;
        }

        @Override
        public boolean hasReply() {
            return reply.isPresent();
        }

        @Override
        public boolean runTransaction() {
            if (pollDurationNs > 0 && isClosedAtStore) {
                // The store drops a long poll whose connection has closed.
                return true;
            }
            reply = transaction.findReply(context.getTimeNs() < pollEndNs);
            return reply.isPresent();
        }

        @Override
        public void sendReply() {
            crossServiceAgent(() -> context.runOnAgent(process.sender, () -> {
                boolean isDiscarded = isWaiting && reply.isPresent() && network.discardReply();
                if (isDiscarded || (isWaiting && reply.isEmpty())) {
                    context.guard().noteDisconnection(getHost());
                }
                if (reply.orElse(null) instanceof Optional<?> result && result.orElse(null) instanceof Grant grant) {
                    process.ids.noteMessage(grant.step, waitStartNs, member, /* isPush= */ false);
                }
                endWait();
                interceptMessage(false, () -> deliverReply(isDiscarded));
            }));
        }

        private void deliverReply(boolean isDiscarded) {
            network.fromServices.runAction(() -> context.sendMessage(() -> process.runAction(() -> {
                if (openCalls.remove(this)) {
                    if (reply.isPresent() && !isDiscarded && member.isUp()) {
                        pools.get(member).returnConnection();
                    }
                    reply.filter(_ -> !isDiscarded).ifPresentOrElse(onReply, onFailure);
                }
            })));
        }

        @Override
        public boolean resetConnection(Initiator initiator) {
            boolean wasWaiting = isWaiting;
            if (wasWaiting) {
                recordEvent(new ConnectionEnded(
                        process.sender, member.id, false, initiator, RequestState.PENDING, shape, 0));
            }
            reply = Optional.empty();
            sendReply();
            return wasWaiting;
        }

        @Override
        public void recordReset() {
            recordEvent(new ConnectionsReset(process.sender, 1, 0));
        }

        private void recordEvent(Event event) {
            context.runOnAgent(process.sender, () -> context.recordHostEvent(process.sender, event));
        }

        private void recordWaitPeriodically() {
            context.loop()
                    .scheduleAction(
                            context.getStallThresholdNs(),
                            () -> context.runOnAgent(process.sender, () -> {
                                if (isWaiting) {
                                    recordWait();
                                    recordWaitPeriodically();
                                }
                            }));
        }

        private void endWait() {
            if (isWaiting
                    && pollDurationNs == 0
                    && context.getTimeNs() - waitStartNs >= context.design().takeoverTimeoutNs()) {
                context.truth()
                        .incidents
                        .addIncident(Incidents.Exposure.FAULT, getHost(), waitStartNs, context.getTimeNs());
            }
            if (isWaiting) {
                recordWait();
                isWaiting = false;
            }
        }

        private void recordWait() {
            long nowNs = context.getTimeNs();
            long thresholdNs = context.plan().getServiceDelayThreshold().toNanos();
            if (shape.equals(WATCH_SHAPE)) {
                context.truth().noteWatch(process, waitStartNs);
            }
            if (nowNs - waitStartNs >= thresholdNs) {
                context.recordHostEvent(
                        process.sender,
                        new ServiceDelayed(process.sender, shape, nowNs - partStartNs, nowNs - waitStartNs));
                // Consecutive parts overlap.
                partStartNs = nowNs - thresholdNs;
            }
        }
    }
}
