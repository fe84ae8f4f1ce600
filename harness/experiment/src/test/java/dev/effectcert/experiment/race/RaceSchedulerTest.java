package dev.effectcert.experiment.race;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.Race;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class RaceSchedulerTest {
    @Test
    void shouldRunOnlyDisjointRacesAtOnceAndCountTheirFailuresOnce() throws InterruptedException {
        List<Race> races =
                List.of(createRace(0, 0, 1), createRace(1, 1, 2, 4), createRace(2, 2, 3), createRace(3, 4, 4));
        CountDownLatch disjointRaces = new CountDownLatch(3);
        Set<Integer> finished = ConcurrentHashMap.newKeySet();

        Optional<String> abandonment = new RaceScheduler(races, race -> {
                    if (race.id() == 1) {
                        assertThat(finished).containsOnly(0, 2, 3);
                    }
                    disjointRaces.countDown();
                    disjointRaces.await();
                    finished.add(race.id());
                    return Optional.of("stalled");
                })
                .runRaces();

        assertThat(abandonment).isEmpty();
        assertThat(finished).hasSize(4);
    }

    private static Race createRace(int id, Integer... hosts) {
        return new Race(id, Race.Order.LOCKSTEP, 0, id, id, List.of(hosts), 0);
    }
}
