package dev.effectcert.experiment.scheduler;

/** The counts of a run's experiments, for display. */
public record ExperimentProgress(int traceCount, int finishedCount, int plannedCount, int retryCount, int cellCount) {}
