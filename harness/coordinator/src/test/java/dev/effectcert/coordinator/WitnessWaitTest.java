package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.witness.reader.ShardUnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WitnessWaitTest {
    private final List<String> problems = new ArrayList<>();

    @Test
    void shouldRepeatACallUntilTheShardResponds() throws Exception {
        WitnessWait wait = new WitnessWait(Duration.ofHours(1));

        Optional<String> result = wait.repeatCall(() -> problems.isEmpty() ? throwOutage() : "seals", problems::add);

        assertThat(result).contains("seals");
        assertThat(problems).singleElement().asString().contains("shard 1 is down");
        assertThat(wait.findProblem()).isEmpty();
    }

    @Test
    void shouldMakeNoFurtherCallOnceItHasExpired() throws Exception {
        WitnessWait wait = new WitnessWait(Duration.ofMillis(20));

        assertThat(wait.repeatCall(WitnessWaitTest::throwOutage, problems::add)).isEmpty();

        assertThat(wait.repeatCall(() -> "seals", problems::add)).isEmpty();
        assertThat(wait.findProblem()).contains(problems.getLast());
    }

    private static String throwOutage() throws ShardUnavailableException {
        throw new ShardUnavailableException("shard 1 is down");
    }
}
