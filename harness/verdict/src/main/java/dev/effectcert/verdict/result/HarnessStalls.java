package dev.effectcert.verdict.result;

import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.DiskStalled;
import dev.effectcert.evidence.event.RunEvent.WitnessStalled;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.timeline.Recorded;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds a stall of the harness that is long enough to expire one of its own waits for the engine. */
final class HarnessStalls {
    private record Stall(Recorded<?> record, String action, long durationNs) {}

    private HarnessStalls() {}

    static Optional<Finding> findLongStall(RunHistory history) {
        long thresholdNs = history.run().profile().windows().barrierTimeout().toNanos();
        return Stream.of(
                        history.log().listEvents(WitnessStalled.class).stream()
                                .map(stall -> new Stall(
                                        stall,
                                        "waited for the witness",
                                        stall.event().durationNs())),
                        history.log().listEvents(AgentStalled.class).stream()
                                .map(stall -> new Stall(
                                        stall, "stalled", stall.event().durationNs())),
                        history.log().listEvents(DiskStalled.class).stream()
                                .map(stall -> new Stall(
                                        stall,
                                        "waited for its disk",
                                        stall.event().durationNs())))
                .flatMap(stalls -> stalls)
                .filter(stall -> stall.durationNs() >= thresholdNs)
                // No finding of a dropped agent can block the run.
                .filter(stall -> !history.isDropped(stall.record().getAgent()))
                .findFirst()
                .map(stall -> describeStall(stall.record(), stall.action(), stall.durationNs()));
    }

    private static Finding describeStall(Recorded<?> stall, String action, long durationNs) {
        return Finding.createForRun(
                Reason.HARNESS_STALLED,
                "Agent %s %s for at least %s ms."
                        .formatted(
                                stall.getAgent(),
                                action,
                                Duration.ofNanos(durationNs).toMillis()),
                stall.id());
    }
}
