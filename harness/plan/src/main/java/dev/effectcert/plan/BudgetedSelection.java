package dev.effectcert.plan;

import dev.effectcert.plan.experiment.BatchKey;
import dev.effectcert.plan.experiment.Enumerator;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.ExperimentRanking;
import dev.effectcert.plan.experiment.PlannedExperiments;
import dev.effectcert.plan.experiment.PredictedTraces;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.ScenarioCatalog;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.plan.experiment.TypicalTraces;
import dev.effectcert.protocol.config.Durations;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.manifest.Manifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The experiments that fit a profile's {@code experiments.budget}: a pure function of the seed, the profile, the manifest and the traces.
 * Costs are in the seconds of the {@link CostModel}, and no clock is read.
 *
 * <p>Traces end in any order, on different cells. So the budget is first spent on {@link TypicalTraces}, by value for cost. That selects
 * the experiments that need no trace, and gives each trace a share, which its real experiments then use in the same order.
 */
public final class BudgetedSelection {
    private static final ExperimentRanking RANKING = ExperimentRanking.loadBuiltIn();

    private final long seed;
    private final Profile profile;
    private final Manifest manifest;
    private final Profile.Experiments settings;
    private final Duration budget;
    private final CostModel costs;
    private final List<Experiment> allBases;
    private final List<Experiment> earlierFindings;
    /** The experiments that no trace needs to select: the predicted ones, the scenarios and the earlier findings. */
    private final Set<Experiment> untracedExperiments;

    private final double minimumCost;
    private final PlannedExperiments initialExperiments;
    private final Map<Experiment, Double> sharesByBase = new HashMap<>();

    /** {@code base} is that of the trace that gives {@code experiment}, or null if it needs none. */
    private record Candidate(
            Experiment experiment, @Nullable Experiment base, double valuePerSecond) {}

    /** Only experiments of one trace share a batch. */
    private record Batch(@Nullable Experiment base, BatchKey key) {}

    private record SelectedCandidate(Candidate candidate, double cost) {}

    private BudgetedSelection(
            long seed, Profile profile, Manifest manifest, Collection<Scenario> scenarios, Duration budget) {
        this.seed = seed;
        this.profile = profile;
        this.manifest = manifest;
        this.budget = budget;
        settings = profile.findExperiments().orElseThrow();
        costs = new CostModel(profile, manifest);
        allBases = Enumerator.listBases(manifest, settings.pairsPerFault());
        earlierFindings = EarlierFindings.decodeExperiments(profile);
        // The first trace also tells whether messages name their workflow, which the certificate states.
        sharesByBase.put(allBases.getFirst(), 0.0);

        Set<Experiment> scenarioSet =
                scenarios.stream().map(Scenario::experiment).collect(Collectors.toSet());
        Set<Experiment> mandatory = new HashSet<>(scenarioSet);
        mandatory.addAll(earlierFindings);
        // A sum of whole milliseconds does not depend on the order of the set.
        minimumCost = costs.computeFixedCost()
                + costs.computeTraceCost(allBases.getFirst())
                + mandatory.stream()
                                .mapToLong(experiment ->
                                        Math.round(1000 * costs.computeCost(experiment, /* hasSibling= */ false)))
                                .sum()
                        / 1000.0;
        PlannedExperiments predicted = PlannedExperiments.enumerateTraces(
                manifest, PredictedTraces.listTraces(manifest), seed, /* pairsPerFault= */ 0);
        untracedExperiments = new HashSet<>(mandatory);
        untracedExperiments.addAll(predicted.listAll());

        PlannedExperiments selected = predicted.filterExperiments(
                divideBudget(predicted.filterExperiments(experiment -> !mandatory.contains(experiment)))::contains);
        // A fix can remove the message at which an earlier finding's fault was applied, so only a predicted one is
        // required.
        PlannedExperiments earlier = new PlannedExperiments(
                        earlierFindings.stream()
                                .filter(predicted.required()::contains)
                                .toList(),
                        earlierFindings)
                .filterExperiments(experiment -> !scenarioSet.contains(experiment));
        initialExperiments = new PlannedExperiments(
                Stream.concat(earlier.required().stream(), selected.required().stream())
                        .toList(),
                Stream.concat(earlier.optional().stream(), selected.optional().stream())
                        .toList());
    }

    /** Returns empty if {@code profile} has no budget. The {@code scenarios} run in any case. */
    public static Optional<BudgetedSelection> create(
            long seed, Profile profile, Manifest manifest, Collection<Scenario> scenarios) {
        return profile.findBudget().map(budget -> new BudgetedSelection(seed, profile, manifest, scenarios, budget));
    }

    /** Returns false if {@code profile} has a budget that is too small for {@code manifest} with all its scenarios. */
    public static boolean fitsBudget(Profile profile, Manifest manifest) {
        return create(
                        0,
                        profile,
                        manifest,
                        ScenarioCatalog.listScenarios(manifest, profile.faults().stagedRounds()))
                .map(selection -> selection.computeAvailableSeconds() >= 0)
                .orElse(true);
    }

    /** Refuses a budget that does not pay for what every run does. */
    void checkBudget() {
        new FieldChecks("engine %s under profile %s".formatted(manifest.name(), profile.name()))
                .require(
                        computeAvailableSeconds() >= 0,
                        "experiments.budget",
                        ("is %s, but with this manifest's timings the load, the scenarios%s and the quiet window alone take %s."
                                        + " Raise it in a profile file that extends %s, or shorten the engine's timings")
                                .formatted(
                                        Durations.format(budget),
                                        earlierFindings.isEmpty() ? "" : ", the earlier findings",
                                        Durations.format(Duration.ofSeconds((long) Math.ceil(minimumCost))),
                                        Profiles.PULL_REQUEST));
    }

    public Duration getBudget() {
        return budget;
    }

    public List<Experiment> getEarlierFindings() {
        return earlierFindings;
    }

    /** Lists the experiments to trace. */
    public List<Experiment> listBases() {
        return allBases.stream().filter(sharesByBase::containsKey).toList();
    }

    public int countOmittedBases() {
        return allBases.size() - sharesByBase.size();
    }

    /** Returns the selected experiments that wait for no trace, without the scenarios. */
    public PlannedExperiments getInitialExperiments() {
        return initialExperiments;
    }

    public PlannedExperiments selectFollowUps(Trace trace) {
        PlannedExperiments followUps = enumerateFollowUps(trace);
        Set<Experiment> selected =
                spendSeconds(rankExperiments(followUps, trace.base()), sharesByBase.getOrDefault(trace.base(), 0.0))
                        .stream()
                        .map(entry -> entry.candidate().experiment())
                        .collect(Collectors.toSet());
        return followUps.filterExperiments(selected::contains);
    }

    /** Returns the scenarios, the earlier findings, and every experiment that a run without a budget would derive from {@code traces}. */
    public Set<Experiment> collectCandidates(Collection<Trace> traces) {
        Set<Experiment> candidates = new HashSet<>(untracedExperiments);
        traces.forEach(trace -> candidates.addAll(enumerateFollowUps(trace).listAll()));
        return candidates;
    }

    /** Fills {@code sharesByBase}, and returns the selected ones of {@code predicted}. */
    private Set<Experiment> divideBudget(PlannedExperiments predicted) {
        List<Candidate> candidates = new ArrayList<>(rankExperiments(predicted, null));
        for (Experiment base : allBases) {
            candidates.addAll(rankExperiments(enumerateFollowUps(TypicalTraces.createTrace(base)), base));
        }
        Set<Experiment> selected = new HashSet<>();
        for (SelectedCandidate entry : spendSeconds(candidates, computeAvailableSeconds())) {
            Experiment base = entry.candidate().base();
            if (base == null) {
                selected.add(entry.candidate().experiment());
            } else {
                sharesByBase.merge(base, entry.cost(), Double::sum);
            }
        }
        return selected;
    }

    /** Takes {@code candidates} by value for cost, until the next one does not fit {@code availableSeconds}. */
    private List<SelectedCandidate> spendSeconds(List<Candidate> candidates, double availableSeconds) {
        List<SelectedCandidate> selection = new ArrayList<>();
        Set<Batch> batches = new HashSet<>();
        Set<Experiment> tracedBases = new HashSet<>(sharesByBase.keySet());
        double spentSeconds = 0;
        for (Candidate candidate : candidates.stream()
                .sorted(Comparator.comparingDouble(Candidate::valuePerSecond).reversed())
                .toList()) {
            Experiment base = candidate.base();
            boolean hasSibling = findBatchKey(candidate.experiment())
                    .filter(key -> !batches.add(new Batch(base, key)))
                    .isPresent();
            double cost = costs.computeCost(candidate.experiment(), hasSibling);
            spentSeconds += cost + (base != null && tracedBases.add(base) ? costs.computeTraceCost(base) : 0);
            if (spentSeconds > availableSeconds) {
                break;
            }
            selection.add(new SelectedCandidate(candidate, cost));
        }
        return selection;
    }

    /** Leaves out an experiment that would prolong the run by itself, even on the first cell. */
    private List<Candidate> rankExperiments(PlannedExperiments experiments, @Nullable Experiment base) {
        double maxDuration = (CostModel.toSeconds(budget) - costs.computeFixedCost()) / 2;
        List<Candidate> candidates = new ArrayList<>();
        RANKING.computeValues(experiments.listAll(), seed).forEach((experiment, value) -> {
            if (costs.computeDuration(experiment) <= maxDuration) {
                double cost =
                        costs.computeCost(experiment, findBatchKey(experiment).isPresent());
                candidates.add(new Candidate(experiment, base, value / cost));
            }
        });
        return candidates;
    }

    private PlannedExperiments enumerateFollowUps(Trace trace) {
        return PlannedExperiments.enumerateTraces(manifest, List.of(trace), seed, settings.pairsPerFault())
                .filterExperiments(experiment -> !untracedExperiments.contains(experiment));
    }

    private Optional<BatchKey> findBatchKey(Experiment experiment) {
        return BatchKey.findKey(experiment).filter(_ -> settings.resolveBatchSize() > 1);
    }

    private double computeAvailableSeconds() {
        return CostModel.toSeconds(budget) - minimumCost;
    }
}
