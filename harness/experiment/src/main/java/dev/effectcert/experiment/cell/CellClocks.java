package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.HostEvent.ClockShiftMissed;
import dev.effectcert.evidence.event.HostEvent.ClocksShifted;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.plan.experiment.ClockMode;
import dev.effectcert.supervisor.clock.Libfaketime;
import dev.effectcert.supervisor.clock.ProcessClocks;
import dev.effectcert.supervisor.engine.Supervisor;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Shifts the clocks of a cell's processes, and records a shift once each of them has seen it.
 *
 * @param clocks null if the processes run on the machine's clocks
 */
record CellClocks(@Nullable ProcessClocks clocks, Recorder recorder) {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /**
     * Blocks until every process has seen {@code offset}, and returns false if one does not.
     *
     * @param host the index of the only process, or -1 for all of the cell's
     */
    boolean shiftClocks(List<? extends Supervisor> processes, int host, Duration offset) {
        Optional<String> failure = tryShift(processes, offset);
        recorder.recordEvent(
                failure.isPresent() ? new ClockShiftMissed(failure.get()) : new ClocksShifted(host, offset.toNanos()));
        return failure.isEmpty();
    }

    /** Returns why a process has not seen {@code offset}. */
    private Optional<String> tryShift(List<? extends Supervisor> processes, Duration offset) {
        ProcessClocks clocks = this.clocks;
        if (clocks == null) {
            return Optional.of(
                    Libfaketime.findLibrary().isEmpty()
                            ? ClockMode.MISSING_LIBRARY
                            : "the engine does not work with libfaketime preloaded");
        }
        Optional<String> unreachable = findProcess(
                processes, process -> process.listProcessDirectories().stream().anyMatch(clocks::lacksLibrary));
        if (unreachable.isPresent()) {
            return Optional.of(unreachable.get() + " did not load libfaketime, which a static program cannot do");
        }
        processes.forEach(process -> clocks.setOffset(process.getProcessName(), offset));
        Predicate<Supervisor> isPending = process -> !clocks.hasSeenOffset(process.getProcessName());
        Deadline deadline = Deadline.fromTimeout(READ_TIMEOUT);
        while (processes.stream().anyMatch(isPending) && !deadline.hasPassed()) {
            Waits.sleepFor(POLL_INTERVAL);
            // A host may read no wall clock while idle, but most HTTP servers do for the Date header.
            processes.stream()
                    .filter(isPending)
                    .filter(Host.class::isInstance)
                    .map(Host.class::cast)
                    .forEach(host -> host.getClient().checkHealth());
        }
        return findProcess(processes, isPending)
                .map(name -> name
                        + " was not seen to read the clock through libc, as happens with Go or on a noatime mount");
    }

    private static Optional<String> findProcess(List<? extends Supervisor> processes, Predicate<Supervisor> condition) {
        return processes.stream().filter(condition).findFirst().map(Supervisor::getProcessName);
    }
}
