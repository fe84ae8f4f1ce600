package dev.effectcert.verdict.result;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.LabStall;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.DiskStalled;
import dev.effectcert.evidence.event.RunEvent.StartFailed;
import dev.effectcert.evidence.event.RunEvent.WitnessStalled;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds a stall of the harness that can have expired one of its own waits for the engine. */
public final class HarnessStalls {
    private record Stall(Recorded<?> record, String action, long durationNs) {}

    private HarnessStalls() {}

    public static Optional<Finding> findLongStall(RunHistory history) {
        long shortestWaitNs = Collections.min(List.of(
                        history.run().profile().windows().barrierTimeout(),
                        history.plan().getProgressTimeout(),
                        history.plan().getDrainDeadline()))
                .toNanos();
        List<Recorded<StartFailed>> failedStarts = history.log().listEvents(StartFailed.class);
        return Stream.of(
                        streamStalls(history, WitnessStalled.class, "waited for the witness"),
                        streamStalls(history, AgentStalled.class, "stalled"),
                        streamStalls(history, DiskStalled.class, "waited for its disk"))
                .flatMap(stalls -> stalls)
                .filter(stall -> stall.durationNs() >= shortestWaitNs
                        || failedStarts.stream().anyMatch(start -> disturbsStart(history, stall, start)))
                .findFirst()
                .map(HarnessStalls::describeStall);
    }

    private static <E extends Event & LabStall> Stream<Stall> streamStalls(
            RunHistory history, Class<E> type, String action) {
        return history.log().listEvents(type).stream()
                .map(record -> new Stall(record, action, record.event().durationNs()));
    }

    /** The disk of another agent can delay a service. Any other stall there shows as one of the tunnels to it. */
    private static boolean disturbsStart(RunHistory history, Stall stall, Recorded<StartFailed> start) {
        Recorded<?> record = stall.record();
        TimeRange period = new TimeRange(record.timeNs() - stall.durationNs(), record.timeNs());
        return (record.getAgent() == start.getAgent() || record.event() instanceof DiskStalled)
                && history.clocks()
                        .convertRange(period, record.getAgent(), start.getAgent())
                        .overlapsRange(
                                new TimeRange(start.timeNs() - start.event().durationNs(), start.timeNs()));
    }

    private static Finding describeStall(Stall stall) {
        return Finding.createForRun(
                Reason.HARNESS_STALLED,
                "Agent %s %s for at least %s ms."
                        .formatted(
                                stall.record().getAgent(),
                                stall.action(),
                                Duration.ofNanos(stall.durationNs()).toMillis()),
                stall.record().id());
    }
}
