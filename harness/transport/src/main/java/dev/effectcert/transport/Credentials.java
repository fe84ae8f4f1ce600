package dev.effectcert.transport;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** What a harness process presents and requires on internal connections: a bearer token and optional mutual TLS. */
public record Credentials(String token, @Nullable TlsFiles tls) {
    private static final SecureRandom RANDOM = new SecureRandom();

    public Credentials {
        if (!token.matches("\\p{Graph}{16,512}")) {
            throw new IllegalArgumentException("token must be 16 to 512 visible ASCII characters");
        }
    }

    /** Returns a random 256-bit token without TLS, for processes that share one machine. */
    public static Credentials generateRandom() {
        byte[] secret = new byte[32];
        RANDOM.nextBytes(secret);
        return new Credentials(Base64.getUrlEncoder().withoutPadding().encodeToString(secret), null);
    }

    /** Compares in a time that depends only on the length of {@code candidate}. */
    public boolean matchesToken(@Nullable String candidate) {
        return candidate != null
                && MessageDigest.isEqual(
                        candidate.getBytes(StandardCharsets.UTF_8), token.getBytes(StandardCharsets.UTF_8));
    }

    /** Throws {@link IllegalArgumentException} if traffic on {@code address} could leave the machine unencrypted. */
    public void checkAddress(Address address) {
        if (tls == null && !address.isLoopback()) {
            throw new IllegalArgumentException("address " + address + " is not a loopback address, so TLS is required");
        }
    }

    @Override
    public String toString() {
        return "Credentials[token=REDACTED, tls=" + tls + "]";
    }
}
