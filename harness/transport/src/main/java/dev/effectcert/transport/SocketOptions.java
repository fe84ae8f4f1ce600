package dev.effectcert.transport;

import io.vertx.core.http.ClientAuth;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.core.net.TCPSSLOptions;

/** Socket options with mutual TLS as configured. */
public final class SocketOptions {
    private SocketOptions() {}

    public static <O extends NetServerOptions> O configureServer(O options, Credentials credentials, Address address) {
        credentials.checkAddress(address);
        options.setHost(address.host()).setPort(address.port()).setClientAuth(ClientAuth.REQUIRED);
        return configureTls(options, credentials);
    }

    static <O extends TCPSSLOptions> O configureTls(O options, Credentials credentials) {
        TlsFiles tls = credentials.tls();
        if (tls != null) {
            options.setSsl(true)
                    // Each tunnel needs a handshake on an event loop. See journal/tunnel-handshakes.md.
                    .setSslEngineOptions(new OpenSSLEngineOptions())
                    .setKeyCertOptions(new PemKeyCertOptions()
                            .setCertPath(tls.certificate().toString())
                            .setKeyPath(tls.privateKey().toString()))
                    .setTrustOptions(new PemTrustOptions()
                            .addCertPath(tls.certificateAuthority().toString()));
        }
        return options;
    }
}
