package dev.effectcert.witness.rpc;

import java.util.List;

/**
 * A replica's response to an append.
 *
 * <p>A replica can vote, lose its disk and catch up from a peer, all before that peer stores the batch. The two votes
 * would then stand for one copy. So each pair of replicas shares a token that changes when either starts to catch up
 * from the other, and two votes form a majority only under the same token.
 *
 * @param stored false if the stream is fenced, deleted or bound to another writer
 * @param pairTokens by replica index, the token that the voter shares with that replica
 */
public record Vote(boolean stored, List<Long> pairTokens) {}
