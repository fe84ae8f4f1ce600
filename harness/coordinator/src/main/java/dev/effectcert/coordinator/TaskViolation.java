package dev.effectcert.coordinator;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.verdict.Finding;

/** A final {@code finding} of one task, with what a {@link dev.effectcert.evidence.bundle.BundleWriter} needs to continue that task's files. */
public record TaskViolation(RunDescription.Task task, int memberCount, Finding finding) {}
