package dev.effectcert.verdict.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClocksTest {
    private static final long SECOND_NS = 1_000_000_000;

    private static Recorded<ClockMarker> createMarker(
            int agent, long epoch, long sentNs, long agentNs, long receivedNs) {
        return new Recorded<>(new RecordId(agent, 0), agentNs, new ClockMarker(epoch, sentNs, agentNs, receivedNs));
    }

    @Property(tries = 300, seed = "3")
    void shouldBoundTheTrueTimeUnderDriftAndAsymmetricDelays(@ForAll long seed) {
        var random = new Random(seed);
        double[] rates = random.doubles(2, 0.9991, 1.0009).toArray();
        long[] offsetsNs = random.longs(2, 0, 100 * SECOND_NS).toArray();
        List<Recorded<ClockMarker>> markers = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
            int agent = index % 2;
            long epoch = index / 20;
            long trueNs = index * SECOND_NS / 4;
            long coordinatorNs = trueNs - epoch * 1000 * SECOND_NS;
            markers.add(createMarker(
                    agent,
                    epoch,
                    coordinatorNs - random.nextLong(5_000_000),
                    offsetsNs[agent] + (long) (trueNs * rates[agent]),
                    coordinatorNs + random.nextLong(5_000_000)));
        }
        long trueNs = random.nextLong(-SECOND_NS, 11 * SECOND_NS);
        long sourceNs = offsetsNs[0] + (long) (trueNs * rates[0]);

        TimeRange bounds = new Clocks(markers).convertRange(new TimeRange(sourceNs, sourceNs), 0, 1);

        assertThat(offsetsNs[1] + (long) (trueNs * rates[1])).isBetween(bounds.minNs(), bounds.maxNs());
        assertThat(bounds.getLengthNs()).isLessThan(30_000_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2000})
    void shouldTightenASlowRoundTripWithAFastOneOnEitherSide(long fastNs) {
        var clocks = new Clocks(List.of(
                createMarker(0, 1, fastNs, fastNs, fastNs),
                createMarker(0, 1, 500, 1000, 1500),
                createMarker(1, 1, 1000, 1000, 1000)));
        assertThat(clocks.convertRange(new TimeRange(1000, 1000), 0, 1)).isEqualTo(new TimeRange(998, 1002));
    }

    @Test
    void shouldAllowForDriftWithinARoundTrip() {
        var clocks = new Clocks(List.of(createMarker(0, 1, 0, 0, 0), createMarker(1, 1, 0, 5000, 1000)));
        assertThat(clocks.convertRange(new TimeRange(0, 0), 0, 1)).isEqualTo(new TimeRange(3999, 5000));
    }

    @Test
    void shouldNotOrderSimultaneousRecordsOfDifferentAgents() {
        var first = createMarker(0, 1, 0, 0, 0);
        var second = createMarker(1, 1, 0, 70, 0);
        var clocks = new Clocks(List.of(first, second));
        assertThat(clocks.measureElapsed(first, second)).isEqualTo(new TimeRange(0, 0));
        assertThat(clocks.isBefore(first, second)).isFalse();
    }

    @Test
    void shouldNotRelateMarkersOfDifferentEpochs() {
        var clocks = new Clocks(List.of(createMarker(0, 1, 0, 0, 10), createMarker(1, 2, 0, 0, 10)));
        assertThat(clocks.convertRange(new TimeRange(0, 0), 0, 1).isBounded()).isFalse();
    }

    @Test
    void shouldNotBoundAClockThatStoodStill() {
        var clocks = new Clocks(List.of(
                createMarker(0, 1, 0, 0, 10),
                createMarker(0, 1, SECOND_NS, 100, SECOND_NS + 10),
                createMarker(1, 1, 0, 0, 10)));
        assertThat(clocks.convertRange(new TimeRange(50, 50), 0, 1).isBounded()).isFalse();
    }
}
