package dev.effectcert.evidence;

/**
 * The final position and hash of a stream, as the registry stores them.
 *
 * @param closedByWriter false if the stream was fenced and recovered without its close record: an observation gap
 */
public record StreamSeal(StreamId stream, long batchCount, String chainHash, boolean closedByWriter) {}
