package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.verdict.facts.Fact.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The confirmed faults, exits and stalls of a run, indexed by what they affect. */
public final class ProcessFacts {
    private final Map<Integer, List<Fact>> byHost = new TreeMap<>();
    private final Map<Integer, List<Fact>> byAgent = new TreeMap<>();
    private final Map<Integer, List<Fact>> canaryLapsesByAgent = new TreeMap<>();
    private final List<Fact> serviceOutages = new ArrayList<>();
    private final List<Fact> hostExits = new ArrayList<>();
    private final List<Fact> clockSkews = new ArrayList<>();
    private final Map<Fact, NodeId> membersByFact = new HashMap<>();

    ProcessFacts() {}

    /** Streams what affected any incarnation of {@code host}, its {@code agent}, or the services. */
    public Stream<Fact> streamForHost(int host, int agent) {
        Stream.Builder<Fact> facts = Stream.builder();
        forEachOfHost(host, agent, facts);
        return facts.build();
    }

    public void forEachOfHost(int host, int agent, Consumer<Fact> consumer) {
        byHost.getOrDefault(host, List.of()).forEach(consumer);
        byAgent.getOrDefault(agent, List.of()).forEach(consumer);
        serviceOutages.forEach(consumer);
    }

    public Stream<Fact> streamHostExits() {
        return hostExits.stream();
    }

    /** Streams the periods in which one host's wall clock was skewed, which can end the lease of any host. */
    public Stream<Fact> streamClockSkews() {
        return clockSkews.stream();
    }

    public Stream<Fact> streamServiceOutages() {
        return serviceOutages.stream().filter(outage -> outage.kind() == Kind.SERVICE_OUTAGE);
    }

    /** Streams the outages of all services and of single members. */
    public Stream<Fact> streamOutages() {
        return serviceOutages.stream().filter(outage -> outage.kind().getCategory() == Fact.Category.OUTAGE);
    }

    public Stream<Fact> streamMemberFaults() {
        return serviceOutages.stream().filter(fact -> fact.kind().hitsMembers());
    }

    /** Returns the member that {@code fact} hit, if it hit one alone. */
    public Optional<NodeId> findMember(Fact fact) {
        return Optional.ofNullable(membersByFact.get(fact));
    }

    public boolean overlapsAgentStall(Fact fact) {
        return byAgent.getOrDefault(fact.agent(), List.of()).stream()
                .anyMatch(stall ->
                        stall.kind() == Kind.AGENT_STALL && stall.period().overlapsRange(fact.period()));
    }

    /** Streams the periods in which the gateway of {@code agent} is not known to have accepted and read requests. */
    public Stream<Fact> streamCanaryLapses(int agent) {
        return canaryLapsesByAgent.getOrDefault(agent, List.of()).stream();
    }

    void addCanaryLapse(Fact lapse) {
        canaryLapsesByAgent
                .computeIfAbsent(lapse.agent(), _ -> new ArrayList<>())
                .add(lapse);
    }

    void addClockSkew(Fact skew) {
        clockSkews.add(skew);
    }

    void addMemberFact(NodeId member, Fact fact) {
        membersByFact.put(fact, member);
        addFact(fact);
    }

    /** Agent 0 runs the services of the main deployment, and a cell's are on the agent of its hosts. */
    private static boolean affectsServices(Fact fact) {
        return !fact.kind().isLabStall() || (fact.kind() == Kind.DISK_STALL && fact.agent() == 0);
    }

    void addFact(Fact fact) {
        if (fact.kind() == Kind.EXIT) {
            hostExits.add(fact);
        }
        Sender sender = fact.sender();
        if (sender != null) {
            byHost.computeIfAbsent(sender.host(), _ -> new ArrayList<>()).add(fact);
        } else if (affectsServices(fact)) {
            serviceOutages.add(fact);
        } else {
            addAgentFact(fact);
        }
    }

    /** Adds a fact that affects the hosts of its agent, and no others. */
    void addAgentFact(Fact fact) {
        byAgent.computeIfAbsent(fact.agent(), _ -> new ArrayList<>()).add(fact);
    }
}
