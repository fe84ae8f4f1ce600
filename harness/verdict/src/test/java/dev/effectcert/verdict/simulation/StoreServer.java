package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.ServiceStarting;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.Sender;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The process that serves the {@link StepTable}. It can be slow or down, and loses no committed transaction. */
final class StoreServer {
    /** A request as the server sees it. */
    interface Request {
        int getHost();

        Member getMember();

        String getShape();

        boolean hasReply();

        /** Runs the transaction, and returns false if the request is a long poll that must keep waiting. */
        boolean runTransaction();

        void sendReply();

        /** Returns whether the host was still waiting on the connection. */
        boolean resetConnection(Initiator initiator);

        void recordReset();
    }

    final StepTable table;
    final List<Member> members;
    private final List<IntUnaryOperator> resetListeners = new ArrayList<>();

    private final Context context;
    private final Set<Request> pendingRequests = new LinkedHashSet<>();
    private boolean isUp = true;
    private long slowUntilNs;
    private Predicate<Request> isSlow = _ -> false;

    StoreServer(Context context) {
        this.context = context;
        table = new StepTable(context);
        members = IntStream.range(0, context.design().architecture().countMembers())
                .mapToObj(Member::new)
                .toList();
    }

    void acceptRequest(Request request) {
        if (isUp && request.getMember().isUp()) {
            pendingRequests.add(request);
            continueRequest(request, () -> serveRequest(request));
        } else {
            request.resetConnection(Initiator.TARGET);
        }
    }

    private void serveRequest(Request request) {
        if (request.runTransaction()) {
            continueRequest(request, () -> {
                pendingRequests.remove(request);
                request.sendReply();
            });
        } else {
            context.loop()
                    .scheduleAction(
                            context.random().drawDelayNs(20, 300),
                            () -> continueRequest(request, () -> serveRequest(request)));
        }
    }

    /** A slow store can block a request before its transaction, or between that and the reply. */
    private void continueRequest(Request request, Runnable action) {
        long delayNs = context.random().drawNs(10_000, 1_000_000);
        if (context.getTimeNs() < slowUntilNs && isSlow.test(request)) {
            delayNs += slowUntilNs - context.getTimeNs();
        }
        context.loop()
                .scheduleAction(
                        delayNs,
                        () -> request.getMember().pauses.runAction(() -> {
                            if (pendingRequests.contains(request)) {
                                action.run();
                            }
                        }));
    }

    void delayRequests(long durationNs, Predicate<Request> condition) {
        slowUntilNs = context.getTimeNs() + durationNs;
        isSlow = condition;
    }

    boolean isUp() {
        return isUp;
    }

    void crashServer() {
        isUp = false;
        IntStream.range(0, Workload.HOST_COUNT).forEach(context.guard()::noteDisconnection);
        List.copyOf(pendingRequests).forEach(request -> request.resetConnection(Initiator.TARGET));
        pendingRequests.clear();
        members.forEach(Member::crashMember);
    }

    void crashMember(Member member) {
        member.crashMember();
        for (Request request : List.copyOf(pendingRequests)) {
            if (request.getMember().equals(member)) {
                pendingRequests.remove(request);
                request.resetConnection(Initiator.TARGET);
            }
        }
    }

    /** {@code listener} ends the connections of a host that have no request of that host, and returns their number. */
    void addResetListener(IntUnaryOperator listener) {
        resetListeners.add(listener);
    }

    /** Resets every connection of {@code sender}, as the harness does. */
    void resetAllConnections(Sender sender) {
        int count = resetListeners.stream()
                .mapToInt(listener -> listener.applyAsInt(sender.host()))
                .sum();
        for (Request request : List.copyOf(pendingRequests)) {
            if (request.getHost() == sender.host()) {
                pendingRequests.remove(request);
                count += request.resetConnection(Initiator.HARNESS) ? 1 : 0;
            }
        }
        context.recordHostEvent(sender, new ConnectionsReset(sender, count, 0));
    }

    void closeConnections(int host, Initiator initiator) {
        boolean needsResetRecord = initiator == Initiator.HARNESS;
        for (Request request : List.copyOf(pendingRequests)) {
            if (request.getHost() == host) {
                pendingRequests.remove(request);
                if (request.resetConnection(initiator) && needsResetRecord) {
                    request.recordReset();
                    needsResetRecord = false;
                }
            }
        }
    }

    void restartServer() {
        context.recordServiceEvents(ServiceStarting::new);
        members.forEach(Member::restartMember);
        isUp = true;
        if (context.design().hasMutation(Mutation.REOPENED_AFTER_RESTART)) {
            context.loop().scheduleAction(context.random().drawDelayNs(10, 5000), table::reopenCompletedWorkflows);
        }
    }
}
