package dev.effectcert.verdict.checker;

import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;

/** Tells whether the harness may have kept a host from behaving as its manifest declares. */
final class HostActivity {
    private HostActivity() {}

    /**
     * Returns whether a fault may have touched {@code host} after {@code start} and before {@code end}.
     *
     * @param start a record of the agent of {@code host}
     */
    static boolean isDisturbed(RunHistory history, int host, Recorded<?> start, Recorded<?> end) {
        int agent = start.getAgent();
        TimeRange period = new TimeRange(
                start.timeNs() + 1, history.clocks().convertTime(end, agent).maxNs());
        return history.processFacts()
                .streamForHost(host, agent)
                .filter(disturbance -> !disturbance.kind().isNoise())
                .anyMatch(disturbance -> history.clocks()
                        .convertRange(disturbance.period(), disturbance.agent(), agent)
                        .overlapsRange(period));
    }
}
