package dev.effectcert.experiment.cell;

import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.JobResult;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.ClockMode;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * The cells whose clocks can be shifted, one at a time for each mode. A preloaded library can change an engine's
 * behaviour, so they run only the experiments that need it. Thread-safe.
 */
final class ClockCells {
    private final Function<ClockMode, Optional<ExperimentCell>> cellFactory;
    private final Map<ClockMode, ExperimentCell> cells = new EnumMap<>(ClockMode.class);
    private final Set<ClockMode> unavailableModes = EnumSet.noneOf(ClockMode.class);

    /** {@code cellFactory} returns empty if the machine cannot shift clocks. */
    ClockCells(Function<ClockMode, Optional<ExperimentCell>> cellFactory) {
        this.cellFactory = cellFactory;
    }

    /** A clock fault that finds no cell also runs on {@code ordinaryCell}, which records why it is inapplicable. */
    JobResult runJob(Job job, ExperimentCell ordinaryCell) {
        return job.experiment()
                .findClockAction()
                .map(ActionKind::getClockMode)
                .flatMap(this::acquireCell)
                .orElse(ordinaryCell)
                .runJob(job);
    }

    /** A cell that is replaced keeps running through the quiet window. */
    private synchronized Optional<ExperimentCell> acquireCell(ClockMode mode) {
        if (unavailableModes.contains(mode)) {
            return Optional.empty();
        }
        Optional<ExperimentCell> cell = Optional.ofNullable(cells.get(mode))
                .filter(ExperimentCell::isReusable)
                .or(() -> cellFactory.apply(mode).filter(ExperimentCell::startCell));
        cell.ifPresentOrElse(readyCell -> cells.put(mode, readyCell), () -> unavailableModes.add(mode));
        return cell;
    }
}
