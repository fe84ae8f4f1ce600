package dev.effectcert.variants;

import com.sun.net.httpserver.HttpServer;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.variants.PushStore.Leadership;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** A service that elects the leader of {@link ElectedPushServer}, and sees no workflow. It prefers a rival to a holder whose lease ended. */
public final class LeaderLock {
    private static final long LEASE_NS = Duration.ofMillis(1500).toNanos();
    private static final long BACKOFF_NS = Duration.ofMillis(500).toNanos();
    private static final int NO_LEADER = -1;

    private int leader = NO_LEADER;
    private int previousLeader = NO_LEADER;
    /** Differs from every term before a restart. */
    private int term = (int) System.nanoTime();

    private long changeNs;

    private LeaderLock() {}

    public static void main(String[] arguments) throws IOException {
        HttpServer server =
                JsonHttp.createServer("127.0.0.1", Integer.parseInt(System.getenv(EnvironmentVariables.PORT)));
        JsonHttp.addRoute(server, "/lead", Integer.class, new LeaderLock()::requestLeadership);
        server.start();
    }

    private synchronized Leadership requestLeadership(int member) {
        long nowNs = System.nanoTime();
        if (leader != NO_LEADER && nowNs - changeNs > LEASE_NS) {
            previousLeader = leader;
            leader = NO_LEADER;
            term++;
            changeNs = nowNs;
        }
        if (member == leader || (leader == NO_LEADER && (member != previousLeader || nowNs - changeNs > BACKOFF_NS))) {
            leader = member;
            changeNs = nowNs;
        }
        return new Leadership(leader, term, List.of());
    }
}
