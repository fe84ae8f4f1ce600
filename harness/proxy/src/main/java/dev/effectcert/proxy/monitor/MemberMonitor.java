package dev.effectcert.proxy.monitor;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.MemberEvent;
import dev.effectcert.evidence.event.MemberEvent.MemberContacted;
import dev.effectcert.evidence.event.MemberEvent.MemberServed;
import dev.effectcert.plan.topology.Link;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.proxy.ConnectionEnd;
import dev.effectcert.proxy.ConnectionObserver;
import io.netty.buffer.ByteBuf;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Records which members of one deployment serve each workflow, from the ids in the traffic. Thread-safe. */
public final class MemberMonitor {
    private final Recorder recorder;
    private final Set<MemberEvent> records = ConcurrentHashMap.newKeySet();
    private final Set<NodeId> servingMembers = ConcurrentHashMap.newKeySet();
    private final Map<NodeId, NodeId> servingMembersByClient = new ConcurrentHashMap<>();
    private final Map<NodeId, NodeId> contactedMembersByClient = new ConcurrentHashMap<>();

    private final Map<String, NodeId> servingMembersByBackend = new ConcurrentHashMap<>();
    private final Map<String, NodeId> contactedMembersByBackend = new ConcurrentHashMap<>();

    private final @Nullable BackendWaitMonitor backendWaits;

    public MemberMonitor(Recorder recorder) {
        this(recorder, null);
    }

    /** {@code backendWaits} gets each request from one service to another that names a workflow. Any other may be a long poll. */
    public MemberMonitor(Recorder recorder, @Nullable BackendWaitMonitor backendWaits) {
        this.recorder = recorder;
        this.backendWaits = backendWaits;
    }

    public void stopMonitoring() {
        if (backendWaits != null) {
            backendWaits.stopMonitoring();
        }
    }

    /** At least one end of {@code link} is a member. */
    public ConnectionObserver observeLink(Link link) {
        if (link.target().namesHost()) {
            return new TrafficObserver(link.target(), link.source(), /* isPush= */ true);
        }
        // The members of one service replicate to each other, which serves nobody.
        return Objects.equals(link.source().service(), link.target().service())
                ? ConnectionObserver.NONE
                : new TrafficObserver(link.source(), link.target(), /* isPush= */ false);
    }

    /**
     * Returns the member whose link with {@code host} carried the latest workflow id or, if no link has shown one, the latest
     * data.
     */
    public Optional<NodeId> findServingMember(int host) {
        NodeId client = NodeId.ofHost(host);
        return Optional.ofNullable(servingMembersByClient.getOrDefault(client, contactedMembersByClient.get(client)));
    }

    /** Returns the member of {@code service} that another service sent the latest workflow id or, if none has shown one, the latest data. */
    public Optional<NodeId> findServingMember(String service) {
        return Optional.ofNullable(
                servingMembersByBackend.getOrDefault(service, contactedMembersByBackend.get(service)));
    }

    /** Lists the members that have served any workflow. */
    public Set<NodeId> listServingMembers() {
        return Set.copyOf(servingMembers);
    }

    /** Takes over what the agent of {@code host} has seen, since a link is observed only at its host's end. */
    public void adoptServingMembers(Set<NodeId> members, int host, @Nullable NodeId memberOfHost) {
        servingMembers.addAll(members);
        if (memberOfHost != null) {
            servingMembersByClient.put(NodeId.ofHost(host), memberOfHost);
        }
    }

    private void noteWorkflow(NodeId client, NodeId member, long workflow, boolean isPush) {
        if (workflow > Integer.MAX_VALUE) {
            return;
        }
        servingMembersByClient.put(client, member);
        if (!client.namesHost()) {
            servingMembersByBackend.put(Objects.requireNonNull(member.service()), member);
        }
        if (isPush) {
            // The judge must see through which members the host renews this step.
            servingMembers.forEach(other -> records.remove(new MemberServed(client, other, (int) workflow)));
        }
        MemberServed record = new MemberServed(client, member, (int) workflow, isPush ? true : null);
        if (records.add(record)) {
            servingMembers.add(member);
            recorder.recordEvent(record);
        }
    }

    private final class TrafficObserver implements ConnectionObserver {
        private final NodeId client;
        private final NodeId member;
        private final WorkflowIdScanner requestScanner;
        private final WorkflowIdScanner replyScanner;
        private boolean hasSentData;

        TrafficObserver(NodeId client, NodeId member, boolean isPush) {
            this.client = client;
            this.member = member;
            LongConsumer workflowConsumer = workflow -> {
                noteWorkflow(client, member, workflow, isPush);
                if (backendWaits != null && !client.namesHost()) {
                    backendWaits.startWait(this);
                }
            };
            requestScanner = new WorkflowIdScanner(workflowConsumer);
            replyScanner = new WorkflowIdScanner(workflowConsumer);
        }

        @Override
        public void onEnded(ConnectionEnd end) {
            endWait();
        }

        private void endWait() {
            if (backendWaits != null && !client.namesHost()) {
                backendWaits.endWait(this);
            }
        }

        @Override
        public void onData(boolean fromClient, ByteBuf data) {
            if (!fromClient) {
                endWait();
            }
            if (!servingMembersByClient.containsKey(client)) {
                contactedMembersByClient.put(client, member);
            }
            if (fromClient && !client.namesHost()) {
                contactedMembersByBackend.put(Objects.requireNonNull(member.service()), member);
            }
            if (fromClient && !hasSentData && !client.namesHost()) {
                hasSentData = true;
                MemberContacted contact = new MemberContacted(client, member);
                if (records.add(contact)) {
                    recorder.recordEvent(contact);
                }
            }
            // A replica that is a service of its own opens the connection on which it receives every write.
            if (fromClient || client.namesHost()) {
                data.forEachByte(fromClient ? requestScanner : replyScanner);
            }
        }
    }
}
