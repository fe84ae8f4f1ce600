package dev.effectcert.experiment.trace;

import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Point.Filter;
import dev.effectcert.proxy.message.Message;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Maps the messages of one run to points, from what precedes them alone, so that traces and experiments agree. */
public final class PointMatcher {
    private final String workflowId;
    private final Set<Long> namingTransactions = new HashSet<>();
    private final Set<Long> transactionsWithRows = new HashSet<>();

    public PointMatcher(String workflowId) {
        this.workflowId = workflowId;
    }

    /** Lists the points that {@code message} matches. Must be called for each message, in the order of arrival. */
    public List<Point> matchMessage(Message message, int effectCount) {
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
        return Stream.of(Filter.values())
                .filter(filter -> switch (filter) {
                    case NAMES_WORKFLOW -> namingTransactions.contains(transaction);
                    case HAS_ROWS -> transactionsWithRows.contains(transaction);
                    case ANY -> true;
                })
                .map(filter -> new Point(kind, effectCount, message.shape(), filter))
                .toList();
    }
}
