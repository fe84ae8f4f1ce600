package dev.effectcert.lab.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs, newest first.
 *
 * @param nextBefore the {@link RunQuery#before} of the next page; null on the last page
 */
public record RunPage(List<RunStatus> runs, @Nullable String nextBefore) {}
