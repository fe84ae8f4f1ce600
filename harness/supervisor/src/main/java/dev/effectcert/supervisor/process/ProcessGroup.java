package dev.effectcert.supervisor.process;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A command in its own session, with all of its descendants, including those that left the session. None of them
 * outlives this JVM or, except during {@link #terminate}, the command's own process (the leader).
 *
 * <p>Thread-safe. Methods that send a signal read /proc and block, so they must not run on an event loop.
 */
public final class ProcessGroup implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessGroup.class);
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);
    private static final Duration LOG_DRAIN_TIMEOUT = Duration.ofSeconds(1);
    /** A quarter of the shortest timeout that a manifest may declare, so that it ends no lease. */
    private static final Duration FORWARDING_TIMEOUT = Duration.ofMillis(50);

    private static final AtomicLong GROUP_COUNT = new AtomicLong();

    private final ChildProcess leader;
    private final int leaderPid;
    /** -1 if the leader exited before this was read. */
    private final long leaderStartTime;

    private final GroupMarker marker;
    private final CompletableFuture<Integer> exitCode = new CompletableFuture<>();
    /** Once set, no signal is sent, because the pids may be reused. */
    private boolean membersExited;
    /** Set by {@link #terminate}, and completed when no member is left. */
    private volatile @Nullable CompletableFuture<?> termination;
    /** The members at the start of the termination, which may lose the parents by which they were found. */
    private List<ProcessStat> knownMembers = List.of();

    private ProcessGroup(ChildProcess leader, GroupMarker marker) {
        this.leader = leader;
        this.marker = marker;
        leaderPid = leader.pid();
        leaderStartTime = ProcessStat.findProcess(leaderPid)
                .filter(_ -> leader.isAlive())
                .map(ProcessStat::startTime)
                .orElse(-1L);
    }

    /** Starts the command. One that cannot be executed exits with 126 or 127, and its log names the cause. */
    public static ProcessGroup start(ProcessSpec spec) throws IOException {
        Watchdog.ensureStarted();
        CappedLog.openFile(spec.logFile()).close();
        GroupMarker marker = new GroupMarker(GROUP_COUNT.incrementAndGet());
        // A new child leads no group, so setsid executes the command without forking and the pid stays the same.
        List<String> command = Stream.of(List.of("setsid", "--"), marker.createCommandPrefix(), spec.command())
                .flatMap(List::stream)
                .toList();
        Map<String, String> environment = new HashMap<>(spec.environment());
        environment.put(Watchdog.MARKER_VARIABLE, marker.getVariableValue());
        ProcessGroup group =
                new ProcessGroup(ChildProcess.start(command, environment, spec.workingDirectory()), marker);
        try {
            Watchdog.addGroup(group.leaderPid);
        } catch (IOException e) {
            group.killMembers();
            throw e;
        } finally {
            Thread.startVirtualThread(() -> group.superviseLeader(spec));
        }
        return group;
    }

    public long getPid() {
        return leaderPid;
    }

    /** Returns the directory in /proc of each process in the group. */
    public List<Path> listProcessDirectories() {
        return findMembers().stream()
                .map(member -> Path.of("/proc/" + member.pid()))
                .toList();
    }

    /** Returns whether a signal or a tracer has stopped a member. */
    public boolean hasStoppedMember() {
        return findMembers().stream().anyMatch(member -> Character.toUpperCase(member.state()) == 'T');
    }

    public boolean isAlive() {
        CompletableFuture<?> pending = termination;
        return leader.isAlive() || (pending != null && !pending.isDone());
    }

    /**
     * Completes with the leader's exit code (128 plus the number of a fatal signal), once every member has
     * exited and the log is complete.
     */
    public CompletableFuture<Integer> onExit() {
        return exitCode.copy();
    }

    /** Sends SIGKILL, and returns whether every member was confirmed to have exited. */
    public boolean kill() {
        return killMembers() && awaitExit(CONFIRMATION_TIMEOUT);
    }

    /** Sends SIGSTOP, and returns whether the group is alive and every thread of every member has stopped. */
    public boolean pause() {
        // A fork that was in progress can outlast the signal to its parent.
        do {
            if (!awaitStates(stopMembers(), ProcessStat.STOPPED_OR_EXITED_STATES)) {
                return false;
            }
        } while (!findMembers().stream()
                .allMatch(member -> member.hasAllThreadsIn(ProcessStat.STOPPED_OR_EXITED_STATES)));
        return isAlive();
    }

    /** Sends SIGCONT. */
    public void resume() {
        signalMembers(Signal.CONT);
    }

    /** Begins a {@link Termination}, without waiting for the exit. The members may then outlive the leader. */
    public void terminate() {
        terminate(FORWARDING_TIMEOUT);
    }

    synchronized void terminate(Duration forwardingTimeout) {
        if (termination == null) {
            knownMembers = findMembers();
            Termination sequence = new Termination(this::findMembers, forwardingTimeout);
            sequence.signalNextMembers();
            termination = CompletableFuture.runAsync(sequence::awaitExit, Thread::startVirtualThread);
        }
    }

    @Override
    public void close() {
        if (!kill()) {
            LOG.warn("Process group {} has not exited {} after SIGKILL", leaderPid, CONFIRMATION_TIMEOUT);
        }
    }

    private void superviseLeader(ProcessSpec spec) {
        // A read from a pipe would occupy the carrier of a virtual thread.
        Thread logWriter = Thread.ofPlatform()
                .daemon()
                .name("log-" + leaderPid)
                .start(() -> CappedLog.copyOutput(leader.output(), spec));
        int leaderExitCode = leader.exitCode().join();
        try {
            awaitTermination();
            while (!killMembers()) {
                LOG.warn("A member of process group {} has not exited after SIGKILL", leaderPid);
            }
            logWriter.join(LOG_DRAIN_TIMEOUT);
            Watchdog.removeGroup(leaderPid);
        } catch (IOException | InterruptedException e) {
            LOG.warn("Cannot unregister process group {}: {}", leaderPid, e.toString());
        } finally {
            exitCode.complete(leaderExitCode);
        }
    }

    private void awaitTermination() {
        CompletableFuture<?> pending;
        // The leader can exit from SIGTERM before terminate has returned.
        synchronized (this) {
            pending = termination;
        }
        if (pending != null) {
            pending.join();
        }
    }

    private synchronized List<ProcessStat> findMembers() {
        return membersExited ? List.of() : ProcessTable.findMembers(leaderPid, leaderStartTime, marker, knownMembers);
    }

    /** Confirms only when no member is running, since a fork that was in progress can outlast the signal to its parent. */
    private synchronized boolean killMembers() {
        while (!membersExited) {
            // Killing a running parent could orphan a child that it forked after the search.
            Collection<ProcessStat> members = stopMembers();
            members.forEach(Signal.KILL::sendToProcess);
            if (!awaitStates(members, ProcessStat.EXITED_STATES)) {
                return false;
            }
            membersExited = members.isEmpty() || findMembers().stream().allMatch(ProcessStat::hasExited);
        }
        return true;
    }

    private synchronized Collection<ProcessStat> stopMembers() {
        findLeader().ifPresent(Signal.STOP::sendToGroup);
        Map<Integer, ProcessStat> members = new HashMap<>();
        boolean mayHaveForked = true;
        while (mayHaveForked) {
            mayHaveForked = false;
            for (ProcessStat member : findMembers()) {
                ProcessStat previous = members.put(member.pid(), member);
                if (previous == null || !previous.isSameProcess(member)) {
                    Signal.STOP.sendToProcess(member);
                    mayHaveForked = true;
                }
            }
        }
        return members.values();
    }

    private synchronized void signalMembers(Signal... signals) {
        List<ProcessStat> members = findMembers();
        for (Signal signal : signals) {
            Optional<ProcessStat> groupLeader = findLeader().filter(process -> process.groupId() == leaderPid);
            groupLeader.ifPresent(signal::sendToGroup);
            members.stream()
                    .filter(member -> groupLeader.isEmpty() || member.groupId() != leaderPid)
                    .forEach(signal::sendToProcess);
        }
    }

    /** Returns empty once the leader has been reaped, after which its pid may name another process group. */
    private Optional<ProcessStat> findLeader() {
        return ProcessStat.findProcess(leaderPid).filter(process -> process.startTime() == leaderStartTime);
    }

    private boolean awaitExit(Duration timeout) {
        return exitCode.thenApply(_ -> true)
                .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    private static boolean awaitStates(Collection<ProcessStat> members, String states) {
        long deadlineNs = System.nanoTime() + CONFIRMATION_TIMEOUT.toNanos();
        for (ProcessStat member : members) {
            while (!member.hasAllThreadsIn(states)) {
                if (System.nanoTime() - deadlineNs > 0) {
                    return false;
                }
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
        }
        return true;
    }
}
