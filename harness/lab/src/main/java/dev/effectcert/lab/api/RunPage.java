package dev.effectcert.lab.api;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs, newest first.
 *
 * @param nextBefore the {@link RunQuery#before} of the next page; null on the last page
 * @param failedBuildDigests the builds of {@code runs} whose outcome is {@code fail} for the caller
 */
public record RunPage(List<RunStatus> runs, @Nullable String nextBefore, Set<String> failedBuildDigests) {}
