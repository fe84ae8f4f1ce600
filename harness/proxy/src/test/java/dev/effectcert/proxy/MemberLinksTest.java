package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.topology.Link;
import dev.effectcert.plan.topology.NodeId;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MemberLinksTest {
    private static final NodeId PRIMARY = NodeId.ofMember("store", 0);
    private static final NodeId FIRST_REPLICA = NodeId.ofMember("store", 1);
    private static final NodeId SECOND_REPLICA = NodeId.ofMember("store", 2);

    private final MemberLinks links = new MemberLinks();
    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory());
    private final ConnectionBudget.Account account = ConnectionBudget.PROCESS.openAccount(1, _ -> {});
    private final LoopbackSockets sockets = new LoopbackSockets(account);
    private final List<Socket> openSockets = new ArrayList<>();
    private final CountDownLatch heldData = new CountDownLatch(1);

    private record Ends(Link link, Socket client, Socket server) {}

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : openSockets) {
            socket.close();
        }
        sockets.close();
        account.close();
        var _ = eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void shouldHoldOnlyTheLinksOfAnIsolatedMemberToOtherMembers() throws Exception {
        Ends isolated = connectNodes(FIRST_REPLICA, PRIMARY);
        List<Ends> others =
                List.of(connectNodes(SECOND_REPLICA, FIRST_REPLICA), connectNodes(PRIMARY, NodeId.ofHost(0)));
        MemberLinks.Hold hold = links.startHold(PRIMARY, _ -> true, heldData::countDown);

        isolated.server().getOutputStream().write(1);
        heldData.await();

        for (Ends other : others) {
            other.client().getOutputStream().write(2);
            assertThat(other.server().getInputStream().read()).isEqualTo(2);
        }
        assertThat(isolated.client().getInputStream().available()).isZero();
        hold.releaseHold().join();
        assertThat(isolated.client().getInputStream().read()).isEqualTo(1);
    }

    @Test
    void shouldDiscardWhatACrashedMemberHadNotReplicated() throws Exception {
        Ends replication = connectNodes(FIRST_REPLICA, PRIMARY);
        Ends other = connectNodes(SECOND_REPLICA, FIRST_REPLICA);
        MemberLinks.Hold hold = links.startHold(null, _ -> true, heldData::countDown);
        replication.server().getOutputStream().write(1);
        heldData.await();

        links.resetConnections(PRIMARY).join();
        hold.releaseHold().join();

        LinkFixture.assertClosedByProxy(replication.client());
        assertThat(links.listOpenLinks()).contains(other.link());
    }

    private Ends connectNodes(NodeId source, NodeId target) throws IOException {
        Link link = new Link(source, target, 1, false);
        try (ServerSocket listener = new ServerSocket(0, 1, NetUtil.LOCALHOST4)) {
            int port = sockets.openListener(
                    eventLoops.next(),
                    channel -> sockets.connectServer(
                            channel.eventLoop(), listener.getLocalPort(), links.addConnection(channel, link)));
            Ends ends = new Ends(link, new Socket(NetUtil.LOCALHOST4, port), listener.accept());
            openSockets.addAll(List.of(ends.client(), ends.server()));
            return ends;
        }
    }
}
