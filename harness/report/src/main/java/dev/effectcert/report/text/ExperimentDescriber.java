package dev.effectcert.report.text;

import dev.effectcert.evidence.event.ExperimentEvent;
import dev.effectcert.evidence.event.ExperimentEvent.ActionApplied;
import dev.effectcert.evidence.event.ExperimentEvent.ActionInapplicable;
import dev.effectcert.evidence.event.ExperimentEvent.ActionReleased;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.report.text.StepEvent.Kind;
import java.util.List;

/** Describes the records of experiments in one history, in order. */
final class ExperimentDescriber {
    private List<Injection> injections = List.of();

    EventText describeEvent(ExperimentEvent event) {
        return switch (event) {
            case ExperimentStarted(Experiment experiment) -> {
                injections = experiment.injections();
                yield new EventText(Kind.DETAIL, "start", "experiment " + experiment.computeId() + " started");
            }
            case PointReached point
            when point.injection() < injections.size() ->
                new EventText(
                        point.host() < 0 ? List.of() : List.of(point.host()),
                        Kind.FAULT,
                        "point " + (point.injection() + 1),
                        "reached point %s: %s"
                                .formatted(
                                        point.injection() + 1,
                                        injections.get(point.injection()).describeInjection()));
            case ActionApplied applied -> describeAction(applied.injection(), "is in effect");
            case ActionInapplicable inapplicable ->
                describeAction(inapplicable.injection(), "is inapplicable: " + inapplicable.cause());
            case ActionReleased released ->
                describeAction(released.injection(), released.timedOut() ? "ends at its timeout" : "ends");
            case ExperimentEnded _ -> new EventText(Kind.DETAIL, "end", "the experiment ended");
            default -> new EventText(Kind.DETAIL, "record", event.getClass().getSimpleName());
        };
    }

    private static EventText describeAction(int injection, String predicate) {
        return new EventText(Kind.DETAIL, "action", "the action at point %s %s".formatted(injection + 1, predicate));
    }
}
