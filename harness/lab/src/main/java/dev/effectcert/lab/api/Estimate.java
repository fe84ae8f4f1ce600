package dev.effectcert.lab.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * When a run starts and ends.
 *
 * @param start expected for a queued run, and actual for a running one
 * @param end null if neither the run nor an earlier one with its profile shows its duration
 */
public record Estimate(Instant start, @Nullable Instant end) {}
