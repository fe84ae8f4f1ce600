package dev.effectcert.experiment.interpreter;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Operations on the participants of a round. */
final class Participants {
    private Participants() {}

    /** Removes those that match {@code isDropped} from {@code participants}, and then drops their experiments. */
    static void dropMatching(List<Participant> participants, Predicate<Participant> isDropped) {
        List<Participant> dropped = participants.stream().filter(isDropped).toList();
        participants.removeAll(dropped);
        dropped.forEach(Participant::dropExperiment);
    }

    static <T> Optional<T> findMostFrequent(Stream<T> values) {
        return values
                .collect(Collectors.groupingBy(Function.identity(), LinkedHashMap::new, Collectors.counting()))
                .entrySet()
                .stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
    }
}
