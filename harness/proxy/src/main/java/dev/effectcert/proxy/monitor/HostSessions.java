package dev.effectcert.proxy.monitor;

import dev.effectcert.proxy.LinkTarget;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;

/** Finds the connection on whose behalf one incarnation claimed a workflow. Confined to its event loop. */
final class HostSessions {
    private static final int MAX_EXCHANGES_PER_WORKFLOW = 64;

    /** An exchange that named a workflow, with the {@code ids} in its request. */
    private record Exchange(LinkTarget target, String shape, Set<Long> ids) {}

    private final SequencedMap<Integer, SequencedSet<Exchange>> exchangesByWorkflow = new LinkedHashMap<>();

    void addExchange(int workflow, LinkTarget target, String shape, Set<Long> ids) {
        SequencedSet<Exchange> exchanges =
                Objects.requireNonNullElseGet(exchangesByWorkflow.get(workflow), LinkedHashSet::new);
        exchanges.addLast(new Exchange(target, shape, ids));
        if (exchanges.size() > MAX_EXCHANGES_PER_WORKFLOW) {
            exchanges.removeFirst();
        }
        exchangesByWorkflow.putLast(workflow, exchanges);
        if (exchangesByWorkflow.size() > LinkWorkflows.MAX_LISTED_WORKFLOWS) {
            exchangesByWorkflow.pollFirstEntry();
        }
    }

    /** Lists the most recently named first. */
    List<Integer> listWorkflows() {
        return List.copyOf(exchangesByWorkflow.reversed().keySet());
    }

    /**
     * Returns whether a claim of {@code workflow} carried the id of {@code connection}, or went to an SQL service in
     * which that connection does nothing but hold a lock.
     */
    boolean isSession(ConnectionMonitor connection, int workflow, ClaimShapes claimShapes) {
        SessionState state = connection.getSessionState();
        boolean onlyHoldsLock =
                state.hasSessionLock() && connection.getShapesByWorkflow().isEmpty();
        Set<Exchange> exchanges = exchangesByWorkflow.get(workflow);
        return exchanges != null
                && exchanges.stream()
                        .filter(exchange -> exchange.target().equals(connection.getTarget())
                                && claimShapes.isClaim(exchange.shape()))
                        .anyMatch(claim -> onlyHoldsLock || claim.ids().stream().anyMatch(state::isIdentifiedBy));
    }
}
