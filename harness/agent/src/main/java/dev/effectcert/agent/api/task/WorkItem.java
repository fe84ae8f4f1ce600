package dev.effectcert.agent.api.task;

/**
 * The unit of coverage: a run's main work, a trace, or a batch of experiments.
 *
 * @param id follows from the item's content alone, so that every coordinator plans equal items
 * @param machineCount the agents that main work needs for itself, or 0 for the work of a cell
 */
public record WorkItem(String id, int machineCount) {
    public boolean needsMachines() {
        return machineCount > 0;
    }
}
