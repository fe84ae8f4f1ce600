package dev.effectcert.gateway;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The bearer tokens that identify senders. Thread-safe. */
final class SenderCredentials {
    private static final String SCHEME = "Bearer ";

    private final Map<Principal, String> tokensByPrincipal = new ConcurrentHashMap<>();
    private final Map<String, Principal> principalsByToken = new ConcurrentHashMap<>();

    String issueToken(Principal principal) {
        return tokensByPrincipal.computeIfAbsent(principal, _ -> {
            String token = StepTokens.generateKey();
            principalsByToken.put(token, principal);
            return token;
        });
    }

    /** Returns the principal that the value of an {@code Authorization} header identifies, or null. */
    @Nullable
    Principal resolvePrincipal(@Nullable String authorization) {
        return authorization != null && authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
                ? principalsByToken.get(authorization.substring(SCHEME.length()).strip())
                : null;
    }
}
