package dev.effectcert.proxy.message;

/** Whether the proxy can answer a message with the store's error, in such a way that the store applies none of it. */
public enum Rejectability {
    REJECTABLE,
    /** Its sender was slow, so the store has a part of it. The same request may be rejectable the next time. */
    PARTLY_FORWARDED,
    /** It is no request to a service, its protocol has no such error, or a store never fails it, as with ROLLBACK. */
    NEVER
}
