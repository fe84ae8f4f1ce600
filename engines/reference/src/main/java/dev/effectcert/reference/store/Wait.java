package dev.effectcert.reference.store;

/** What a suspended workflow waits for before the step {@code stepIndex}. */
public record Wait(int stepIndex, int delayMs, boolean awaitsSignal) {}
