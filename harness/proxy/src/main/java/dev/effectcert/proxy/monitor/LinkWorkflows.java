package dev.effectcert.proxy.monitor;

import dev.effectcert.proxy.LinkTarget;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;

/** Tells which workflows of one incarnation a closed connection concerns. Confined to its event loop. */
final class LinkWorkflows {
    /** Bounds the size of a record. The close leaves only doubt for a workflow that is omitted. */
    static final int MAX_LISTED_WORKFLOWS = 256;

    final HostSessions sessions = new HostSessions();

    private final Set<ConnectionMonitor> answeredConnections = new HashSet<>();
    private final Map<LinkTarget, SequencedSet<Integer>> workflowsByPeer = new HashMap<>();

    void addConnection(ConnectionMonitor connection) {
        answeredConnections.add(connection);
    }

    void removeConnection(ConnectionMonitor connection) {
        answeredConnections.remove(connection);
    }

    void addPeerWorkflow(LinkTarget peer, int workflow) {
        addWorkflow(getPeerWorkflows(peer), workflow);
    }

    /** Omits incoming connections, which do not show which peer opened them. */
    List<Integer> listPeerWorkflows(LinkTarget peer) {
        return List.copyOf(getPeerWorkflows(peer));
    }

    /** Counts the open connections that can hold a grant. */
    int countPossibleSessions() {
        return (int) streamPossibleSessions().count();
    }

    /** Returns whether an open connection can be the session of the workflows that {@code closed} named. */
    boolean mayBePooled(ConnectionMonitor closed, ClaimShapes claimShapes, boolean isAnnounced) {
        SessionState state = closed.getSessionState();
        List<Integer> workflows = sessions.listWorkflows().stream()
                .filter(closed.getShapesByWorkflow()::containsKey)
                .toList();
        if (state.mayHoldSqlLock()
                || workflows.stream().anyMatch(workflow -> isOnlySession(closed, workflow, claimShapes))) {
            return false;
        }
        if (workflows.stream().anyMatch(workflow -> hasOtherSession(closed, workflow, claimShapes))) {
            return true;
        }
        // A session for the whole host need not name a workflow. It has a handshake if a connection of its pool has
        // one.
        String handshake = state.findHandshake();
        Set<String> namingShapes = new HashSet<>();
        closed.getShapesByWorkflow().values().forEach(namingShapes::addAll);
        boolean claimedAfterHandshake = handshake != null
                && !namingShapes.contains(handshake)
                && namingShapes.stream().anyMatch(claimShapes::isClaim);
        return !isAnnounced
                && streamPossibleSessions()
                        .filter(other -> other.getShapesByWorkflow().isEmpty())
                        .anyMatch(other -> !claimedAfterHandshake
                                || other.getSessionState().mayHoldState());
    }

    private Stream<ConnectionMonitor> streamPossibleSessions() {
        return answeredConnections.stream().filter(ConnectionMonitor::hasOutlivedReply);
    }

    /**
     * Lists those workflows of a closed connection that no open connection can own.
     *
     * @param isShortLived whether the closed connection was so, in which case one that has only just been answered counts too
     */
    List<Integer> listOwnedWorkflows(ConnectionMonitor closed, ClaimShapes claimShapes, boolean isShortLived) {
        List<SequencedMap<Integer, Set<String>>> others = answeredConnections.stream()
                .filter(connection -> isShortLived || connection.hasOutlivedReply())
                .map(ConnectionMonitor::getShapesByWorkflow)
                .toList();
        Stream<Integer> named = closed.getShapesByWorkflow().reversed().entrySet().stream()
                .limit(MAX_LISTED_WORKFLOWS)
                .filter(entry -> {
                    List<String> claims = claimShapes.selectClaims(entry.getValue());
                    return others.stream().noneMatch(other -> canOwn(other, entry.getKey(), claims));
                })
                .map(Map.Entry::getKey)
                .filter(workflow -> !hasOtherSession(closed, workflow, claimShapes));
        Stream<Integer> claimed =
                sessions.listWorkflows().stream().filter(workflow -> isOnlySession(closed, workflow, claimShapes));
        return Stream.concat(claimed, named)
                .distinct()
                .limit(MAX_LISTED_WORKFLOWS)
                .toList();
    }

    private boolean isOnlySession(ConnectionMonitor closed, int workflow, ClaimShapes claimShapes) {
        return sessions.isSession(closed, workflow, claimShapes)
                && answeredConnections.stream().noneMatch(other -> mayHoldClaim(other, workflow, claimShapes));
    }

    /** An SQL lock need not name its workflow. */
    private boolean mayHoldClaim(ConnectionMonitor connection, int workflow, ClaimShapes claimShapes) {
        SessionState state = connection.getSessionState();
        Set<String> shapes = connection.getShapesByWorkflow().getOrDefault(workflow, Set.of());
        return state.mayHoldSqlLock()
                || sessions.isSession(connection, workflow, claimShapes)
                || (state.mayHoldState() && shapes.stream().anyMatch(claimShapes::isClaim));
    }

    private boolean hasOtherSession(ConnectionMonitor closed, int workflow, ClaimShapes claimShapes) {
        return !closed.getSessionState().mayHoldSqlLock()
                && !sessions.isSession(closed, workflow, claimShapes)
                && answeredConnections.stream().anyMatch(other -> sessions.isSession(other, workflow, claimShapes));
    }

    /**
     * If the closed connection carried {@code claims} of the workflow, only one that carried them too can own it instead.
     * Otherwise any can that named it, or that named no workflow at all, since it may lock by a numeric key.
     */
    private static boolean canOwn(Map<Integer, Set<String>> shapesByWorkflow, int workflow, List<String> claims) {
        Set<String> shapes = shapesByWorkflow.get(workflow);
        return shapes == null ? claims.isEmpty() && shapesByWorkflow.isEmpty() : shapes.containsAll(claims);
    }

    private SequencedSet<Integer> getPeerWorkflows(LinkTarget peer) {
        return workflowsByPeer.computeIfAbsent(peer, _ -> new LinkedHashSet<>());
    }

    private static void addWorkflow(SequencedSet<Integer> workflows, int workflow) {
        workflows.addLast(workflow);
        if (workflows.size() > MAX_LISTED_WORKFLOWS) {
            workflows.removeFirst();
        }
    }
}
