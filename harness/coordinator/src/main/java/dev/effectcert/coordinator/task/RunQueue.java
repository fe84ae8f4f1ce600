package dev.effectcert.coordinator.task;

import java.util.List;

/**
 * What a lab tells the scheduler about its runs. An admitted run keeps its turn while it is being prepared for its submission.
 *
 * @param admittedRuns those whose scheduling has not ended, in the order of their admission
 * @param queuedCount the runs that wait for their admission
 */
public record RunQueue(List<MainRequest> admittedRuns, int queuedCount) {
    static final RunQueue EMPTY = new RunQueue(List.of(), 0);
}
