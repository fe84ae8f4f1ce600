package dev.effectcert.lab.api;

import java.util.Locale;

/** The three daemons. Each code is also the daemon's subcommand. */
public enum NodeRole {
    WITNESS,
    AGENT,
    COORDINATOR;

    public String getCode() {
        return name().toLowerCase(Locale.ROOT);
    }
}
