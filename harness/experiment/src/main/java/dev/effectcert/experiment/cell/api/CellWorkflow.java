package dev.effectcert.experiment.cell.api;

/**
 * A workflow of a {@link Cell}, whose steps have the cell-wide indexes from {@code firstStep}.
 *
 * @param id the id under which the engine knows it; no id of a cell contains another
 */
public record CellWorkflow(int index, String id, int firstStep, int stepCount) {
    public boolean containsStep(int step) {
        return step >= firstStep && step < firstStep + stepCount;
    }
}
