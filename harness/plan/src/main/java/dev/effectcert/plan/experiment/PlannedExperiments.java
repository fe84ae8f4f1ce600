package dev.effectcert.plan.experiment;

import dev.effectcert.protocol.manifest.Manifest;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Distinct experiments, by whether a pass needs them to land. One that is given in both lists is required. */
public record PlannedExperiments(List<Experiment> required, List<Experiment> optional) {
    public PlannedExperiments {
        Set<Experiment> requiredSet = Set.copyOf(required);
        required = required.stream().distinct().toList();
        optional = optional.stream()
                .distinct()
                .filter(experiment -> !requiredSet.contains(experiment))
                .toList();
    }

    /** Returns all experiments that follow from {@code traces}. */
    public static PlannedExperiments enumerateTraces(
            Manifest manifest, Collection<Trace> traces, long seed, int pairsPerFault) {
        return new PlannedExperiments(
                traces.stream()
                        .flatMap(trace -> Enumerator.listRequired(manifest, trace).stream())
                        .toList(),
                traces.stream()
                        .flatMap(trace -> Enumerator.listOptional(manifest, trace, seed, pairsPerFault).stream())
                        .toList());
    }

    public List<Experiment> listAll() {
        return Stream.concat(required.stream(), optional.stream()).toList();
    }

    public PlannedExperiments filterExperiments(Predicate<Experiment> condition) {
        return new PlannedExperiments(
                required.stream().filter(condition).toList(),
                optional.stream().filter(condition).toList());
    }
}
