package dev.effectcert.verdict.result;

import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Requirement;

/** A finding in the row of {@code requirement}, and what it counts for whatever becomes of its task. */
public record RetainedFinding(Requirement requirement, Finding finding, Retention retention) {}
