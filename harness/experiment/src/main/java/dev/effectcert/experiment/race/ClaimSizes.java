package dev.effectcert.experiment.race;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Locates a request in a claim by its size, which TLS and encoded keys do not hide, from the claims of earlier winners. Thread-safe. */
final class ClaimSizes {
    private final Map<Long, Integer> remainingCountsBySize = new ConcurrentHashMap<>();

    void addWinningClaim(List<Long> requestSizes) {
        for (int index = 0; index < requestSizes.size(); index++) {
            remainingCountsBySize.merge(requestSizes.get(index), requestSizes.size() - 1 - index, Math::min);
        }
    }

    /** Returns the fewest requests that a winner sent after one of {@code requestBytes}, or the maximum integer if none sent one. */
    int countRemainingRequests(long requestBytes) {
        return remainingCountsBySize.getOrDefault(requestBytes, Integer.MAX_VALUE);
    }
}
