package dev.effectcert.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.TaskMonitor.Sample;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.Manifests;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TaskMonitorTest {
    private static final Plan PLAN = Plan.create(
            1, Profiles.load(Profiles.QUICK), Manifests.load(Path.of("../../engines/reference/engine.yaml")));
    private static final Duration DEADLINE = PLAN.getDrainDeadline();
    private static final Duration OUTAGE_TIMEOUT = DEADLINE.multipliedBy(3);
    private static final Duration TICK = Duration.ofMillis(100);
    private static final String HOSTS_STOPPED = "hosts stopped";

    private static final Sample RESTLESS = new Sample(TICK, Duration.ZERO, false, true, 0, Duration.ZERO);
    private static final Sample PREPARED = new Sample(TICK, Duration.ZERO, true, false, 0, Duration.ZERO);
    private static final Sample LAPSED = new Sample(TICK, Duration.ZERO, true, true, 0, Duration.ZERO);
    private static final Sample UNSTORED = new Sample(TICK, Duration.ofSeconds(6), false, true, 0, Duration.ZERO);
    private static final Sample PAUSED =
            new Sample(Duration.ofSeconds(6), Duration.ZERO, false, true, 0, Duration.ZERO);

    private final List<String> events = new ArrayList<>();
    private boolean isTimeCritical;
    private final TaskMonitor monitor =
            new TaskMonitor(PLAN, OUTAGE_TIMEOUT, () -> isTimeCritical, events::add, () -> events.add(HOSTS_STOPPED));

    static List<Sample> listOutages() {
        return List.of(LAPSED, UNSTORED, PAUSED);
    }

    @Test
    void shouldStopTheHostsAtTheDeadlineAndFailIfQuietStillDoesNotCome() {
        repeatSample(RESTLESS, OUTAGE_TIMEOUT);
        monitor.startDrainDeadline();
        repeatSample(PREPARED, OUTAGE_TIMEOUT.multipliedBy(2));
        repeatSample(RESTLESS, DEADLINE);
        assertThat(events).isEmpty();

        monitor.acceptSample(RESTLESS);
        repeatSample(RESTLESS, DEADLINE.plus(OUTAGE_TIMEOUT));
        assertThat(events).containsExactly(HOSTS_STOPPED);

        monitor.acceptSample(RESTLESS);
        assertThat(events.getLast()).contains("although every host was stopped");
    }

    @ParameterizedTest
    @MethodSource("listOutages")
    void shouldGiveTheEngineItsWholeDeadlineAfterAnOutage(Sample outage) {
        monitor.startDrainDeadline();
        repeatSample(RESTLESS, DEADLINE);
        repeatSample(outage, DEADLINE.multipliedBy(2));
        repeatSample(RESTLESS, DEADLINE);
        assertThat(events).isEmpty();

        monitor.acceptSample(RESTLESS);

        assertThat(events).containsExactly(HOSTS_STOPPED);
    }

    @Test
    void shouldKeepATaskWhoseWindowStallsProlongBeyondTheDeadline() {
        monitor.startDrainDeadline();

        // The samples go on while another thread of the agent stalls, and a fifth of the time accrues.
        for (int stallCount = 1; stallCount <= PLAN.getTotalQuiet().dividedBy(TICK); stallCount++) {
            repeatSample(
                    new Sample(TICK, Duration.ZERO, false, true, stallCount, TICK.multipliedBy(stallCount)),
                    TICK.multipliedBy(5));
        }

        assertThat(events).isEmpty();
    }

    @Test
    void shouldFailATaskWithoutBlamingTheEngineIfTheStallsNeverEnd() {
        monitor.startDrainDeadline();
        for (int stallCount = 1; stallCount <= DEADLINE.multipliedBy(3).dividedBy(TICK); stallCount++) {
            monitor.acceptSample(new Sample(TICK, Duration.ZERO, false, true, stallCount, Duration.ZERO));
        }
        assertThat(events).isEmpty();

        monitor.acceptSample(RESTLESS);

        assertThat(events).singleElement().asString().contains("repeated stalls of the lab");
    }

    @Test
    void shouldFailAnIdleTaskWhoseCanariesLapseForTheOutageTimeout() {
        monitor.startDrainDeadline();

        repeatSample(LAPSED, OUTAGE_TIMEOUT.plus(TICK));

        assertThat(events).singleElement().asString().contains("no majority of witness nodes");
    }

    @Test
    void shouldFailOnlyAWorkingCellAfterAShorterOutage() {
        List.of(PAUSED, UNSTORED).forEach(monitor::acceptSample);
        assertThat(events).isEmpty();

        isTimeCritical = true;
        List.of(PAUSED, UNSTORED, RESTLESS).forEach(monitor::acceptSample);

        assertThat(events).containsExactly("it did not run for 6000 ms", "it reached no witness majority for 6000 ms");
    }

    private void repeatSample(Sample sample, Duration duration) {
        for (long index = 0; index < duration.dividedBy(sample.interval()); index++) {
            monitor.acceptSample(sample);
        }
    }
}
