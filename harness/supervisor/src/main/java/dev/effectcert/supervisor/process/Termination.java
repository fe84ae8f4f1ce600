package dev.effectcert.supervisor.process;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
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

    private final Supplier<List<ProcessStat>> memberScan;
    private final List<ProcessStat> signalledHandlers = new ArrayList<>();
    /** No member needs a signal until one of these has exited. */
    private List<ProcessStat> awaitedMembers = List.of();
    /** Later processes are the members' clean-up commands, and get no signal. */
    private boolean hasSignalledAll;

    Termination(Supplier<List<ProcessStat>> memberScan) {
        this.memberScan = memberScan;
    }

    void signalNextMembers() {
        List<ProcessStat> members =
                memberScan.get().stream().filter(member -> !member.hasExited()).toList();
        List<ProcessStat> handlers = hasSignalledAll ? List.of() : findTopmostHandlers(members);
        awaitedMembers = handlers.isEmpty() ? members : handlers;
        if (!hasSignalledAll) {
            for (ProcessStat member : awaitedMembers) {
                if (!isSignalled(member)) {
                    Signal.TERM.sendToProcess(member.pid());
                }
            }
            handlers.stream().filter(handler -> !isSignalled(handler)).forEach(signalledHandlers::add);
            hasSignalledAll = handlers.isEmpty();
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
        Map<Integer, ProcessStat> membersByPid =
                members.stream().collect(Collectors.toMap(ProcessStat::pid, member -> member));
        // A draining process may have removed its handler, so that a second signal ends it.
        List<ProcessStat> handlers = members.stream()
                .filter(member -> isSignalled(member)
                        || (member.handlesSignal(Signal.TERM) && !SHELLS.contains(member.readProgramName())))
                .toList();
        return handlers.stream()
                .filter(handler -> !hasAncestorIn(handler, handlers, membersByPid))
                .toList();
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
