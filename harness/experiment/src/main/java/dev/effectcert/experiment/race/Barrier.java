package dev.effectcert.experiment.race;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.ClaimEvent.BarrierReleased;
import dev.effectcert.plan.Race;
import dev.effectcert.supervisor.task.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Dispatches the executors of one race and parks their claim entries. The thread that runs the race owns it. */
final class Barrier implements AutoCloseable {
    /** Sends the dispatch of a racer, and returns whether it was accepted. */
    @FunctionalInterface
    interface DispatchSender {
        boolean sendDispatch(Racer racer) throws InterruptedException, IOException;
    }

    private final Race race;
    private final DispatchTable dispatches;
    private final Recorder recorder;
    private final Duration timeout;
    private final ChangeSignal signal = new ChangeSignal();
    private final List<Racer> racers = new ArrayList<>();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<?>> sends = new ArrayList<>();
    private boolean timedOut;

    Barrier(Race race, DispatchTable dispatches, Recorder recorder, Duration timeout) {
        this.race = race;
        this.dispatches = dispatches;
        this.recorder = recorder;
        this.timeout = timeout;
    }

    Race getRace() {
        return race;
    }

    ChangeSignal getSignal() {
        return signal;
    }

    boolean hasTimedOut() {
        return timedOut;
    }

    /** Dispatches to all of {@code hosts} at once, waits for their claim entries, and returns the parked racers. */
    List<Racer> parkRacers(List<Integer> hosts, DispatchSender sender) throws InterruptedException {
        List<Racer> dispatched = new ArrayList<>();
        for (int host : hosts) {
            Racer racer = dispatches.addDispatch(
                    race.step(), host, race.id(), (_, _) -> signal.signalChange(), signal::signalChange);
            dispatched.add(racer);
            racers.add(racer);
            sends.add(executor.submit(() -> {
                if (!sender.sendDispatch(racer)) {
                    racer.markDispatchFailed();
                }
                return racer;
            }));
        }
        timedOut = !signal.waitUntil(() -> dispatched.stream().allMatch(Racer::hasEnteredOrWithdrawn), timeout);
        return dispatched.stream().filter(Racer::isParked).toList();
    }

    /** Records which of {@code released} are still parked, then answers their entries. */
    void releaseRacers(List<Racer> released) {
        List<Integer> parked = released.stream()
                .filter(Racer::isParked)
                .map(Racer::getDispatch)
                .toList();
        recorder.recordEvent(new BarrierReleased(race.step(), race.id(), parked, timedOut));
        released.forEach(Racer::releaseEntry);
    }

    /** Releases the racers that missed the barrier, waits for every {@link DispatchSender}, and rethrows a failure. */
    void awaitSenders() {
        racers.forEach(Racer::releaseEntry);
        for (Future<?> send : sends) {
            Waits.awaitResult(send);
        }
    }

    /** Waits for the results of the racers that entered, so that their hosts are idle in the next race. */
    void awaitResults() throws InterruptedException {
        signal.waitUntil(
                () -> racers.stream()
                        .allMatch(racer ->
                                racer.hasReported() || racer.getLogicalId().isEmpty()),
                timeout);
    }

    @Override
    public void close() {
        racers.forEach(Racer::releaseEntry);
        executor.shutdownNow();
    }
}
