package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.event.MemberEvent.MemberServed;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.verdict.timeline.TimeRange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Which members served each workflow, for whom and since when. A run can have a record for each step, so each takes two longs.
 * All scanning threads add records; queries follow the last of them.
 */
public final class ServingMembers {
    /** Stands for every client that is a member of another service. */
    private static final int MEMBER_CLIENT = -1;

    private final List<NodeId> members;
    private final Set<String> unreplicatedServices;

    /** By encoded link, when it first carried the id of any workflow. */
    private final Map<Long, Long> firstUsesNs = new ConcurrentHashMap<>();

    /** Each list holds pairs of an encoded link and the time of its record. */
    private final Map<Integer, LongArrayList> linksByWorkflow = new ConcurrentHashMap<>();

    /** As {@link #linksByWorkflow}, but for the connections that members opened to hosts. */
    private final Map<Integer, LongArrayList> pushesByWorkflow = new ConcurrentHashMap<>();

    /** The services of which any member has served a workflow. */
    private final Set<String> servingServices = ConcurrentHashMap.newKeySet();

    /** {@code member} served a workflow for {@code host} at {@code timeNs} on that host's clock, or for another service if {@code host} is negative. */
    public record Contact(NodeId member, int host, long timeNs) {}

    public ServingMembers(Plan plan) {
        members = NodeId.listMembers(plan.getManifest());
        unreplicatedServices = plan.getManifest().services().stream()
                .filter(service -> service.countMembers() == 1)
                .map(ServiceSpec::name)
                .collect(Collectors.toSet());
    }

    public void addRecord(MemberServed record, long timeNs) {
        long link = encodeLink(record.client().namesHost() ? record.client().index() : MEMBER_CLIENT, record.member());
        firstUsesNs.merge(link, timeNs, Math::min);
        servingServices.add(Objects.requireNonNull(record.member().service()));
        LongArrayList links = (Boolean.TRUE.equals(record.pushed()) ? pushesByWorkflow : linksByWorkflow)
                .computeIfAbsent(record.workflow(), _ -> new LongArrayList());
        synchronized (links) {
            links.add(link);
            links.add(timeNs);
        }
    }

    /** Returns whether {@code member} had served {@code workflow} for {@code host} by {@code timeNs}, on that host's clock. */
    public boolean hasServedHost(NodeId member, PlannedWorkflow workflow, int host, long timeNs) {
        return findFirstTimeNs(workflow, host, member) < Math.min(timeNs, TimeRange.INFINITY_NS);
    }

    /** Lists the records of {@code workflow} on connections that the members' clients opened. */
    public List<Contact> listContacts(PlannedWorkflow workflow) {
        LongArrayList links = linksByWorkflow.getOrDefault(workflow.index(), new LongArrayList());
        return IntStream.iterate(0, index -> index < links.size(), index -> index + 2)
                .mapToObj(index -> new Contact(
                        members.get((int) links.getLong(index)),
                        (int) (links.getLong(index) >> Integer.SIZE),
                        links.getLong(index + 1)))
                .toList();
    }

    public boolean hasAnyServedHost(PlannedWorkflow workflow, int host) {
        return members.stream().anyMatch(member -> hasServedHost(member, workflow, host, TimeRange.INFINITY_NS));
    }

    /** As {@link #hasServedHost}, but only on connections that {@code host} had opened. */
    public boolean hasAnsweredHost(NodeId member, PlannedWorkflow workflow, int host, long timeNs) {
        return findFirstTimeNs(linksByWorkflow, workflow, host, member) < Math.min(timeNs, TimeRange.INFINITY_NS);
    }

    /** Returns whether, in {@code period}, {@code host} took {@code workflow} to another member of the service of {@code member}. */
    public boolean hasSiblingAnsweredHost(NodeId member, PlannedWorkflow workflow, int host, TimeRange period) {
        LongArrayList links = linksByWorkflow.getOrDefault(workflow.index(), new LongArrayList());
        return members.stream()
                .filter(other -> !other.equals(member) && Objects.equals(other.service(), member.service()))
                .anyMatch(other -> IntStream.iterate(0, index -> index < links.size(), index -> index + 2)
                        .anyMatch(index -> links.getLong(index) == encodeLink(host, other)
                                && period.containsTime(links.getLong(index + 1))));
    }

    /** Returns whether any member of the service of {@code member} has served any workflow. */
    public boolean isInServingService(NodeId member) {
        return servingServices.contains(member.service());
    }

    /** Returns whether another service had sent {@code workflow} to {@code member} by {@code timeNs}, on the services' clock. */
    public boolean hasServedService(NodeId member, PlannedWorkflow workflow, long timeNs) {
        return hasServedHost(member, workflow, MEMBER_CLIENT, timeNs);
    }

    /**
     * Returns when, after {@code faultNs}, a replacement of {@code member} began to serve {@code host}, or infinity. That is another
     * member of its service, or one that had never served that host.
     */
    public long findReplacementNs(NodeId member, PlannedWorkflow workflow, int host, long faultNs) {
        // A host that has not shown this workflow to the member is done with it once the replacement serves any.
        boolean hadWorkflow = hasServedHost(member, workflow, host, TimeRange.INFINITY_NS)
                || hasServedService(member, workflow, TimeRange.INFINITY_NS);
        return members.stream()
                .filter(other -> !other.equals(member))
                .filter(other -> Objects.equals(other.service(), member.service())
                        || firstUsesNs.getOrDefault(encodeLink(host, other), 0L) > faultNs)
                .mapToLong(other -> hadWorkflow
                        ? findFirstTimeNs(workflow, host, other)
                        : firstUsesNs.getOrDefault(encodeLink(host, other), 0L))
                .filter(timeNs -> timeNs > faultNs)
                .reduce(TimeRange.INFINITY_NS, Math::min);
    }

    /**
     * Returns whether a host can depend on {@code member} without showing a workflow's id to it. That is so for a service that has
     * no other member, such as one for heartbeats, and for every member if the traffic shows no id at all.
     */
    public boolean mayServeUnseen(NodeId member) {
        return firstUsesNs.isEmpty() || unreplicatedServices.contains(member.service());
    }

    /** Returns whether {@code host} can have sent a renewal or a write to {@code member} at any time. */
    boolean mayHaveServed(NodeId member, int host) {
        return mayServeUnseen(member) || firstUsesNs.containsKey(encodeLink(host, member));
    }

    /** Returns when the link first carried the id of {@code workflow}, or infinity. */
    private long findFirstTimeNs(PlannedWorkflow workflow, int client, NodeId member) {
        return Math.min(
                findFirstTimeNs(linksByWorkflow, workflow, client, member),
                findFirstTimeNs(pushesByWorkflow, workflow, client, member));
    }

    private long findFirstTimeNs(
            Map<Integer, LongArrayList> listsByWorkflow, PlannedWorkflow workflow, int client, NodeId member) {
        LongArrayList links = listsByWorkflow.get(workflow.index());
        long link = encodeLink(client, member);
        for (int index = 0; links != null && index < links.size(); index += 2) {
            if (links.getLong(index) == link) {
                return links.getLong(index + 1);
            }
        }
        return TimeRange.INFINITY_NS;
    }

    private long encodeLink(int client, NodeId member) {
        return ((long) client << Integer.SIZE) + members.indexOf(member);
    }
}
