package dev.effectcert.plan.legacy;

import java.util.List;
import java.util.stream.Stream;

/**
 * The scenarios of a stored run.
 *
 * @param spareRounds a spare ran only if no scenario of its name had been staged
 */
public record PairSchedule(List<PairScenario> scenarios, List<List<PairScenario>> spareRounds) {
    public static final PairSchedule EMPTY = new PairSchedule(List.of(), List.of());

    public List<PairScenario> listScenariosAndSpares() {
        return Stream.concat(scenarios.stream(), spareRounds.stream().flatMap(List::stream))
                .toList();
    }
}
