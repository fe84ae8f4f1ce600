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
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of the registry's three members. Its {@code registry-member} thread owns the storage and the Ratis server: it
 * starts the server, compares its log with both peers' for the {@link RecoveryGuard}, and replaces storage that is corrupt
 * or superseded.
 */
public final class RegistryMember implements AutoCloseable {
    /** The size of the Raft group. */
    public static final int MEMBER_COUNT = 3;

    private static final Logger LOG = LoggerFactory.getLogger(RegistryMember.class);
    private static final Duration PEER_POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration PEER_WARNING_INTERVAL = Duration.ofSeconds(30);
    private static final Duration SUPERVISION_INTERVAL = Duration.ofSeconds(1);
    private static final int FIRST_LEADER_WARNING_SECONDS = 5;
    private static final int SLOW_DISK_SECONDS = 3;

    private final Thread thread =
            Thread.ofPlatform().name("registry-member").daemon().unstarted(this::superviseNode);
    private final MemberStorage storage;
    private final JsonClient client;
    private final List<Address> members;
    private final int memberIndex;
    private volatile @Nullable RaftNode node;
    private volatile boolean isClosed;
    private volatile MemberState state = MemberState.STALE;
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

    /** Does not wait for the disk. */
    public MemberState getState() {
        return state;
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
            try {
                boolean isSuperseded;
                try (RaftNode started = startNode()) {
                    node = started;
                    isStorageReplaced = false;
                    isSuperseded = !joinPeers(started);
                    lastFailure = "";
                    if (!isSuperseded) {
                        monitorNode(started);
                    }
                } finally {
                    node = null;
                    state = MemberState.STALE;
                }
                if (isSuperseded && !isClosed) {
                    LOG.warn(
                            "registry member {} takes the log of a peer that has all of its writes, and has moved its own to {}",
                            memberIndex,
                            storage.quarantineRaftDirectory("superseded"));
                }
            } catch (IOException | RuntimeException e) {
                if (!e.toString().equals(lastFailure)) {
                    lastFailure = e.toString();
                    LOG.error("registry member {} failed and will restart", memberIndex, e);
                }
            }
            waitUnlessClosed(SUPERVISION_INTERVAL);
        }
    }

    /** Returns when this member is closed, its storage has failed, or a peer has found that it must compare again. */
    private void monitorNode(RaftNode started) throws IOException {
        long leaderlessSeconds = 0;
        int slowSeconds = 0;
        while (!isClosed && started.isAlive() && !started.isReloadRequested()) {
            TermIndex lastEntry = started.getLastEntry();
            boolean isCaughtUp = started.getGuard().isCaughtUp(lastEntry);
            if (slowSeconds >= SLOW_DISK_SECONDS) {
                state = MemberState.DISK_SLOW;
            } else {
                state = isCaughtUp ? MemberState.CURRENT : MemberState.REPAIRING;
            }
            if (started.hasLeader()) {
                if (leaderlessSeconds >= FIRST_LEADER_WARNING_SECONDS) {
                    LOG.info("registry member {} has a leader again", memberIndex);
                }
                leaderlessSeconds = 0;
            } else {
                if (!isCaughtUp && leaderlessSeconds > 0) {
                    limitRequiredLog(started);
                }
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
            slowSeconds = Math.clamp(
                    slowSeconds + (started.getDurableIndex() < lastEntry.getIndex() ? 1 : -1),
                    0,
                    2 * SLOW_DISK_SECONDS);
        }
    }

    private void limitRequiredLog(RaftNode started) {
        try {
            LogComparison comparison = compareLogs(started);
            started.getGuard()
                    .limitRequiredLog(comparison
                            .reports()
                            .get(comparison.findNewestMember())
                            .history()
                            .getLastEntry());
        } catch (IOException | HttpStatusException | NoResponseException _) {
            // The log that was not reported may be the required one.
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
            LOG.error("moved corrupt registry storage to {}", storage.quarantineRaftDirectory("corrupt"), e);
            isStorageReplaced = true;
            return RaftNode.start(storage, client, members, memberIndex);
        }
    }

    /** Opens the guard once the logs allow it. Returns false if this member is closed, or its log is superseded. */
    private boolean joinPeers(RaftNode started) throws IOException {
        for (Optional<LogComparison> next = awaitComparison(started);
                next.isPresent();
                next = awaitComparison(started)) {
            LogComparison comparison = next.get();
            if (comparison.isSuperseded(memberIndex)) {
                return false;
            }
            List<Integer> peers = comparison.listBoundingPeers(memberIndex);
            if (!peers.isEmpty()) {
                if (comparison.losesWrite(memberIndex)) {
                    TermIndex lastEntry = started.getLastEntry();
                    LOG.warn(
                            "registry member {} will truncate a write that is not known to be committed, and keeps a copy of its log in {}",
                            memberIndex,
                            storage.copyRaftDirectory(
                                    MemberStorage.TRUNCATED_PREFIX + lastEntry.getTerm() + "-" + lastEntry.getIndex()));
                }
                started.getGuard()
                        .setPeerPositions(
                                comparison.reports().get(peers.getFirst()).position(),
                                comparison.reports().get(peers.getLast()).position());
                return true;
            }
            MemberState previousState = state;
            state = comparison.isResolving() ? MemberState.STALE : MemberState.DIVERGED;
            if (state == MemberState.DIVERGED && previousState != state) {
                LOG.error(
                        "registry member {} does not join {}, because two of their logs each hold writes that the other lacks; see \"Restoring from backup\" in docs/lab.md",
                        memberIndex,
                        members);
            }
            IntStream.range(0, MEMBER_COUNT).filter(comparison::requiresReload).forEach(this::requestReload);
            waitUnlessClosed(SUPERVISION_INTERVAL);
        }
        return false;
    }

    /** Is empty if the member was closed before both peers responded. */
    private Optional<LogComparison> awaitComparison(RaftNode started) throws IOException {
        long lastWarningNs = System.nanoTime();
        while (!isClosed) {
            try {
                // A report costs a scan of the log, which must not be repeated while the other peer is down.
                requestPosition((memberIndex + 1) % MEMBER_COUNT);
                requestPosition((memberIndex + 2) % MEMBER_COUNT);
                return Optional.of(compareLogs(started));
            } catch (HttpStatusException | NoResponseException e) {
                if (System.nanoTime() - lastWarningNs > PEER_WARNING_INTERVAL.toNanos()) {
                    lastWarningNs = System.nanoTime();
                    LOG.warn(
                            "registry member {} cannot vote until both peers respond: {}", memberIndex, e.getMessage());
                }
                waitUnlessClosed(PEER_POLL_INTERVAL);
            }
        }
        return Optional.empty();
    }

    private LogComparison compareLogs(RaftNode started) throws IOException {
        List<MemberReport> reports = new ArrayList<>();
        for (int index = 0; index < MEMBER_COUNT; index++) {
            reports.add(
                    index == memberIndex
                            ? started.createReport()
                            : client.callEndpoint(
                                    members.get(index),
                                    RaftRoutes.getReportEndpoint(index),
                                    Empty.INSTANCE,
                                    RaftSettings.REPORT_TIMEOUT));
        }
        return new LogComparison(reports);
    }

    /** A request that fails is repeated after the next comparison. */
    private void requestReload(int peerIndex) {
        var _ = client.callEndpointAsync(
                members.get(peerIndex),
                RaftRoutes.getReloadEndpoint(peerIndex),
                Empty.INSTANCE,
                RaftSettings.REQUEST_TIMEOUT);
    }

    private RaftPosition requestPosition(int peerIndex) {
        return client.callEndpoint(
                members.get(peerIndex),
                RaftRoutes.getPositionEndpoint(peerIndex),
                Empty.INSTANCE,
                RaftSettings.REQUEST_TIMEOUT);
    }

    private void waitUnlessClosed(Duration duration) {
        if (!isClosed) {
            LockSupport.parkNanos(duration.toNanos());
        }
    }
}
