package dev.effectcert.proxy.monitor;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.HostEvent.IdleConnectionLost;
import dev.effectcert.evidence.event.HostEvent.LostConnectionDiscarded;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.proxy.LinkTarget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Records which closed connections can still be in the pools of one incarnation. A request can fail on one without
 * reaching the proxy. Confined to its event loop.
 */
final class LostConnections {
    /** {@code index} is that of its {@link IdleConnectionLost}, or null if the host knows of the close. */
    private record Loss(long closeNs, @Nullable Integer index) {}

    private final Sender sender;
    private final Recorder recorder;
    private final Map<LinkTarget, List<Loss>> lossesByTarget = new HashMap<>();

    /** The answered connections that have not stayed open for long enough to replace one, by their first reply. */
    private final SequencedSet<ConnectionMonitor> candidates = new LinkedHashSet<>();

    private int recordedLossCount;

    LostConnections(Sender sender, Recorder recorder) {
        this.sender = sender;
        this.recorder = recorder;
    }

    void addCandidate(ConnectionMonitor connection) {
        if (!getLosses(connection).isEmpty()) {
            candidates.add(connection);
        }
    }

    void removeCandidate(ConnectionMonitor connection) {
        recordReplacements();
        candidates.remove(connection);
    }

    /** A connection for a single request replaces none, so a candidate must outlive its reply. */
    void recordReplacements() {
        while (!candidates.isEmpty() && candidates.getFirst().hasOutlivedReply()) {
            recordReplacement(candidates.removeFirst());
        }
    }

    /** Returns the index of the record, or null unless the connection {@code wasIdle}. */
    @Nullable
    Integer addLoss(ConnectionMonitor connection, boolean wasIdle) {
        if (candidates.remove(connection)) {
            recordReplacement(connection);
        }
        Integer index = null;
        if (wasIdle) {
            index = recordedLossCount++;
            recorder.recordEvent(
                    new IdleConnectionLost(sender, index, connection.getTarget() instanceof LinkTarget.Host));
        }
        getLosses(connection).add(new Loss(recorder.getTimeNs(), index));
        return index;
    }

    void recordWrite(ConnectionMonitor connection, Integer index) {
        // If it counts as replaced already, the host has replaced another, which stays in doubt.
        if (getLosses(connection).removeIf(loss -> index.equals(loss.index()))) {
            recorder.recordEvent(new LostConnectionDiscarded(sender, index, null));
            getLosses(connection).add(new Loss(recorder.getTimeNs(), null));
        }
    }

    /** The host is taken to replace the closes that it knows of first, and otherwise the latest. */
    private void recordReplacement(ConnectionMonitor connection) {
        List<Loss> losses = getLosses(connection);
        losses.stream()
                .filter(loss -> loss.closeNs() <= connection.getOpenedNs())
                .max(Comparator.comparing((Loss loss) -> loss.index() == null).thenComparingLong(Loss::closeNs))
                .ifPresent(loss -> {
                    losses.remove(loss);
                    Integer index = loss.index();
                    if (index != null) {
                        recorder.recordEvent(new LostConnectionDiscarded(
                                sender, index, recorder.getTimeNs() - connection.getOpenedNs()));
                    }
                });
    }

    private List<Loss> getLosses(ConnectionMonitor connection) {
        return lossesByTarget.computeIfAbsent(connection.getTarget(), _ -> new ArrayList<>());
    }
}
