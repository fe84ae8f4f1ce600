package dev.effectcert.experiment.cell;

/** The counts of an agent's experiments, for display. */
public record ExperimentProgress(int traceCount, int finishedCount, int plannedCount, int retryCount, int cellCount) {}
