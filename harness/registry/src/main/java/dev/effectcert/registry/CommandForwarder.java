package dev.effectcert.registry;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.NoResponseException;
import dev.effectcert.transport.VertxRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;

/**
 * Passes commands to a leader that their client cannot reach. Thread-safe.
 *
 * <p>A leader that accepts no connection keeps its term, because its heartbeats succeed. A follower that cannot reach it
 * either therefore refuses them for a while. An election needs both followers to do so, so a client's links alone cause none.
 */
final class CommandForwarder {
    /** In maximum election timeouts, which grow while the members are slow. */
    private static final int PING_TIMEOUT_FACTOR = 2;

    /** In maximum election timeouts. The refusals of both followers must overlap for an election. */
    private static final int REFUSAL_DURATION_FACTOR = 4;

    private final RaftServer.Division division;
    private final JsonClient client;
    private final List<Address> members;
    private volatile LeaderRefusal refusal = new LeaderRefusal(-1, 0);

    private record LeaderRefusal(long term, long expiryNs) {}

    CommandForwarder(RaftServer.Division division, JsonClient client, List<Address> members) {
        this.division = division;
        this.client = client;
        this.members = members;
    }

    /** Throws {@link IOException} if the command was sent and its outcome is unknown. */
    Reply forwardCommand(ForwardedCommand request) throws IOException {
        // The term is read first, so that a refusal never applies to a later leader.
        long term = division.getInfo().getCurrentTerm();
        RaftPeerId leaderId = division.getInfo().getLeaderId();
        int leaderIndex = leaderId == null ? -1 : Integer.parseInt(leaderId.toString());
        if (!request.unreachableIndexes().contains(leaderIndex)) {
            throw new HttpStatusException(
                    Command.NOT_LEADER_STATUS, "member has no leader among members " + request.unreachableIndexes());
        }
        Address leader = members.get(leaderIndex);
        Duration electionTimeout = Duration.ofMillis(division.properties().maxRpcTimeoutMs());
        if (!VertxRuntime.awaitResult(
                RaftRoutes.pingMember(client, leader, electionTimeout.multipliedBy(PING_TIMEOUT_FACTOR)))) {
            if (division.getInfo().getCurrentTerm() == term) {
                refusal = new LeaderRefusal(
                        term, System.nanoTime() + electionTimeout.toNanos() * REFUSAL_DURATION_FACTOR);
            }
            throw new HttpStatusException(Command.NOT_LEADER_STATUS, "member cannot reach its leader " + leader);
        }
        try {
            return client.callEndpoint(
                    leader, Command.ENDPOINT, request.command(), CommandSender.INITIAL_ATTEMPT_TIMEOUT);
        } catch (NoResponseException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    void checkLeaderReachable(long leaderTerm) throws IOException {
        LeaderRefusal current = refusal;
        if (current.term() == leaderTerm && current.expiryNs() - System.nanoTime() > 0) {
            throw new IOException("the leader of term " + leaderTerm + " responds to neither a client nor this member");
        }
    }
}
