package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.history.Disturbances;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.stream.Stream;

/** Tells whether the harness may have kept a host from behaving as its manifest declares. */
final class HostActivity {
    private HostActivity() {}

    /**
     * Returns whether a fault may have touched the work of {@code sender} on {@code step} after {@code start} and before {@code end}.
     *
     * @param start a record of the agent of {@code sender}
     */
    static boolean isDisturbed(RunHistory history, Sender sender, int step, Recorded<?> start, Recorded<?> end) {
        return streamFaults(history, sender, step, start, end).findAny().isPresent();
    }

    /** As {@link #isDisturbed}, but without what lets the host run normally, such as one error of its store. */
    static boolean isInterrupted(RunHistory history, Sender sender, int step, Recorded<?> start, Recorded<?> end) {
        return streamFaults(history, sender, step, start, end)
                .anyMatch(fault -> fault.kind().getCategory() != Fact.Category.CONDITION);
    }

    private static Stream<Fact> streamFaults(
            RunHistory history, Sender sender, int step, Recorded<?> start, Recorded<?> end) {
        int agent = start.getAgent();
        TimeRange period = new TimeRange(
                start.timeNs() + 1, history.clocks().convertTime(end, agent).maxNs());
        return new Disturbances(history)
                .streamFacts(sender, agent, step, period)
                .filter(disturbance -> !disturbance.kind().isNoise());
    }
}
