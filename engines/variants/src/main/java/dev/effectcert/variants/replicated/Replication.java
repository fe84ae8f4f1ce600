package dev.effectcert.variants.replicated;

/** When the primary of the {@link ReplicatedStore} replies, and what it does once the backup has promoted itself. */
enum Replication {
    /** Each reply waits for the backup, so a primary that was replaced can confirm nothing. This one is correct. */
    SYNCHRONOUS,
    /** No reply waits, so a failover loses writes that were confirmed. */
    ASYNCHRONOUS,
    /** A reply waits only briefly, so an isolated primary goes on alone. */
    SEMI_SYNCHRONOUS,
    /** The primary takes the refusal of a promoted backup for an ack, and so serves again after a long pause. */
    UNFENCED,
    /** The primary does so only after its restart. */
    UNFENCED_AFTER_RESTART,
    /** No reply waits. The backup serves reads, and never promotes itself. */
    READ_REPLICA
}
