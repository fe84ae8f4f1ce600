package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.ConnectionReopened;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;

/** One process's idle connections to one member. A request on one that has ended fails without reaching the proxy. */
final class ConnectionPool {
    private static final int MAX_IDLE_COUNT = 3;

    private final Context context;
    private final HostProcess process;
    private final Member member;
    private int idleCount;
    private int staleCount;
    private int unreplacedCount;

    ConnectionPool(Context context, HostProcess process, Member member) {
        this.context = context;
        this.process = process;
        this.member = member;
        member.addCrashListener(() -> endIdleConnections(Initiator.TARGET));
    }

    /** Returns false if the pool hands out a connection that has ended. It hands out any of its connections. */
    boolean takeConnection() {
        if (staleCount > 0 && context.random().drawInteger(1, staleCount + idleCount) <= staleCount) {
            staleCount--;
            return false;
        }
        if (idleCount > 0) {
            idleCount--;
        } else if (unreplacedCount > 0) {
            unreplacedCount--;
            recordEvent(new ConnectionReopened(process.sender, member.id));
        }
        return true;
    }

    void returnConnection() {
        if (context.design().architecture() != Architecture.PLAIN) {
            idleCount = Math.min(MAX_IDLE_COUNT, idleCount + 1);
        }
    }

    /** Returns how many connections have ended. */
    int endIdleConnections(Initiator initiator) {
        int endedCount = process.isAlive() ? idleCount : 0;
        for (int index = 0; index < endedCount; index++) {
            recordEvent(new ConnectionEnded(
                    process.sender, member.id, false, initiator, RequestState.IDLE, "", context.getTimeNs()));
        }
        staleCount += context.design().validatesConnections() ? 0 : endedCount;
        unreplacedCount += initiator == Initiator.HARNESS ? endedCount : 0;
        idleCount = 0;
        return endedCount;
    }

    private void recordEvent(Event event) {
        context.runOnAgent(process.sender, () -> context.recordHostEvent(process.sender, event));
    }
}
