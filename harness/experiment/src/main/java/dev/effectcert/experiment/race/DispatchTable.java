package dev.effectcert.experiment.race;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.protocol.ClaimEntry;
import dev.effectcert.protocol.ClaimResult;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/** Every dispatch of one deployment on this agent. None is removed, since a resumed host may act on an old one. Thread-safe. */
public final class DispatchTable {
    static final int NO_RACE = -1;

    private final Recorder recorder;
    private final AtomicInteger dispatchCount = new AtomicInteger();
    private final Map<String, Racer> racersByDispatchId = new ConcurrentHashMap<>();

    public DispatchTable(Recorder recorder) {
        this.recorder = recorder;
    }

    /** The gateway's hook for a claim entry. */
    public void enterClaim(Sender sender, ClaimEntry entry, PendingResponse response) {
        findOrRefuse(entry.dispatchId(), sender, response)
                .ifPresent(racer -> racer.enterClaim(sender, entry.logicalId(), response));
    }

    /** The gateway's hook for a claim result. */
    public void reportClaim(Sender sender, ClaimResult result, PendingResponse response) {
        findOrRefuse(result.dispatchId(), sender, response)
                .ifPresent(racer -> racer.reportClaim(sender, result.won(), response));
    }

    /** Registers and records a dispatch, and returns its id. {@code onEntry} gets what answers its claim entry. */
    public String addUnracedDispatch(int step, int host, BiConsumer<Sender, Runnable> onEntry) {
        return addDispatch(
                        step, host, NO_RACE, (racer, sender) -> onEntry.accept(sender, racer::releaseEntry), () -> {})
                .getDispatchId();
    }

    /** Registers and records a dispatch, which the caller then sends. */
    Racer addDispatch(int step, int host, int race, BiConsumer<Racer, Sender> onEntry, Runnable onChange) {
        Racer racer = new Racer(step, dispatchCount.getAndIncrement(), host, recorder, onEntry, onChange);
        recorder.recordEvent(new Dispatched(step, racer.getDispatch(), host, race));
        racersByDispatchId.put(racer.getDispatchId(), racer);
        return racer;
    }

    /** Returns the racer of {@code dispatchId}, or refuses the request if that dispatch was not sent to its host. */
    Optional<Racer> findOrRefuse(String dispatchId, Sender sender, PendingResponse response) {
        Racer racer = racersByDispatchId.get(dispatchId);
        if (racer != null && racer.getHost() == sender.host()) {
            return Optional.of(racer);
        }
        response.refuseRequest("dispatchId '%s' was not sent to host %d".formatted(dispatchId, sender.host()));
        return Optional.empty();
    }
}
