package dev.effectcert.experiment.interpreter;

import dev.effectcert.plan.experiment.Experiment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Divides a batch into rounds. An experiment that does not land joins a later one, for as long as rounds make progress. Not thread-safe. */
public final class RoundQueue {
    private static final int MAX_UNPRODUCTIVE_ROUND_COUNT = 3;

    private final List<List<Experiment>> groups;
    private final int maxRoundSize;
    private List<Experiment> round = List.of();
    private int unproductiveRoundCount;

    /** Only experiments for which {@code classifier} returns equal values run together. */
    RoundQueue(List<Experiment> experiments, Function<Experiment, ?> classifier, int maxRoundSize) {
        this.maxRoundSize = maxRoundSize;
        groups = new ArrayList<>(experiments.stream()
                .collect(Collectors.groupingBy(classifier, LinkedHashMap::new, Collectors.toCollection(ArrayList::new)))
                .values());
    }

    /** Lists the experiments that remain, divided into the groups that can share a round. */
    public List<List<Experiment>> listGroups() {
        return groups.stream().map(List::copyOf).toList();
    }

    /** Returns no experiments if the remaining ones must run alone. */
    public List<Experiment> pollRound() {
        groups.removeIf(group -> group.size() < 2);
        if (groups.isEmpty() || maxRoundSize < 2) {
            return List.of();
        }
        List<Experiment> group = groups.getFirst();
        // Rounds of equal size leave room for the experiments that come again.
        List<Experiment> head = group.subList(0, Math.ceilDiv(group.size(), Math.ceilDiv(group.size(), maxRoundSize)));
        round = List.copyOf(head);
        head.clear();
        return round;
    }

    /** Must follow each round. One that noise has discarded says nothing about its experiments. */
    public void finishRound(Collection<Experiment> landed, boolean isDisturbed) {
        // A round costs more than an experiment alone.
        unproductiveRoundCount = landed.size() < 2 ? unproductiveRoundCount + 1 : 0;
        if ((!landed.isEmpty() || isDisturbed) && unproductiveRoundCount < MAX_UNPRODUCTIVE_ROUND_COUNT) {
            round.stream().filter(experiment -> !landed.contains(experiment)).forEach(groups.getFirst()::add);
        }
    }
}
