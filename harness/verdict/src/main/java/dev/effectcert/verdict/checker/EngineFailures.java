package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.stream.IntStream;

/** Finds the failures of an engine that end its task at once. */
public final class EngineFailures {
    private EngineFailures() {}

    /** Returns whether the engine exceeded a limit or did not start. */
    public static boolean hasEndedTask(RunHistory history) {
        return !history.log().listEvents(LimitExceeded.class).isEmpty()
                || history.log().listEvents(PhaseAbandoned.class).stream()
                        .filter(end -> end.event().phase() == Phase.SERVICES
                                || end.event().phase() == Phase.HOSTS)
                        .anyMatch(end -> !history.streams().hasUnclosedStream() || isOutlived(history, end));
    }

    /** Hosts also fail to start if the member that runs their services has been lost. */
    private static boolean isOutlived(RunHistory history, Recorded<?> failure) {
        return IntStream.range(0, history.run().agentCount())
                .filter(agent -> agent != failure.getAgent())
                .allMatch(agent -> history.log().listEvents(ClockMarker.class, agent).stream()
                        .anyMatch(marker -> history.clocks().isBefore(failure, marker)));
    }
}
