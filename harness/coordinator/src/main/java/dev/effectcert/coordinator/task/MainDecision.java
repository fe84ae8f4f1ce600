package dev.effectcert.coordinator.task;

/** The answer to a {@link MainRequest}. */
public sealed interface MainDecision {
    record Placed(MainLayout layout) implements MainDecision {}

    /** {@code reason} is shown to the run's team, so it names no other run. */
    record Waiting(String reason) implements MainDecision {}
}
