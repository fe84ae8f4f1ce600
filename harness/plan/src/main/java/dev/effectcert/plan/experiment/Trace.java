package dev.effectcert.plan.experiment;

import java.util.List;

/**
 * The points that every one of several runs of {@code base} passed after its last fault.
 *
 * @param base without a fault, its points give the single faults; with one, they are those that the fault reveals
 * @param points sorted, so that equal sets give equal traces
 * @param workflowVisible whether a message contained the workflow's id, which TLS prevents
 * @param dispatchDiffers whether a dispatched claim sent a request that no production claim did
 */
public record Trace(Experiment base, List<Point> points, boolean workflowVisible, boolean dispatchDiffers) {}
