package dev.effectcert.plan;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.plan.experiment.Enumerator;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.PlannedExperiments;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.ScenarioCatalog;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.plan.experiment.TypicalTraces;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.config.YamlFiles;
import dev.effectcert.protocol.manifest.Manifest;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/** The experiments of an earlier run's findings. They are part of the profile, so a lab, a resumed run and the judge all have them. */
public final class EarlierFindings {
    public static final int MAX_COUNT = 20;

    static final String FIELD = "experiments.earlierFindings";

    private static final int MAX_INJECTION_COUNT = 8;

    private EarlierFindings() {}

    /** Returns {@code profile}, which must have a budget, with {@code experiments} as its earlier findings. */
    public static Profile replaceExperiments(Profile profile, List<Experiment> experiments) {
        ObjectNode tree = Json.MAPPER.valueToTree(profile);
        ObjectNode settings = tree.withObjectProperty("experiments");
        settings.remove("earlierFindings");
        experiments.forEach(experiment -> settings.withArrayProperty("earlierFindings")
                .add(new String(Json.encode(experiment), StandardCharsets.UTF_8)));
        return Json.MAPPER.convertValue(tree, Profile.class);
    }

    /** Returns whether some run of {@code manifest} without an upgrade could plan {@code experiment}, given a trace with its messages. */
    public static boolean isApplicable(Experiment experiment, Manifest manifest) {
        if (experiment.injections().size() > MAX_INJECTION_COUNT) {
            return false;
        }
        Experiment firstRound = new Experiment(
                experiment.workflow(),
                experiment.precondition(),
                experiment.injections(),
                null,
                experiment.losesPower());
        if (ScenarioCatalog.listScenarios(manifest, 1).stream()
                .anyMatch(scenario -> scenario.experiment().equals(firstRound))) {
            return experiment.repetition() == null || experiment.repetition() > 0;
        }
        return Enumerator.listBases(manifest, 1).stream()
                .anyMatch(base ->
                        experiment.equals(base) ? !base.injections().isEmpty() : canFollow(experiment, base, manifest));
    }

    private static boolean canFollow(Experiment experiment, Experiment base, Manifest manifest) {
        List<Point> points = Stream.concat(
                        TypicalTraces.createTrace(base).points().stream()
                                .filter(point -> !point.kind().isMessage()),
                        experiment.injections().stream()
                                .map(Injection::point)
                                .filter(point -> point.kind().isMessage()))
                .distinct()
                .toList();
        List<String> shapes = points.stream().map(Point::shape).toList();
        Trace trace = new Trace(
                base,
                points,
                List.of(),
                /* workflowVisible= */ true,
                /* dispatchDiffers= */ false,
                shapes,
                experiment.injections().stream()
                        .flatMap(injection -> Stream.ofNullable(injection.backend()))
                        .distinct()
                        .toList());
        // With that many pairs for each fault, every seed draws all of them.
        return PlannedExperiments.enumerateTraces(manifest, List.of(trace), 0, ProfileValidator.MAX_PAIRS_PER_FAULT)
                .listAll()
                .contains(experiment);
    }

    static List<Experiment> decodeExperiments(Profile profile) {
        String source = "profile %s: %s".formatted(profile.name(), FIELD);
        return listEntries(profile).stream()
                .map(json -> YamlFiles.readTree(
                        source, () -> new ByteArrayInputStream(json.getBytes(StandardCharsets.UTF_8))))
                .map(tree -> YamlFiles.bindTree(source, tree, Experiment.class))
                .distinct()
                .toList();
    }

    /** The judge's rules hold only for the experiments that the harness plans, so a profile cannot bring others. */
    static void checkProfile(Profile profile, Manifest manifest) {
        FieldChecks checks = new FieldChecks("engine %s under profile %s".formatted(manifest.name(), profile.name()));
        int entryCount = listEntries(profile).size();
        checks.require(
                entryCount <= MAX_COUNT,
                FIELD,
                "must have at most %s entries, but has %s".formatted(MAX_COUNT, entryCount));
        for (Experiment experiment : decodeExperiments(profile)) {
            checks.require(
                    isApplicable(experiment, manifest),
                    FIELD,
                    "no run of this manifest has the experiment " + experiment.computeId());
        }
    }

    private static List<String> listEntries(Profile profile) {
        return profile.findExperiments()
                .map(Profile.Experiments::earlierFindings)
                .orElse(List.of());
    }
}
