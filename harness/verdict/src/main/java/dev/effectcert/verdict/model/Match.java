package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.verdict.facts.Certainty;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.history.RunHistory;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One loss for each repeat of a step, or for its abandonment.
 *
 * @param losses in the order of the executions
 * @param labNoise what the lab itself did that leaves this match in doubt
 */
public record Match(List<Loss> losses, Optional<Fact> labNoise) {
    private static final int MAX_DESCRIBED_LOSSES = 3;

    static Match create(Chain chain, EngineTimeouts timeouts, RunHistory history) {
        return new Match(chain.losses(), new LabNoiseSearch(history, timeouts).findNoise(chain));
    }

    public String formatDescription(Certainty certainty) {
        List<String> clauses = losses.stream()
                .map(loss -> loss.formatDescription(certainty))
                .distinct()
                .toList();
        return String.join(", and ", clauses.subList(0, Math.min(clauses.size(), MAX_DESCRIBED_LOSSES)))
                + (clauses.size() > MAX_DESCRIBED_LOSSES ? ", among " + losses.size() + " losses" : "")
                + labNoise.filter(noise ->
                                losses.stream().noneMatch(loss -> loss.cause().equals(noise)))
                        .map(noise -> ", near " + noise.formatDescription())
                        .orElse("");
    }

    public List<RecordId> listRecords() {
        return Stream.concat(losses.stream().map(Loss::cause), labNoise.stream())
                .map(cause -> cause.records().getFirst())
                .toList();
    }
}
