package dev.effectcert.experiment.race;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.gateway.PendingResponse;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/** Every dispatch of one run on this agent. None is removed, since a resumed host may act on an old one. Thread-safe. */
final class DispatchTable {
    private final Recorder recorder;
    private final AtomicInteger dispatchCount = new AtomicInteger();
    private final Map<String, Racer> racersByDispatchId = new ConcurrentHashMap<>();

    DispatchTable(Recorder recorder) {
        this.recorder = recorder;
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
