package dev.effectcert.transport;

import io.vertx.core.Vertx;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;

/** Parsed {@link TlsFiles}. A process reads them once, since a key store costs several PBKDF2 derivations and each task has clients. */
record TlsKeys(KeyManagerFactory ownKeys, TrustManagerFactory trustedKeys) {
    private static final Map<TlsFiles, TlsKeys> KEYS_BY_FILES = new ConcurrentHashMap<>();

    static TlsKeys loadKeys(Vertx vertx, TlsFiles files) {
        return KEYS_BY_FILES.computeIfAbsent(files, _ -> readKeys(vertx, files));
    }

    private static TlsKeys readKeys(Vertx vertx, TlsFiles files) {
        try {
            return new TlsKeys(
                    new PemKeyCertOptions()
                            .setCertPath(files.certificate().toString())
                            .setKeyPath(files.privateKey().toString())
                            .getKeyManagerFactory(vertx),
                    new PemTrustOptions()
                            .addCertPath(files.certificateAuthority().toString())
                            .getTrustManagerFactory(vertx));
        } catch (Exception e) {
            throw new IllegalArgumentException("cannot load " + files + ": " + e.getMessage(), e);
        }
    }
}
