package dev.effectcert.evidence.event;

/** An event that reports a stall of the lab itself, which lasted for the {@code durationNs} before its record. */
public interface LabStall {
    long durationNs();
}
