package dev.effectcert.gateway;

import dev.effectcert.evidence.event.Sender;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The bearer tokens that identify senders. Thread-safe. */
final class SenderCredentials {
    private static final String SCHEME = "Bearer ";

    private final Map<Sender, String> tokensBySender = new ConcurrentHashMap<>();
    private final Map<String, Sender> sendersByToken = new ConcurrentHashMap<>();

    String issueToken(Sender sender) {
        return tokensBySender.computeIfAbsent(sender, _ -> {
            String token = StepTokens.generateKey();
            sendersByToken.put(token, sender);
            return token;
        });
    }

    /** Returns the sender that the value of an {@code Authorization} header identifies, or null. */
    @Nullable
    Sender resolveSender(@Nullable String authorization) {
        return authorization != null && authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
                ? sendersByToken.get(authorization.substring(SCHEME.length()).strip())
                : null;
    }
}
