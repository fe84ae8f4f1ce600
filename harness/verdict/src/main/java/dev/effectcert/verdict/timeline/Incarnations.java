package dev.effectcert.verdict.timeline;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where and when each incarnation of the engine's hosts ran. */
public final class Incarnations {
    private final int[] agentsByHost;
    private final Map<Sender, Long> startTimesNs = new HashMap<>();
    private final Map<Sender, Long> exitTimesNs = new HashMap<>();
    private final List<Sender> senders;

    public Incarnations(RunDescription run, Plan plan, RunLog log) {
        agentsByHost = plan.getGroups().stream()
                .flatMapToInt(
                        group -> IntStream.range(0, group.hostCount()).map(_ -> run.getAgentOfGroup(group.index())))
                .toArray();
        log.listEvents(HostStarting.class)
                .forEach(start -> startTimesNs.put(start.event().sender(), start.timeNs()));
        log.listEvents(HostExited.class)
                .forEach(exit -> exitTimesNs.put(exit.event().sender(), exit.timeNs()));
        senders = Stream.concat(
                        log.listEvents(HostStarting.class).stream()
                                .map(start -> start.event().sender()),
                        log.listEvents(HostReady.class).stream()
                                .map(ready -> ready.event().sender()))
                .distinct()
                .toList();
    }

    public List<Sender> listAll() {
        return senders;
    }

    public int getAgent(Sender sender) {
        return agentsByHost[sender.host()];
    }

    /** Returns a range on its agent's clock outside which {@code sender} was not running. */
    public TimeRange getLifetime(Sender sender) {
        return new TimeRange(
                startTimesNs.getOrDefault(sender, -TimeRange.INFINITY_NS),
                exitTimesNs.getOrDefault(sender, TimeRange.INFINITY_NS));
    }
}
