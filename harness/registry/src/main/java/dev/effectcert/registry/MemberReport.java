package dev.effectcert.registry;

/**
 * What a member tells one that is starting.
 *
 * @param position includes the lower bound of the member's {@link RecoveryGuard}, unlike {@code history}
 * @param hasJoined whether the member takes part in Raft
 */
record MemberReport(RaftPosition position, LogHistory history, boolean hasJoined) {}
