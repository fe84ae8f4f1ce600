package dev.effectcert.experiment.trace;

import dev.effectcert.evidence.event.ExperimentEvent.ObservedRequest;
import dev.effectcert.evidence.event.ExperimentEvent.ObservedRequest.Reply;
import dev.effectcert.proxy.message.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/** Collects the shapes of the requests about one workflow, for reports. It keeps no payload. Thread-safe. */
public final class RequestTranscript {
    private static final int MAX_EXCHANGES = 8192;
    private static final int MAX_LISTED_REQUESTS = 64;

    private final String workflowId;
    private final SequencedMap<Long, Exchange> exchanges = new LinkedHashMap<>();
    private final Set<Long> namingTransactions = new HashSet<>();

    private record Exchange(long transactionId, int host, String shape, long timeNs, Reply reply) {}

    public RequestTranscript(String workflowId) {
        this.workflowId = workflowId;
    }

    public synchronized void addMessage(Message message) {
        if (message.containsText(workflowId)) {
            namingTransactions.add(message.transactionId());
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

    /** Lists the last requests of the transactions that named the workflow. A host's consecutive equal requests become one. */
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
