package dev.effectcert.protocol.manifest;

import java.util.Locale;

/** A server on the agent's machine, for which the harness supplies the command and the readiness command. */
public enum BuiltInService {
    POSTGRESQL,
    REDIS;

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
