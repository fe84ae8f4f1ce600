package dev.effectcert.gateway;

/** How the receiver refuses a valid attempt in a staged fault, without applying its effect. */
public enum Refusal {
    /** Status 503. */
    UNAVAILABLE,
    /** Status 429. */
    TOO_MANY_REQUESTS,
    CONNECTION_CLOSED
}
