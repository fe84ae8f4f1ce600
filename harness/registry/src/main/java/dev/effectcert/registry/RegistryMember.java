package dev.effectcert.registry;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.NoResponseException;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of the registry's three members. Its {@code registry-member} thread owns the storage and the Ratis server: it
 * starts the server, obtains both peers' positions for the {@link RecoveryGuard}, and replaces corrupt storage.
 */
public final class RegistryMember implements AutoCloseable {
    /** The size of the Raft group. */
    public static final int MEMBER_COUNT = 3;

    private static final Logger LOG = LoggerFactory.getLogger(RegistryMember.class);
    private static final Duration PEER_POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration PEER_WARNING_INTERVAL = Duration.ofSeconds(30);
    private static final Duration SUPERVISION_INTERVAL = Duration.ofSeconds(1);
    private static final int FIRST_LEADER_WARNING_SECONDS = 5;

    private final Thread thread =
            Thread.ofPlatform().name("registry-member").daemon().unstarted(this::superviseNode);
    private final MemberStorage storage;
    private final JsonClient client;
    private final List<Address> members;
    private final int memberIndex;
    private volatile @Nullable RaftNode node;
    private volatile boolean isClosed;
    private boolean isStorageReplaced;

    private RegistryMember(MemberStorage storage, JsonClient client, List<Address> members, int memberIndex) {
        this.storage = storage;
        this.client = client;
        this.members = List.copyOf(members);
        this.memberIndex = memberIndex;
    }

    /**
     * Starts a member in the background.
     *
     * @param server receives routes under {@code /registry/}; the caller starts and closes it
     * @param members the three members' server addresses, in the same order on every member
     * @throws UncheckedIOException if {@code dataDirectory} is in use, not writable or of an unknown format version
     */
    public static RegistryMember start(
            Vertx vertx,
            Credentials credentials,
            JsonServer server,
            List<Address> members,
            int memberIndex,
            Path dataDirectory) {
        if (members.size() != MEMBER_COUNT || Set.copyOf(members).size() != MEMBER_COUNT) {
            throw new IllegalArgumentException(
                    "members must be " + MEMBER_COUNT + " distinct addresses, got " + members);
        }
        Objects.checkIndex(memberIndex, MEMBER_COUNT);
        members.forEach(credentials::checkAddress);
        try {
            RegistryMember member = new RegistryMember(
                    new MemberStorage(dataDirectory), new JsonClient(vertx, credentials), members, memberIndex);
            member.thread.start();
            new RaftRoutes(member::getNode).addRoutes(server, memberIndex);
            return member;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open registry directory " + dataDirectory + ": " + e, e);
        }
    }

    @Override
    public void close() {
        // An interrupt would close Ratis's file channels in the middle of a write.
        isClosed = true;
        LockSupport.unpark(thread);
        client.close();
        try {
            thread.join();
            storage.close();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private RaftNode getNode() {
        RaftNode current = node;
        if (current == null) {
            throw new HttpStatusException(Command.NOT_LEADER_STATUS, "member has not loaded its storage");
        }
        return current;
    }

    private void superviseNode() {
        String lastFailure = "";
        while (!isClosed) {
            try (RaftNode started = startNode()) {
                node = started;
                isStorageReplaced = false;
                lastFailure = "";
                awaitPeerPositions(started.getGuard());
                monitorNode(started);
            } catch (IOException | RuntimeException e) {
                if (!e.toString().equals(lastFailure)) {
                    lastFailure = e.toString();
                    LOG.error("registry member {} failed and will restart", memberIndex, e);
                }
            }
            node = null;
            waitUnlessClosed(SUPERVISION_INTERVAL);
        }
    }

    /** Returns when this member is closed or its storage has failed. */
    private void monitorNode(RaftNode started) throws IOException {
        long leaderlessSeconds = 0;
        while (!isClosed && started.isAlive()) {
            if (started.hasLeader()) {
                if (leaderlessSeconds >= FIRST_LEADER_WARNING_SECONDS) {
                    LOG.info("registry member {} has a leader again", memberIndex);
                }
                leaderlessSeconds = 0;
            } else {
                leaderlessSeconds += SUPERVISION_INTERVAL.toSeconds();
                if (leaderlessSeconds % PEER_WARNING_INTERVAL.toSeconds() == FIRST_LEADER_WARNING_SECONDS) {
                    LOG.warn(
                            "registry member {} has had no leader for {} s; check the disks of {} and the network between them",
                            memberIndex,
                            leaderlessSeconds,
                            members);
                }
            }
            waitUnlessClosed(SUPERVISION_INTERVAL);
        }
    }

    private RaftNode startNode() throws IOException {
        storage.checkWritable();
        try {
            return RaftNode.start(storage, client, members, memberIndex);
        } catch (IOException | RuntimeException e) {
            // If empty storage fails too, the cause is not corruption.
            if (isStorageReplaced) {
                throw e;
            }
            storage.checkWritable();
            try {
                // This member reports no position meanwhile, so two corrupt members never both discard their storage.
                requestPosition((memberIndex + 1) % MEMBER_COUNT);
                requestPosition((memberIndex + 2) % MEMBER_COUNT);
            } catch (HttpStatusException | NoResponseException _) {
                throw new IOException(
                        "cannot load " + storage.getRaftDirectory()
                                + "; it will be replaced once both peers have loaded theirs",
                        e);
            }
            LOG.error("moved corrupt registry storage to {}", storage.quarantineRaftDirectory(), e);
            isStorageReplaced = true;
            return RaftNode.start(storage, client, members, memberIndex);
        }
    }

    private void awaitPeerPositions(RecoveryGuard guard) {
        RaftPosition first = awaitPosition((memberIndex + 1) % MEMBER_COUNT);
        RaftPosition second = awaitPosition((memberIndex + 2) % MEMBER_COUNT);
        if (first != null && second != null) {
            guard.setPeerPositions(first, second);
        }
    }

    private RaftPosition requestPosition(int peerIndex) {
        return client.callEndpoint(
                members.get(peerIndex),
                RaftRoutes.getPositionEndpoint(peerIndex),
                Empty.INSTANCE,
                RaftSettings.REQUEST_TIMEOUT);
    }

    /** Returns null if the member was closed before the peer responded. */
    private @Nullable RaftPosition awaitPosition(int peerIndex) {
        long lastWarningNs = System.nanoTime();
        while (!isClosed) {
            try {
                return requestPosition(peerIndex);
            } catch (HttpStatusException | NoResponseException e) {
                if (System.nanoTime() - lastWarningNs > PEER_WARNING_INTERVAL.toNanos()) {
                    lastWarningNs = System.nanoTime();
                    LOG.warn(
                            "registry member {} cannot vote until {} responds: {}",
                            memberIndex,
                            members.get(peerIndex),
                            e.getMessage());
                }
                waitUnlessClosed(PEER_POLL_INTERVAL);
            }
        }
        return null;
    }

    private void waitUnlessClosed(Duration duration) {
        if (!isClosed) {
            LockSupport.parkNanos(duration.toNanos());
        }
    }
}
