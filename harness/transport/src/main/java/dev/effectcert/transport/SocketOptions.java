package dev.effectcert.transport;

import io.vertx.core.Vertx;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.TCPSSLOptions;
import io.vertx.core.net.TrustOptions;

/** Socket options with mutual TLS as configured. */
public final class SocketOptions {
    private SocketOptions() {}

    public static <O extends NetServerOptions> O configureServer(
            Vertx vertx, O options, Credentials credentials, Address address) {
        credentials.checkAddress(address);
        options.setHost(address.host()).setPort(address.port()).setClientAuth(ClientAuth.REQUIRED);
        return configureTls(vertx, options, credentials);
    }

    static <O extends TCPSSLOptions> O configureTls(Vertx vertx, O options, Credentials credentials) {
        TlsFiles tls = credentials.tls();
        if (tls != null) {
            TlsKeys keys = TlsKeys.loadKeys(vertx, tls);
            options.setSsl(true)
                    // Each tunnel needs a handshake on an event loop. See journal/tunnel-handshakes.md.
                    .setSslEngineOptions(new OpenSSLEngineOptions())
                    .setKeyCertOptions(KeyCertOptions.wrap(keys.ownKeys()))
                    .setTrustOptions(TrustOptions.wrap(keys.trustedKeys()));
        }
        return options;
    }
}
