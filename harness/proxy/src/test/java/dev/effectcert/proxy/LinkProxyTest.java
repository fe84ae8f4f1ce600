package dev.effectcert.proxy;

import static dev.effectcert.proxy.LinkFixture.CLAIM_PORT;
import static dev.effectcert.proxy.LinkFixture.SERVICE_PORT;
import static dev.effectcert.proxy.LinkFixture.STORE;
import static dev.effectcert.proxy.LinkFixture.connectLink;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.PortReservation;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Host 0 is the client. The service and host 1 are on its agent, or on another one behind the tunnel. */
@ParameterizedClass(name = "tunnelled={0}")
@ValueSource(booleans = {false, true})
@Timeout(60)
class LinkProxyTest {
    private static final Profile PROFILE = Profiles.load("quick");

    @Parameter
    boolean tunnelled;

    private final LinkFixture local = new LinkFixture(PROFILE, true, Capability.PEER_LINKS);
    private final LinkFixture remote = new LinkFixture(PROFILE, true, Capability.PEER_LINKS);
    private ServerSocket listener;
    private HostLinks links;
    private HostLinks peerLinks;
    private Route tunnel;
    private int expectedFailureCount;

    @BeforeEach
    void openLinks() throws IOException {
        listener = new ServerSocket(0, 50, NetUtil.LOCALHOST4);
        listener.setSoTimeout(20_000);
        tunnel = remote.startTunnel();
        Route direct = new Route.Local(listener.getLocalPort());
        for (LinkTarget target : List.of(STORE, new LinkTarget.Host(1))) {
            remote.routes.put(target, direct);
            local.routes.put(target, tunnelled ? tunnel : direct);
        }
        links = local.proxy.openLinks(0);
        peerLinks = (tunnelled ? remote : local).proxy.openLinks(1);
    }

    @AfterEach
    void closeLinks() throws IOException {
        List<HarnessFailed> failures = Stream.of(local, remote)
                .flatMap(agent -> agent.listEvents(HarnessFailed.class).stream())
                .toList();
        local.close();
        remote.close();
        listener.close();
        assertThat(failures).hasSize(expectedFailureCount);
    }

    @Test
    void shouldRecordABrokenTunnelAsAHarnessFailure() throws IOException {
        try (Socket client = connectLink(links, SERVICE_PORT);
                Socket server = listener.accept()) {
            assertForwarded(client, server);
            remote.breakTunnels();
            if (tunnelled) {
                assertReset(client);
                assertReset(server);
                expectedFailureCount = 2;
            } else {
                assertForwarded(client, server);
            }
        }
    }

    @Test
    void shouldKeepRepliesThatPrecedeACloseWhileReadingIsSuspended() throws Exception {
        int byteCount = 257 * 1024;
        Duration forwardingDelay = Duration.ofMillis(300);
        try (Socket client = connectLink(links, SERVICE_PORT)) {
            try (Socket server = listener.accept()) {
                client.shutdownOutput();
                assertThat(server.getInputStream().read()).isEqualTo(-1);
                links.startPartition(Set.of(Flow.FROM_SERVICES), () -> {}).join();
                // This is more than a pipe holds, so the host's agent stops reading.
                server.getOutputStream().write(new byte[byteCount - 1]);
                Thread.sleep(forwardingDelay);
                server.getOutputStream().write(0);
            }
            Thread.sleep(forwardingDelay);
            links.heal().join();
            assertThat(client.getInputStream().readAllBytes().length).isEqualTo(byteCount);
        }
    }

    @Test
    void shouldRecordOneHarnessFailureForTunnelsThatCannotBeOpened() throws IOException {
        listener.close();
        assertRefused(links);
        assertThat(local.listEvents(HarnessFailed.class)).isEmpty();

        remote.breakTunnels();
        assertRefused(links);
        assertRefused(links);
        expectedFailureCount = tunnelled ? 1 : 0;
    }

    @Test
    void shouldForwardAHalfCloseInEitherDirection() throws IOException {
        for (boolean clientFirst : List.of(true, false)) {
            try (Socket client = connectLink(links, SERVICE_PORT);
                    Socket server = listener.accept()) {
                Socket first = clientFirst ? client : server;
                Socket second = clientFirst ? server : client;
                writeText(first, "first");
                first.shutdownOutput();
                assertThat(second.getInputStream().readAllBytes()).asString().isEqualTo("first");
                writeText(second, "second");
                second.close();
                assertThat(first.getInputStream().readAllBytes()).asString().isEqualTo("second");
            }
        }
    }

    @Test
    void shouldHoldOnlyThePartitionedDirection() throws IOException {
        try (Socket client = connectLink(links, SERVICE_PORT);
                Socket server = listener.accept()) {
            assertPartition(links, Set.of(Flow.TO_SERVICES), client, server);
            assertPartition(links, Set.of(Flow.FROM_SERVICES, Flow.FROM_PEERS), server, client);
            links.startPartition(Set.of(Flow.TO_PEERS, Flow.FROM_PEERS), () -> {})
                    .join();
            assertForwarded(client, server);
        }
    }

    @Test
    void shouldDeliverTheHeldRequestOfAHostThatHasDisconnected() throws IOException {
        links.startPartition(Set.of(Flow.TO_SERVICES, Flow.FROM_SERVICES), () -> {})
                .join();
        try (Socket client = connectLink(links, SERVICE_PORT)) {
            writeText(client, "commit");
        }
        try (Socket server = listener.accept()) {
            assertNothingArrives(server);
            links.heal().join();
            assertThat(server.getInputStream().readAllBytes()).asString().isEqualTo("commit");
        }
    }

    @Test
    void shouldPushBackAndLoseNothing() throws Exception {
        byte[] payload = new byte[96 << 20];
        new Random(1).nextBytes(payload);
        links.startPartition(Set.of(Flow.TO_SERVICES), () -> {}).join();
        try (Socket client = connectLink(links, SERVICE_PORT);
                Socket server = listener.accept()) {
            FutureTask<Void> write = new FutureTask<>(() -> {
                client.getOutputStream().write(payload);
                client.shutdownOutput();
                return null;
            });
            Thread.startVirtualThread(write);
            await("a held pipe is bounded").during(Duration.ofMillis(400)).until(() -> !write.isDone());
            links.heal().join();
            await("a pipe to a slow reader is bounded")
                    .during(Duration.ofMillis(400))
                    .until(() -> !write.isDone());
            server.shutdownOutput();

            assertThat(Arrays.mismatch(server.getInputStream().readAllBytes(), payload))
                    .isEqualTo(-1);
        }
    }

    @Test
    void shouldNotLetAConnectionThatIsNotReadDelayAnotherOfItsHost() throws Exception {
        try (Socket blockedClient = connectLink(links, SERVICE_PORT);
                Socket blockedServer = listener.accept();
                Socket client = connectLink(links, SERVICE_PORT);
                Socket server = listener.accept()) {
            byte[] payload = new byte[96 << 20];
            FutureTask<Void> write = new FutureTask<>(() -> {
                blockedClient.getOutputStream().write(payload);
                return null;
            });
            Thread.startVirtualThread(write);
            await("the writer is blocked").during(Duration.ofMillis(400)).until(() -> !write.isDone());

            assertForwarded(client, server);
            assertForwarded(server, client);
            assertForwarded(blockedServer, blockedClient);

            assertThat(blockedServer.getInputStream().readNBytes(payload.length))
                    .hasSameSizeAs(payload);
        }
    }

    @Test
    void shouldResetOneConnectionAfterItsDataAndKeepAnother() throws IOException {
        try (Socket client = connectLink(links, SERVICE_PORT);
                Socket server = listener.accept();
                Socket resetClient = connectLink(links, SERVICE_PORT)) {
            CompletableFuture<Void> hold = new CompletableFuture<>();
            try (Socket resetServer = listener.accept()) {
                links.startPartition(Set.of(Flow.FROM_SERVICES), () -> hold.complete(null))
                        .join();
                writeText(resetServer, "error");
                hold.join();
                resetServer.setSoLinger(true, 0);
            }
            assertNothingArrives(resetClient);
            links.heal().join();

            assertArrives(resetClient, "error");
            assertReset(resetClient);
            assertForwarded(client, server);
        }
    }

    @Test
    void shouldDiscardOneReplyOnTheClaimLink() throws IOException {
        LostReply lostReply = links.armLostReply(true, Duration.ZERO).join();
        try (Socket client = connectLink(links, SERVICE_PORT);
                Socket server = listener.accept()) {
            assertForwarded(server, client);
        }
        try (Socket client = connectLink(links, CLAIM_PORT);
                Socket server = listener.accept()) {
            assertForwarded(client, server);
            assertThat(lostReply.discarded()).isNotDone();
            writeText(server, "committed");
            assertReset(client);
            assertThat(lostReply.discarded()).isCompletedWithValue(true);
        }
        try (Socket client = connectLink(links, CLAIM_PORT);
                Socket server = listener.accept()) {
            assertForwarded(server, client);
        }
    }

    @Test
    void shouldDiscardTheCommitReplyThatFollowsAHeartbeatReply() throws IOException {
        try (Socket heartbeatClient = connectLink(links, SERVICE_PORT);
                Socket heartbeatServer = listener.accept();
                Socket commitClient = connectLink(links, SERVICE_PORT);
                Socket commitServer = listener.accept()) {
            assertForwarded(heartbeatServer, heartbeatClient);
            assertForwarded(commitServer, commitClient);
            links.armLostReply(false, Duration.ofSeconds(2)).join();
            writeText(heartbeatServer, "renewed");
            assertForwarded(commitClient, commitServer);
            writeText(commitServer, "committed");

            assertReset(commitClient);
            assertReset(heartbeatClient);
        }
    }

    @Test
    void shouldDisarmALostReplyOnHeal() throws IOException {
        LostReply lostReply = links.armLostReply(false, Duration.ZERO).join();
        links.heal().join();

        assertThat(lostReply.discarded()).isCompletedWithValue(false);
        try (Socket client = connectLink(links, SERVICE_PORT);
                Socket server = listener.accept()) {
            assertForwarded(server, client);
        }
    }

    @Test
    void shouldResetTheHostWhenTheServiceResetsOrIsDown() throws IOException {
        try (Socket client = connectLink(links, SERVICE_PORT);
                Socket server = listener.accept()) {
            assertForwarded(client, server);
            server.setSoLinger(true, 0);
            server.close();
            assertReset(client);
        }
        try (PortReservation unused = PortReservation.reserve()) {
            (tunnelled ? remote : local).routes.put(STORE, new Route.Local(unused.getPort()));
            // The remote agent's close races with the set-up of the tunnel on this one.
            for (int attempt = 0; attempt < 500; attempt++) {
                assertRefused(links);
            }
        }
    }

    @Test
    void shouldForwardAGreetingThatRacesWithTheSetUp() throws IOException {
        for (int attempt = 0; attempt < 300; attempt++) {
            try (Socket client = connectLink(links, SERVICE_PORT);
                    Socket server = listener.accept()) {
                assertForwarded(server, client);
            }
        }
    }

    @Test
    void shouldPartitionAPeerConnectionAtEitherEnd() throws IOException {
        try (Socket client = connectLink(links, EnvironmentVariables.PEER_PROXY_PORT)) {
            writeText(client, "CONNECT host-1:80 HTTP/1.1\r\nHost: host-1\r\n\r\nearly");
            assertArrives(client, "HTTP/1.1 200 OK\r\n\r\n");
            try (Socket peer = listener.accept()) {
                assertArrives(peer, "early");
                assertPartition(links, Set.of(Flow.TO_PEERS), client, peer);
                assertPartition(peerLinks, Set.of(Flow.FROM_PEERS), client, peer);
                assertPartition(peerLinks, Set.of(Flow.TO_PEERS), peer, client);
            }
        }
    }

    @Test
    void shouldProxyOnlyToHostsOfTheRun() throws IOException {
        assertThat(requestPeer("host-2:80")).startsWith("HTTP/1.1 404").endsWith("this run has no host 2");
        assertThat(requestPeer("127.0.0.1:" + listener.getLocalPort())).startsWith("HTTP/1.1 400");
    }

    @Test
    void shouldRefuseATunnelWithOtherCredentialsOrToAnUnknownTarget() {
        try (LinkFixture otherLab = new LinkFixture(
                PROFILE, false, Credentials.generateRandom(), ConnectionBudget.PROCESS, Duration.ZERO)) {
            otherLab.routes.put(STORE, tunnel);
            HostLinks otherLinks = otherLab.proxy.openLinks(0);
            assertThat(otherLinks.getEnvironment()).containsOnlyKeys(SERVICE_PORT);
            assertRefused(otherLinks);
            assertThat(otherLab.listEvents(HarnessFailed.class)).hasSize(1);
        }
        local.routes.put(STORE, tunnel);
        remote.routes.clear();
        assertRefused(links);
    }

    @Test
    void shouldRecordAStalledEventLoop() {
        Duration stall = local.plan.getStallThreshold().plusMillis(50);
        Runnable blockThread = () -> new CompletableFuture<>()
                .completeOnTimeout(0, stall.toMillis(), TimeUnit.MILLISECONDS)
                .join();

        links.holdReplies(new RacedStep(Set.of()), blockThread)
                .join()
                .releaseReplies(true)
                .join();

        await().untilAsserted(() -> assertThat(local.listEvents(AgentStalled.class))
                .anyMatch(event -> event.durationNs() >= stall.toNanos()));
    }

    @Test
    void shouldKeepHoldingAStepReplyWhoseNameSpansTwoReads() throws IOException {
        ReplyHold hold =
                links.holdReplies(new RacedStep(Set.of("workflow-7")), () -> {}).join();
        try (Socket client = connectLink(links, CLAIM_PORT);
                Socket server = listener.accept()) {
            for (String part : List.of("READ work", "flow-7")) {
                writeText(client, part);
                assertArrives(server, part);
            }
            writeText(server, "free");
            server.close();
            await().until(() -> hold.getState().stepExchanges().replyHeld());

            hold.releaseReplies(false).join();
            assertNothingArrives(client);
            assertThat(hold.getState().claimAnswered()).isFalse();
            hold.releaseReplies(true).join();
            assertThat(client.getInputStream().readAllBytes()).asString().isEqualTo("free");
            assertThat(hold.getState().claimAnswered()).isTrue();
        }
    }

    @Test
    void shouldCountAnEmptyPollOnlyIfItsShapeGaveAnotherRacerTheStep() throws IOException {
        RacedStep step = new RacedStep(Set.of("workflow-7"));

        assertThat(isClaimAnswered(step, "fetch next\n", "nothing")).isFalse();
        assertThat(isClaimAnswered(step, "fetch next\n", "workflow-7")).isTrue();
        assertThat(isClaimAnswered(step, "fetch next\n", "nothing")).isTrue();
        assertThat(isClaimAnswered(step, "check pool\n", "nothing")).isFalse();
    }

    private boolean isClaimAnswered(RacedStep step, String request, String reply) throws IOException {
        ReplyHold hold = links.holdReplies(step, () -> {}).join();
        try (Socket client = connectLink(links, CLAIM_PORT);
                Socket server = listener.accept()) {
            writeText(client, request);
            assertArrives(server, request);
            writeText(server, reply);
            await().until(() -> hold.getState().hasHeldReply());
            hold.releaseReplies(true).join();
            return hold.getState().claimAnswered();
        } finally {
            links.stopHoldingReplies().join();
        }
    }

    private String requestPeer(String authority) throws IOException {
        try (Socket client = connectLink(links, EnvironmentVariables.PEER_PROXY_PORT)) {
            writeText(client, "CONNECT " + authority + " HTTP/1.1\r\n\r\n");
            return new String(client.getInputStream().readAllBytes(), US_ASCII);
        }
    }

    private static void assertPartition(HostLinks target, Set<Flow> flows, Socket heldSender, Socket receiver)
            throws IOException {
        target.startPartition(flows, () -> {}).join();
        writeText(heldSender, "held");
        assertForwarded(receiver, heldSender);
        assertNothingArrives(receiver);
        target.heal().join();
        assertArrives(receiver, "held");
    }

    private static void assertForwarded(Socket source, Socket destination) throws IOException {
        writeText(source, "message");
        assertArrives(destination, "message");
    }

    private static void assertArrives(Socket socket, String expected) throws IOException {
        socket.setSoTimeout(20_000);
        assertThat(socket.getInputStream().readNBytes(expected.length()))
                .asString()
                .isEqualTo(expected);
    }

    private static void assertNothingArrives(Socket socket) throws IOException {
        socket.setSoTimeout(100);
        assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(20_000);
    }

    private static void assertReset(Socket socket) throws IOException {
        assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketException.class);
    }

    private static void assertRefused(HostLinks links) {
        assertThatThrownBy(() -> {
                    try (Socket client = connectLink(links, SERVICE_PORT)) {
                        client.getInputStream().read();
                    }
                })
                .isInstanceOf(SocketException.class);
    }

    private static void writeText(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(US_ASCII));
    }
}
