package dev.effectcert.report.text;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the requests that led to a repeat. The harness does not parse them, so it goes by who sent them and when.
 *
 * @param requests those about the step's workflow, in the order in which they were first sent
 */
record CausalRequests(RepeatHistory history, List<StoreRequest> requests) {
    private static final int MAX_CLAIM_REQUESTS = 2;
    private static final int MAX_OWNER_REQUESTS = 3;

    /** Maps the requests that a diagram shows, in order, to events that have their numbers. */
    Map<StoreRequest, StepEvent> numberRequests(@Nullable LikelyCause cause) {
        List<StoreRequest> staleRequests = cause == LikelyCause.STALE_OWNER_WRITE ? listStaleRequests() : List.of();
        Map<StoreRequest, StepEvent> events = new LinkedHashMap<>();
        for (StoreRequest request : selectRequests()) {
            String label = "request " + (events.size() + 1);
            String remark = staleRequests.contains(request) ? ", although another host had taken the step over" : "";
            events.put(request, request.event().withLabel(label, request.event().description() + remark));
        }
        return events;
    }

    /** Lists how both executions claimed the step, what its owners sent in between, and what let the later effect through. */
    private List<StoreRequest> selectRequests() {
        return Stream.of(
                        listClaimRequests(history.previous()),
                        selectLast(listOwnerRequests(), MAX_OWNER_REQUESTS),
                        selectLast(listStaleRequests(), MAX_OWNER_REQUESTS),
                        listClaimRequests(history.repeat()),
                        selectLast(listRequestsBeforeLaterEffect(), MAX_CLAIM_REQUESTS))
                .flatMap(List::stream)
                .distinct()
                .sorted(Comparator.comparingLong(request -> request.observed().firstTimeNs()))
                .toList();
    }

    /**
     * Lists the requests that a displaced owner had accepted while its successor was running the step, before the repeat
     * was claimed. They are of no kind that the successor's claim needed.
     */
    List<StoreRequest> listStaleRequests() {
        StepExecution successor = history.previous();
        int successorHost = successor.executor().host();
        int entryIndex = history.findLastIndex(
                event -> event.getEvent() instanceof GateEntered entry
                        && entry.sender().host() != successorHost,
                successor.startIndex());
        List<StoreRequest> repeatClaim = listClaimRequests(history.repeat());
        if (entryIndex < 0 || repeatClaim.isEmpty()) {
            return List.of();
        }
        List<Integer> owner = history.events().get(entryIndex).hosts();
        if (history.findLastIndex(event ->
                        event.getEvent() instanceof HostExited && event.hosts().equals(owner))
                > entryIndex) {
            return List.of();
        }
        long takeoverNs = getTimeNs(successor.startIndex());
        long claimNs =
                repeatClaim.getLast().getLastTimeNs(getTimeNs(history.repeat().startIndex()));
        Set<String> claimShapes = listRequests(successorHost, getTimeNs(entryIndex), takeoverNs).stream()
                .map(request -> request.observed().shape())
                .collect(Collectors.toSet());
        return listRequests(owner.getFirst(), takeoverNs, claimNs).stream()
                .filter(request -> request.mayHaveChangedState()
                        && !claimShapes.contains(request.observed().shape()))
                .toList();
    }

    private List<StoreRequest> listClaimRequests(StepExecution execution) {
        List<StoreRequest> earlier =
                listRequests(execution.executor().host(), Long.MIN_VALUE, getTimeNs(execution.startIndex()));
        // A claim may be a read and a write. What the host did much earlier belongs to another step.
        long windowStartNs = getTimeNs(execution.startIndex())
                - history.plan().getStallThreshold().toNanos();
        return selectLast(earlier, MAX_CLAIM_REQUESTS).stream()
                .filter(request ->
                        request.equals(earlier.getLast()) || request.observed().lastTimeNs() >= windowStartNs)
                .toList();
    }

    private List<StoreRequest> listOwnerRequests() {
        return listRequests(
                history.previous().executor().host(),
                getTimeNs(history.previous().startIndex()),
                getTimeNs(history.repeat().startIndex()));
    }

    /** A fence would have rejected one of these. */
    private List<StoreRequest> listRequestsBeforeLaterEffect() {
        StepExecution later =
                history.previous().effectIndex() > history.repeat().effectIndex()
                        ? history.previous()
                        : history.repeat();
        return listRequests(
                later.executor().host(), getTimeNs(history.repeat().startIndex()), getTimeNs(later.effectIndex()));
    }

    private List<StoreRequest> listRequests(int host, long afterNs, long beforeNs) {
        return requests.stream()
                .filter(request -> request.observed().host() == host
                        && request.observed().firstTimeNs() < beforeNs
                        && request.getLastTimeNs(beforeNs) > afterNs)
                .toList();
    }

    private long getTimeNs(int eventIndex) {
        return history.events().get(eventIndex).entry().timeNs();
    }

    private static List<StoreRequest> selectLast(List<StoreRequest> candidates, int maxCount) {
        return candidates.subList(Math.max(0, candidates.size() - maxCount), candidates.size());
    }
}
