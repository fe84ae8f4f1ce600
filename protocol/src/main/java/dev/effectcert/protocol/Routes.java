package dev.effectcert.protocol;

/** Request paths of the engine contract. */
public final class Routes {
    public static final String HEALTH = "/v1/health";
    public static final String WORKFLOWS = "/v1/workflows";
    public static final String DISPATCHES = "/v1/dispatches";
    public static final String SIGNALS = "/v1/signals";
    public static final String SCHEDULES = "/v1/schedules";

    public static final String EFFECTS = "/v1/effects";
    public static final String CLAIM_ENTRIES = "/v1/claim-entries";
    public static final String CLAIM_RESULTS = "/v1/claim-results";
    public static final String GATE_ENTRIES = "/v1/gate-entries";

    private Routes() {}
}
