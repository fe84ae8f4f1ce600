package dev.effectcert.registry;

/**
 * The current owner of the registry's writes. Before the first acquisition the epoch is 0 and the holder is empty.
 *
 * @param renewalCount grows with each renewal; a standby takes over when it has not changed within the lease timeout
 */
public record CoordinatorLease(long epoch, String holder, long renewalCount) {}
