package dev.effectcert.variants;

import dev.effectcert.reference.host.Heartbeats;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.PeriodicTask;
import dev.effectcert.reference.store.Claim;
import dev.effectcert.reference.store.StoreClient;
import dev.effectcert.sdk.HostEnvironment;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps a claim for as long as the connection that presented it is open. An argument limits its silence, in milliseconds. */
public final class SessionService {
    static final String NAME = "sessions";

    private static final int ACCEPT_BACKLOG = 1024;

    private final StoreClient store;
    /** 0 for none. */
    private final int sessionTimeoutMs;

    private final Set<Claim> claims = ConcurrentHashMap.newKeySet();

    private SessionService(StoreClient store, int sessionTimeoutMs) {
        this.store = store;
        this.sessionTimeoutMs = sessionTimeoutMs;
    }

    public static void main(String[] arguments) throws IOException {
        HostEnvironment environment = HostEnvironment.readProcessEnvironment();
        SessionService service = new SessionService(
                new StoreClient(environment.getServiceAddress(HostContext.STORE_SERVICE)),
                arguments.length == 0 ? 0 : Integer.parseInt(arguments[0]));
        try (ServerSocket listener = new ServerSocket();
                var _ = new PeriodicTask(Heartbeats.INTERVAL, 1, service::renewLeases)) {
            listener.bind(environment.getListenAddress(), ACCEPT_BACKLOG);
            while (true) {
                Socket socket = listener.accept();
                Thread.startVirtualThread(() -> service.serveConnection(socket));
            }
        }
    }

    private void renewLeases() {
        store.renewLeases(List.copyOf(claims));
    }

    private void serveConnection(Socket socket) {
        try (socket) {
            socket.setSoTimeout(sessionTimeoutMs);
            DataInputStream input = new DataInputStream(socket.getInputStream());
            Claim claim = new Claim(input.readUTF(), input.readLong());
            claims.add(claim);
            try {
                socket.getOutputStream().write(confirmClaim(claim) ? 1 : 0);
                input.transferTo(OutputStream.nullOutputStream());
            } finally {
                claims.remove(claim);
            }
        } catch (IOException _) {
            // A broken or silent connection ends its session like a closed one.
        }
    }

    /** The host may have been paused since its claim. */
    private boolean confirmClaim(Claim claim) {
        store.renewLeases(List.of(claim));
        return store.readSnapshot(claim.workflowId()).orElseThrow().claim().equals(claim);
    }
}
