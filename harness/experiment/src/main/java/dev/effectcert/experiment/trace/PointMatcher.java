package dev.effectcert.experiment.trace;

import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Point.Filter;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.Protocol;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Maps the messages of one run to points, from what precedes them alone, so that traces and experiments agree. */
public final class PointMatcher {
    private static final int MAX_OPAQUE_REQUEST_COUNT = 4;
    private static final String OPAQUE_BEFORE_GATE = ServiceDelayed.OPAQUE_SHAPE + " before a gate";
    private static final String OPAQUE_AFTER_GATE = ServiceDelayed.OPAQUE_SHAPE + " after a gate";

    private record ShapeAtStep(String shape, int effectCount) {}

    private final String workflowId;
    private final Set<Long> namingTransactions = new HashSet<>();
    private final Set<Long> transactionsWithRows = new HashSet<>();
    private final Map<ShapeAtStep, Variants> variantsByShape = new HashMap<>();
    private final Map<Long, List<Integer>> variantsByExchange = new HashMap<>();
    private final Map<ShapeAtStep, Integer> opaqueRequestCounts = new HashMap<>();
    private final Map<Long, Point> opaqueRequestsByExchange = new HashMap<>();
    /** By connection id. */
    private final Map<Long, Point> unansweredOpaqueRequests = new HashMap<>();
    /** Until the first gate entry it is host 0, which gets the submission. */
    private int executor;

    private int effectCountAtGate = -1;

    public PointMatcher(String workflowId) {
        this.workflowId = workflowId;
    }

    /** Returns whether {@code point} identifies an unreadable message, as under TLS, by its order alone. */
    static boolean isOrderedOpaquePoint(Point point) {
        return point.shape().equals(OPAQUE_BEFORE_GATE) || point.shape().equals(OPAQUE_AFTER_GATE);
    }

    public void observeGate(int host, int effectCount) {
        executor = host;
        effectCountAtGate = effectCount;
    }

    /**
     * Lists the points that {@code message} matches. Must be called for each message, in the order of arrival.
     *
     * @param isPeriodic whether a repeated request is now a heartbeat or a tick's, rather than a further operation
     */
    public List<Point> matchMessage(Message message, int effectCount, boolean isPeriodic) {
        long transaction = message.transactionId();
        if (message.containsText(workflowId)) {
            namingTransactions.add(transaction);
        }
        if (message.outcome() == Message.Outcome.ROWS) {
            transactionsWithRows.add(transaction);
        }
        Point.Kind kind = switch (message.kind()) {
            case REQUEST -> Point.Kind.REQUEST;
            case REPLY -> Point.Kind.REPLY;
            case PUSH -> Point.Kind.PUSH;
        };
        Stream<Point> points = Stream.of(Filter.values())
                .filter(filter -> switch (filter) {
                    case NAMES_WORKFLOW -> namingTransactions.contains(transaction);
                    case HAS_ROWS -> transactionsWithRows.contains(transaction);
                    case ANY -> true;
                })
                .map(filter -> new Point(kind, effectCount, message.shape(), filter));
        Stream<Point> variantPoints = assignVariants(message, effectCount, isPeriodic).stream()
                .map(variant -> new Point(kind, effectCount, message.shape(), Filter.NAMES_WORKFLOW, variant));
        Stream<Point> opaquePoint = findOpaqueRequest(message, effectCount, isPeriodic).stream()
                .map(request -> new Point(kind, effectCount, request.shape(), Filter.ANY, request.variant()));
        return Stream.of(points, opaquePoint, variantPoints)
                .flatMap(matches -> matches)
                .toList();
    }

    /** Unreadable messages all look like idle traffic, but the executor's first ones on each side of a gate are likely the workflow's. */
    private Optional<Point> findOpaqueRequest(Message message, int effectCount, boolean isPeriodic) {
        if (message.kind() != Message.Kind.REQUEST) {
            unansweredOpaqueRequests.remove(message.connectionId());
        } else if (unansweredOpaqueRequests.containsKey(message.connectionId())) {
            // One request may arrive in any number of reads.
            opaqueRequestsByExchange.put(message.exchangeId(), unansweredOpaqueRequests.get(message.connectionId()));
        } else if (message.shape().equals(ServiceDelayed.OPAQUE_SHAPE) && message.host() == executor && !isPeriodic) {
            String shape = effectCount == effectCountAtGate ? OPAQUE_AFTER_GATE : OPAQUE_BEFORE_GATE;
            int ordinal = opaqueRequestCounts.merge(new ShapeAtStep(shape, effectCount), 1, Integer::sum);
            if (ordinal <= MAX_OPAQUE_REQUEST_COUNT) {
                Point request =
                        new Point(Point.Kind.REQUEST, effectCount, shape, Filter.ANY, ordinal == 1 ? null : ordinal);
                opaqueRequestsByExchange.put(message.exchangeId(), request);
                unansweredOpaqueRequests.put(message.connectionId(), request);
            }
        }
        return Optional.ofNullable(opaqueRequestsByExchange.get(message.exchangeId()));
    }

    /** Tells apart the operations that share a statement, a route or a command. */
    private List<Integer> assignVariants(Message message, int effectCount, boolean isPeriodic) {
        boolean isSql = message.protocol() == Protocol.POSTGRES || message.protocol() == Protocol.MYSQL;
        // Only the reply to a poll names the workflow that it grants.
        boolean startsOperation = message.kind() == Message.Kind.REQUEST
                || (message.kind() == Message.Kind.REPLY && !variantsByExchange.containsKey(message.exchangeId()));
        if (startsOperation && namingTransactions.contains(message.transactionId())) {
            Set<String> words = Words.collectWords(message.content());
            variantsByShape.keySet().removeIf(shape -> shape.effectCount() < effectCount);
            Variants variants = variantsByShape.computeIfAbsent(
                    new ShapeAtStep(message.shape(), effectCount), _ -> new Variants(isSql));
            variantsByExchange.put(message.exchangeId(), variants.assignVariants(message.content(), words, isPeriodic));
        }
        return variantsByExchange.getOrDefault(message.exchangeId(), List.of());
    }
}
