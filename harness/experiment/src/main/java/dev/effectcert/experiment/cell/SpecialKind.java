package dev.effectcert.experiment.cell;

import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.plan.experiment.ClockMode;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.supervisor.clock.Libfaketime;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The special kind of one cell: upgrades, loss of power or shifted clocks. It is set before the cell starts. Not thread-safe. */
final class SpecialKind {
    private final ProcessCell cell;
    private boolean canShiftClocks;

    /** Null if each crash is a loss of power. A cell is denied its kind once another of that kind has failed to start. */
    private @Nullable String powerLossFailure = "the engine did not start with its data directories on FUSE";

    SpecialKind(ProcessCell cell) {
        this.cell = cell;
    }

    /** See {@link SupervisedCell#enableKindOf}. */
    boolean enableKindOf(Job job, Supplier<Optional<String>> powerLossProbe) {
        if (job.experiment().hasUpgrade()) {
            cell.enableUpgrades();
            return true;
        }
        if (job.experiment().hasPowerLoss()) {
            powerLossFailure = powerLossProbe.get().orElse(null);
            if (powerLossFailure == null) {
                cell.enablePowerLoss();
            }
            return powerLossFailure == null;
        }
        Optional<Path> library = job.getClockMode() == ClockMode.REAL ? Optional.empty() : Libfaketime.findLibrary();
        library.ifPresent(path -> cell.enableClockShifts(path, job.getClockMode()));
        canShiftClocks = library.isPresent();
        return canShiftClocks;
    }

    /** Returns why {@code experiment} cannot run, if it needs a loss of power that this cell cannot stage. */
    Optional<String> findPowerLossFailure(Experiment experiment) {
        return experiment.hasPowerLoss() ? Optional.ofNullable(powerLossFailure) : Optional.empty();
    }

    boolean canShiftClocks() {
        return canShiftClocks;
    }
}
