package dev.effectcert.experiment.trace;

import dev.effectcert.evidence.event.ExperimentEvent.ObservedRequest;
import dev.effectcert.evidence.event.ExperimentEvent.ObservedRequest.Reply;
import dev.effectcert.proxy.message.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;

/** Collects the shapes of the requests about one workflow, for reports. It lists no payload. Thread-safe. */
public final class RequestTranscript {
    private static final int MAX_EXCHANGES = 8192;
    private static final int MAX_LISTED_REQUESTS = 64;
    private static final int MAX_LOGICAL_IDS = 8;
    private static final int MAX_RECENT_BYTES = 1 << 18;
    /** A shorter id, such as a counter, occurs in unrelated messages. */
    private static final int MIN_ID_LENGTH = 6;

    private final String workflowId;
    private final SequencedMap<Long, Exchange> exchanges = new LinkedHashMap<>();
    private final Set<Long> namingTransactions = new HashSet<>();
    private final SequencedSet<String> logicalIds = new LinkedHashSet<>();
    /** The latest messages that named no known id. A step's logical id is known only from its first attempt. */
    private final Deque<Message> recentMessages = new ArrayDeque<>();

    private int recentBytes;

    private record Exchange(long transactionId, int host, String shape, long timeNs, Reply reply) {}

    public RequestTranscript(String workflowId) {
        this.workflowId = workflowId;
    }

    /** Makes the requests that name only this id of one of the workflow's steps count too, as a queue's requests about a job do. */
    public synchronized void addLogicalId(String logicalId) {
        if (logicalId.length() < MIN_ID_LENGTH || logicalId.contains(workflowId) || !logicalIds.add(logicalId)) {
            return;
        }
        if (logicalIds.size() > MAX_LOGICAL_IDS) {
            logicalIds.removeFirst();
        }
        recentMessages.stream()
                .filter(message -> message.containsText(logicalId))
                .forEach(message -> namingTransactions.add(message.transactionId()));
    }

    public synchronized void addMessage(Message message) {
        if (message.containsText(workflowId) || logicalIds.stream().anyMatch(message::containsText)) {
            namingTransactions.add(message.transactionId());
        } else if (message.content().length() >= MIN_ID_LENGTH) {
            recentMessages.addLast(message);
            recentBytes += message.content().length();
            while (recentBytes > MAX_RECENT_BYTES || recentMessages.size() > MAX_EXCHANGES) {
                recentBytes -= recentMessages.removeFirst().content().length();
            }
        }
        exchanges.compute(
                message.exchangeId(),
                (_, request) -> new Exchange(
                        message.transactionId(),
                        message.host(),
                        message.shape(),
                        request == null ? message.arrivalTimeNs() : request.timeNs(),
                        classifyReply(message)));
        if (exchanges.size() > MAX_EXCHANGES) {
            exchanges.pollFirstEntry();
        }
    }

    /** Lists the last requests of the transactions that named the workflow or one of its steps. A host's consecutive equal requests become one. */
    public synchronized List<ObservedRequest> listRequests() {
        List<ObservedRequest> requests = new ArrayList<>();
        Map<Integer, Integer> lastIndexByHost = new HashMap<>();
        for (Exchange exchange : exchanges.values()) {
            if (!namingTransactions.contains(exchange.transactionId())) {
                continue;
            }
            int lastIndex = lastIndexByHost.getOrDefault(exchange.host(), -1);
            ObservedRequest last = lastIndex < 0 ? null : requests.get(lastIndex);
            if (last != null && last.shape().equals(exchange.shape()) && last.reply() == exchange.reply()) {
                requests.set(
                        lastIndex,
                        new ObservedRequest(
                                last.host(),
                                last.shape(),
                                last.reply(),
                                last.count() + 1,
                                last.firstTimeNs(),
                                exchange.timeNs()));
            } else {
                lastIndexByHost.put(exchange.host(), requests.size());
                requests.add(new ObservedRequest(
                        exchange.host(), exchange.shape(), exchange.reply(), 1, exchange.timeNs(), exchange.timeNs()));
            }
        }
        return List.copyOf(requests.subList(Math.max(0, requests.size() - MAX_LISTED_REQUESTS), requests.size()));
    }

    private static Reply classifyReply(Message message) {
        if (message.kind() == Message.Kind.REQUEST) {
            return Reply.MISSING;
        }
        return switch (message.outcome()) {
            case ROWS -> Reply.ROWS;
            case NONE -> Reply.EMPTY;
            case ERROR -> Reply.ERROR;
            case UNKNOWN -> Reply.UNCLASSIFIED;
        };
    }
}
