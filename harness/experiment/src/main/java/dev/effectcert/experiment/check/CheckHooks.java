package dev.effectcert.experiment.check;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.race.Races;
import dev.effectcert.gateway.GatewayHooks;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.protocol.ClaimEntry;
import dev.effectcert.protocol.ClaimResult;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Holds every gate until it is opened, withholds selected acks, and passes claims to the races. Thread-safe. */
final class CheckHooks implements GatewayHooks {
    private final Map<Integer, CompletableFuture<Boolean>> gateOpenings = new ConcurrentHashMap<>();
    private final Map<Integer, List<GateEntered>> gateEntries = new ConcurrentHashMap<>();
    private final Map<Integer, CompletableFuture<PendingResponse>> awaitedAcks = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> bodyFailureCounts = new ConcurrentHashMap<>();
    private volatile @Nullable Races races;

    /** The races need the gateway, which needs its hooks. They are bound before any credential is issued. */
    void bindRaces(Races races) {
        this.races = races;
    }

    void withholdNextAck(int step) {
        var _ = holdNextAck(step).thenAccept(PendingResponse::closeConnection);
    }

    /** Completes with the response to the next attempt of {@code step}, which the caller must end. */
    CompletableFuture<PendingResponse> holdNextAck(int step) {
        return awaitedAcks.computeIfAbsent(step, _ -> new CompletableFuture<>());
    }

    /** Fails the first {@code failureCount} bodies of {@code step}, and opens its gate for the others. */
    void failBodies(int step, int failureCount) {
        bodyFailureCounts.put(step, failureCount);
        openGate(step);
    }

    List<GateEntered> listGateEntries(int step) {
        return List.copyOf(gateEntries.getOrDefault(step, List.of()));
    }

    void openGate(int step) {
        getGateOpening(step).complete(true);
    }

    @Override
    public void onAttemptStored(Attempt attempt, PendingResponse ack) {
        CompletableFuture<PendingResponse> awaitedAck = awaitedAcks.remove(attempt.step());
        if (awaitedAck != null) {
            awaitedAck.complete(ack);
        } else {
            ack.sendResponse();
        }
    }

    @Override
    public void onClaimEntry(Sender sender, ClaimEntry entry, PendingResponse response) {
        Objects.requireNonNull(races).enterClaim(sender, entry, response);
    }

    @Override
    public void onClaimResult(Sender sender, ClaimResult result, PendingResponse response) {
        Objects.requireNonNull(races).reportClaim(sender, result, response);
    }

    @Override
    public void onGateEntry(Sender sender, int step, String executionId, PendingResponse response) {
        gateEntries
                .computeIfAbsent(step, _ -> new CopyOnWriteArrayList<>())
                .add(new GateEntered(step, sender, executionId));
        boolean mustFail = listGateEntries(step).size() <= bodyFailureCounts.getOrDefault(step, 0);
        var _ = getGateOpening(step).thenRun(mustFail ? response::failBody : response::sendResponse);
    }

    private CompletableFuture<Boolean> getGateOpening(int step) {
        return gateOpenings.computeIfAbsent(step, _ -> new CompletableFuture<>());
    }
}
