package dev.effectcert.coordinator.task;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.ToIntBiFunction;
import java.util.function.ToIntFunction;

/** Divides the cells equally between the teams, and a team's cells equally between its runs, during one pass of the scheduler. */
final class CellShares {
    // A drained cell idles through a quiet window, and its successor must start, so a smaller imbalance is left to the
    // order of the items.
    private static final double MAX_IMBALANCE = 1.5;

    /** The cells of each team and each run. */
    private static final class CellCounts {
        private final Map<String, Integer> countsByTeam = new HashMap<>();
        private final Map<String, Integer> countsByRun = new HashMap<>();

        void addCells(ScheduledRun run, int count) {
            countsByTeam.merge(run.team(), count, Integer::sum);
            countsByRun.merge(run.runId(), count, Integer::sum);
        }

        int getTeamCount(ScheduledRun run) {
            return countsByTeam.getOrDefault(run.team(), 0);
        }

        int getRunCount(ScheduledRun run) {
            return countsByRun.getOrDefault(run.runId(), 0);
        }
    }

    private final CellCounts workingCells = new CellCounts();

    /** The cells that are idle or run an item. */
    private final CellCounts openCells = new CellCounts();

    private final Map<MachineLoad, CellCounts> openCellsByMachine = new HashMap<>();

    void addWorkingCell(ScheduledRun run) {
        workingCells.addCells(run, 1);
    }

    void addOpenCells(MachineLoad load, ScheduledRun run, int count) {
        openCells.addCells(run, count);
        getOpenCells(load).addCells(run, count);
    }

    /** Returns the run whose item goes next: of the team with the fewest working cells, the run with the fewest. */
    RunDemand selectNext(Collection<RunDemand> demands) {
        BinaryOperator<RunDemand> selectWithinTeam = BinaryOperator.minBy(createOrder(workingCells::getRunCount));
        Map<String, RunDemand> demandsByTeam = new LinkedHashMap<>();
        demands.forEach(demand -> demandsByTeam.merge(demand.run.team(), demand, selectWithinTeam));
        return Collections.min(demandsByTeam.values(), createOrder(workingCells::getTeamCount));
    }

    /** Returns whether {@code owner} must give up a cell of the full machine for {@code claimant}, whose room every draining cell is. It must have too many in the whole lab too. */
    boolean exceedsShare(MachineLoad load, ScheduledRun owner, ScheduledRun claimant) {
        ToIntBiFunction<CellCounts, ScheduledRun> countCells =
                owner.team().equals(claimant.team()) ? CellCounts::getRunCount : CellCounts::getTeamCount;
        CellCounts local = getOpenCells(load);
        return countCells.applyAsInt(local, owner) > countCells.applyAsInt(local, claimant) + load.drainingCellCount + 1
                && countCells.applyAsInt(openCells, owner) > MAX_IMBALANCE * countCells.applyAsInt(openCells, claimant);
    }

    private CellCounts getOpenCells(MachineLoad load) {
        return openCellsByMachine.computeIfAbsent(load, _ -> new CellCounts());
    }

    private static Comparator<RunDemand> createOrder(ToIntFunction<ScheduledRun> countCells) {
        return Comparator.comparingInt((RunDemand demand) -> countCells.applyAsInt(demand.run))
                // Otherwise equal rivals would take turns, and each item would start a new cell.
                .thenComparing(demand -> demand.idleCellCount == 0)
                .thenComparing(demand -> demand.run.submittedAt());
    }
}
