package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.verdict.simulation.EvidenceLog.Entry;

/** Prints a history, with each record at its true time in milliseconds. */
final class HistoryPrinter {
    private HistoryPrinter() {}

    static String formatHistory(JudgedHistory history) {
        Context context = Simulation.runSimulation(history.seed(), history.options()).context;
        var text = new StringBuilder("Seed %s: %s%n".formatted(history.seed(), history.design()));
        history.errors().forEach(error -> text.append(error).append('\n'));
        history.steps().stream()
                .filter(step -> step.effectCount() != 1)
                .forEach(step -> text.append(step).append('\n'));
        context.plan().getWorkflows().stream()
                .skip(Workload.HOST_COUNT)
                .forEach(workflow -> text.append(workflow).append('\n'));
        for (Entry<Event> entry : context.log().getEntries()) {
            if (!isRoutine(entry.event())) {
                text.append("%10.1f  agent %s #%-4s %s%s%n"
                        .formatted(
                                (double) entry.timeNs() / RandomSource.MILLISECOND_NS,
                                entry.record().id().agent(),
                                entry.record().id().sequence(),
                                entry.event(),
                                entry.event() instanceof FaultStarted start
                                        ? " " + context.plan().getFaults().get(start.fault())
                                        : ""));
            }
        }
        return text.toString();
    }

    private static boolean isRoutine(Event event) {
        return event instanceof ClockMarker
                || event instanceof CanaryPlanted
                || (event instanceof Attempt attempt && !attempt.sender().isEngineHost());
    }
}
