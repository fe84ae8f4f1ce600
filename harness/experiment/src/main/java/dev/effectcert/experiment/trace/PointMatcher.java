package dev.effectcert.experiment.trace;

import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Point.Filter;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.Protocol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Maps the messages of one run to points, from what precedes them alone, so that traces and experiments agree. */
public final class PointMatcher {
    private static final int MAX_VARIANT_COUNT = 8;
    /** Ids and binary numbers rarely contain such a sequence. */
    private static final Pattern WORD = Pattern.compile("(?<![\\w-])[\\p{Alpha}_-]{4,}+(?!\\d)");

    private record ShapeAtStep(String shape, int effectCount) {}

    private final String workflowId;
    private final Set<Long> namingTransactions = new HashSet<>();
    private final Set<Long> transactionsWithRows = new HashSet<>();
    private final Map<ShapeAtStep, List<Set<String>>> variantWords = new HashMap<>();
    private final Map<Long, Integer> variantsByExchange = new HashMap<>();

    public PointMatcher(String workflowId) {
        this.workflowId = workflowId;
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
        int variant = assignVariant(message, effectCount, isPeriodic);
        Point variantPoint = new Point(kind, effectCount, message.shape(), Filter.NAMES_WORKFLOW, variant);
        return Stream.concat(points, variant > 1 ? Stream.of(variantPoint) : Stream.empty())
                .toList();
    }

    /**
     * Tells apart the operations that share a statement, a route or a command. Returns 0 if {@code message} has no
     * variant. The words of an SQL request depend on whether it was prepared earlier, so only its order counts.
     */
    private int assignVariant(Message message, int effectCount, boolean isPeriodic) {
        boolean isSql = message.protocol() == Protocol.POSTGRES || message.protocol() == Protocol.MYSQL;
        if (message.kind() == Message.Kind.REQUEST && namingTransactions.contains(message.transactionId())) {
            Set<String> words = WORD.matcher(isSql ? "" : message.content())
                    .results()
                    .map(MatchResult::group)
                    .collect(Collectors.toSet());
            List<Set<String>> variants =
                    variantWords.computeIfAbsent(new ShapeAtStep(message.shape(), effectCount), _ -> new ArrayList<>());
            if ((!isPeriodic || !variants.contains(words)) && variants.size() < MAX_VARIANT_COUNT) {
                variants.add(words);
            }
            variantsByExchange.put(message.exchangeId(), variants.lastIndexOf(words) + 1);
        }
        return variantsByExchange.getOrDefault(message.exchangeId(), 0);
    }
}
