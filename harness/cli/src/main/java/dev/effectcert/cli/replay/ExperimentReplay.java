package dev.effectcert.cli.replay;

import dev.effectcert.cli.common.EngineLocator;
import dev.effectcert.cli.common.PlanOptions;
import dev.effectcert.cli.local.LabSize;
import dev.effectcert.cli.local.LocalRun;
import dev.effectcert.coordinator.RunIds;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.report.SigningKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs single experiments, each on one cell.
 *
 * @param engine a value of {@code --engine}
 * @param upgradeFrom a value of {@code --upgrade-from}, which an upgrade experiment needs
 */
public record ExperimentReplay(String engine, @Nullable String upgradeFrom, Profile profile, long seed) {
    public static final LabSize LAB_SIZE = new LabSize(1, 1, 1, true);

    /** The replayed experiment, in the output directory, in the form that {@code selftest} reads. */
    private static final String EXPERIMENT_FILE = "experiment.json";

    /** Runs {@code experiment} on a lab of its own: in {@code batch}, which contains it, or else alone. */
    public RunResult runExperiment(Experiment experiment, @Nullable List<Experiment> batch, Path outputDirectory)
            throws IOException, InterruptedException {
        return createRun(experiment, batch, outputDirectory).executeRun(SigningKey.generate(), _ -> {});
    }

    public LocalRun createRun(Experiment experiment, Path outputDirectory) throws IOException {
        return createRun(experiment, null, outputDirectory);
    }

    public LocalRun createRun(Experiment experiment, @Nullable List<Experiment> batch, Path outputDirectory)
            throws IOException {
        Plan plan =
                Plan.createForReplay(seed, profile, Manifests.load(EngineLocator.locateManifest(engine)), experiment);
        new FieldChecks("experiment " + experiment.computeId())
                .require(upgradeFrom != null || !experiment.hasUpgrade(), "upgradeFrom", "is required for an upgrade");
        PlanOptions options = PlanOptions.of(engine, profile.name(), seed);
        options.setUpgradeFrom(upgradeFrom);
        LocalRun run = new LocalRun(RunIds.generateId(), options, plan, LAB_SIZE, outputDirectory, experiment, batch);
        Files.writeString(
                outputDirectory.resolve(EXPERIMENT_FILE),
                Json.MAPPER.valueToTree(experiment).toPrettyString() + "\n");
        return run;
    }
}
