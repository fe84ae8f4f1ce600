package dev.effectcert.supervisor.process;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Stops a process tree gracefully. SIGTERM goes to the topmost processes that handle it, which stop their own children,
 * so a worker whose parent forwards the signal gets no second one. A shell is a wrapper even if it has a trap, since it
 * may defer that until its command exits. Once no handler is left, the other members get SIGTERM. One thread at a time.
 */
final class Termination {
    private static final Set<String> SHELLS = Set.of("sh", "ash", "bash", "dash", "ksh", "mksh", "zsh", "fish");
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration FORWARDING_POLL_INTERVAL = Duration.ofMillis(1);

    private final Supplier<List<ProcessStat>> memberScan;
    private final Duration forwardingTimeout;
    private final List<ProcessStat> signalledHandlers = new ArrayList<>();
    /** No member needs a signal until one of these has exited. */
    private List<ProcessStat> awaitedMembers = List.of();
    /** Later processes are the members' clean-up commands, and get no signal. */
    private boolean hasSignalledAll;

    /** {@code forwardingTimeout} limits how long a worker is stopped for its parent to forward the signal. */
    Termination(Supplier<List<ProcessStat>> memberScan, Duration forwardingTimeout) {
        this.forwardingTimeout = forwardingTimeout;
        this.memberScan = memberScan;
    }

    void signalNextMembers() {
        List<ProcessStat> members =
                memberScan.get().stream().filter(member -> !member.hasExited()).toList();
        List<ProcessStat> handlers = hasSignalledAll ? List.of() : findTopmostHandlers(members);
        awaitedMembers = handlers.isEmpty() ? members : handlers;
        if (!hasSignalledAll) {
            List<ProcessStat> targets = awaitedMembers.stream()
                    .filter(member -> !isSignalled(member))
                    .toList();
            signalTargets(targets, members);
            handlers.stream().filter(handler -> !isSignalled(handler)).forEach(signalledHandlers::add);
            hasSignalledAll = handlers.isEmpty();
        }
    }

    /**
     * A parent may forward the signal and exit, and a handled signal leaves no trace. So the handlers below {@code targets}
     * are stopped briefly, which keeps a forwarded signal pending and shows that they need no second one.
     */
    private void signalTargets(List<ProcessStat> targets, List<ProcessStat> members) {
        Map<Integer, ProcessStat> membersByPid = indexByPid(members);
        List<ProcessStat> workers = members.stream()
                .filter(member ->
                        !targets.contains(member) && hasAncestorIn(member, targets, membersByPid) && isHandler(member))
                .toList();
        workers.forEach(Signal.STOP::sendToProcess);
        try {
            waitUntil(() ->
                    workers.stream().allMatch(worker -> worker.hasAllThreadsIn(ProcessStat.STOPPED_OR_EXITED_STATES)));
            targets.forEach(Signal.TERM::sendToProcess);
            waitUntil(() -> workers.stream().allMatch(worker -> worker.hasPendingSignal(Signal.TERM))
                    || targets.stream().allMatch(ProcessStat::hasExited));
            workers.stream()
                    .filter(worker -> worker.hasPendingSignal(Signal.TERM))
                    .forEach(signalledHandlers::add);
        } finally {
            workers.forEach(Signal.CONT::sendToProcess);
        }
    }

    private void waitUntil(BooleanSupplier condition) {
        long startNs = System.nanoTime();
        while (!condition.getAsBoolean() && System.nanoTime() - startNs < forwardingTimeout.toNanos()) {
            LockSupport.parkNanos(FORWARDING_POLL_INTERVAL.toNanos());
        }
    }

    /** Continues after the first {@link #signalNextMembers}, until every member has exited. */
    void awaitExit() {
        while (!awaitedMembers.isEmpty()) {
            while (awaitedMembers.stream().noneMatch(ProcessStat::hasExited)) {
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
            signalNextMembers();
        }
    }

    private List<ProcessStat> findTopmostHandlers(List<ProcessStat> members) {
        Map<Integer, ProcessStat> membersByPid = indexByPid(members);
        List<ProcessStat> handlers = members.stream().filter(this::isHandler).toList();
        return handlers.stream()
                .filter(handler -> !hasAncestorIn(handler, handlers, membersByPid))
                .toList();
    }

    /** A draining process may have removed its handler, so that a second signal ends it. */
    private boolean isHandler(ProcessStat member) {
        return isSignalled(member) || (member.handlesSignal(Signal.TERM) && !SHELLS.contains(member.readProgramName()));
    }

    private static Map<Integer, ProcessStat> indexByPid(List<ProcessStat> members) {
        return members.stream().collect(Collectors.toMap(ProcessStat::pid, member -> member));
    }

    private static boolean hasAncestorIn(
            ProcessStat process, List<ProcessStat> candidates, Map<Integer, ProcessStat> membersByPid) {
        ProcessStat parent = membersByPid.get(process.parentPid());
        return parent != null && (candidates.contains(parent) || hasAncestorIn(parent, candidates, membersByPid));
    }

    private boolean isSignalled(ProcessStat member) {
        return signalledHandlers.stream().anyMatch(member::isSameProcess);
    }
}
