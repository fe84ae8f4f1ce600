package dev.effectcert.verdict.model;

import dev.effectcert.verdict.text.Messages;

/** The name of a way to lose an execution. A verdict cites it, and the manual has a timeline for each. */
public enum Rule {
    HOST_EXIT("the step"),
    GRACEFUL_STOP("the step"),
    LEASE_EXPIRY("its lease"),
    SESSION_EXPIRY("its session"),
    STEP_TIMEOUT("the step"),
    FAILED_ATTEMPT("its delivery"),
    CONNECTION_END("the step"),
    CALL_END("the step"),
    SERVICE_OUTAGE("the step"),
    STORE_ERROR("a request"),
    COMPLETION_WRITE("its completion write"),
    CLOCK_SKEW("its lease"),
    LATE_RENEWAL("its lease"),
    STALE_POOL("a request");

    private final String lostObject;

    Rule(String lostObject) {
        this.lostObject = lostObject;
    }

    /** Returns what the executor lost, such as "its lease". */
    String getLostObject() {
        return lostObject;
    }

    /** Returns the spelling in a verdict, such as {@code lease-expiry}. */
    public String getCode() {
        return Messages.formatConstant(this);
    }
}
