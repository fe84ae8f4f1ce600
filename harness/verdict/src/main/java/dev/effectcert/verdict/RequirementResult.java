package dev.effectcert.verdict;

import java.util.List;

/**
 * One row of a verdict.
 *
 * @param message what {@code reason} means and, unless the requirement is met, what to change
 * @param findingCount the number of findings of all reasons, explained repeats excluded
 * @param findings the clearest few findings of each reason, those of {@code reason} first
 */
public record RequirementResult(
        Requirement id, Status status, Reason reason, String message, long findingCount, List<Finding> findings) {}
