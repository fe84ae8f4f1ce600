package dev.effectcert.verdict.history;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.stream.Stream;

/**
 * The one list of what may have kept a host from behaving as its manifest declares. Checkers read no other, and
 * {@code DisturbancesTest} fails if a source of facts is missing here. A new {@link Kind} counts unless it is excluded.
 */
public record Disturbances(RunHistory history) {
    /**
     * Streams the facts, noise included, that may have touched the work of {@code sender} on {@code step} in
     * {@code window}. That is on the clock of {@code agent}, which runs {@code sender}. The faults of the host's other
     * incarnations count too.
     */
    public Stream<Fact> streamFacts(Sender sender, int agent, int step, TimeRange window) {
        PlannedWorkflow workflow = history.plan().getWorkflowOfStep(step);
        Stream<Fact> workflowFacts = Stream.concat(
                history.storeErrorFacts().streamErrors(sender, workflow.index(), window),
                history.callFacts().listInterruptedCalls(sender, workflow).stream());
        return Stream.concat(streamHostFacts(sender, agent, window), selectFacts(workflowFacts, agent, window));
    }

    /** Streams those of {@link #streamFacts} that concern every step. */
    public Stream<Fact> streamHostFacts(Sender sender, int agent, TimeRange window) {
        Stream.Builder<Fact> facts = Stream.builder();
        history.processFacts().forEachOfHost(sender.host(), agent, facts);
        history.processFacts().streamClockSkews().forEach(facts);
        history.linkFacts().forEachOfSender(sender, window, facts);
        history.storeErrorFacts().streamHostFacts(sender).forEach(facts);
        history.connectionFacts()
                .streamDoubts(sender, window, TimeRange.INFINITY_NS)
                .forEach(facts);
        return selectFacts(facts.build(), agent, window);
    }

    private Stream<Fact> selectFacts(Stream<Fact> facts, int agent, TimeRange window) {
        return facts
                // It has no end, and the fault that caused it is in the list.
                .filter(fact -> fact.kind() != Kind.STALE_POOL)
                .filter(fact -> history.clocks()
                        .convertRange(fact.period(), fact.agent(), agent)
                        .overlapsRange(window));
    }
}
