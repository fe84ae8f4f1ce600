package dev.effectcert.plan;

import dev.effectcert.protocol.Limits;
import dev.effectcert.protocol.config.FieldChecks;
import java.time.Duration;
import java.util.Objects;
import java.util.SortedMap;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/** Checks the ranges of a profile's settings, and that its minimums can be reached. */
final class ProfileValidator {
    static final int MAX_PAIRS_PER_FAULT = 1000;

    private static final int MAX_HOSTS = 2000;
    private static final int MAX_WORKFLOWS = 2_000_000;
    private static final int MAX_STEPS = 50_000_000;
    private static final int MAX_RACE_WIDTH = 16;
    private static final int MAX_COUNT = 1_000_000;

    private final FieldChecks checks;
    private final Profile profile;

    ProfileValidator(String source, Profile profile) {
        checks = new FieldChecks(source);
        this.profile = profile;
    }

    void validateProfile() {
        checks.requireRange("hosts", profile.hosts(), 2, MAX_HOSTS);
        checks.requireRange("workflows", profile.workflows(), 1, MAX_WORKFLOWS);
        checks.requireRange("steps", profile.steps(), profile.workflows(), MAX_STEPS);
        checks.require(!profile.guarantees().isEmpty(), "guarantees", "must not be empty");
        validateLoad(profile.load());
        validateRaces(profile.races());
        validateFaults(profile.faults());
        profile.findExperiments().ifPresent(experiments -> {
            checks.requireRange("experiments.pairsPerFault", experiments.pairsPerFault(), 0, MAX_PAIRS_PER_FAULT);
            checks.requireRange("experiments.samplePercent", experiments.samplePercent(), 1, 100);
            checks.requireRange(
                    "experiments.batchSize", experiments.resolveBatchSize(), 1, Profile.Experiments.MAX_BATCH_SIZE);
            validateFilter("experiments.filter", experiments.filter());
            validateBudget(experiments);
        });
        validateWindows(profile.windows());
        validateTimingBounds(profile.timingBounds());
    }

    private void validateLoad(Profile.Load load) {
        checks.requireRange("load.offeredRate", load.offeredRate(), 1, 10_000_000);
        checks.requireRange("load.workflowsInFlightPerHost", load.workflowsInFlightPerHost(), 1, 1000);
        checks.requireRange("load.hotKeySkew", load.hotKeySkew(), 0.0, 4.0);
        validateDistribution("load.workflowLengths", load.workflowLengths(), 1, Limits.MAX_STEPS_PER_WORKFLOW);
        validateDistribution("load.payloadBytes", load.payloadBytes(), 1, Limits.MAX_PAYLOAD_BYTES);
    }

    private void validateRaces(Profile.Races races) {
        validateDistribution("races.widths", races.widths(), 2, MAX_RACE_WIDTH);
        checks.require(
                races.widths().lastKey() <= profile.hosts(),
                "hosts",
                "is %d, but races.widths %s needs %d; raise hosts, or set narrower races.widths"
                        .formatted(
                                profile.hosts(),
                                races.widths().keySet(),
                                races.widths().lastKey()));
        checks.requireRange("races.lockstep", races.lockstep(), 1, MAX_COUNT);
        checks.requireRange("races.staggered", races.staggered(), 0, MAX_COUNT);
        checks.requireRange("races.latecomer", races.latecomer(), 0, MAX_COUNT);
        checks.requireRange("races.withinHost", races.withinHost(), 0, MAX_COUNT);
        checks.requireRange("races.underLoad", races.underLoad(), 0, MAX_COUNT);
        checks.requireRange("races.minimumProven", races.minimumProven(), 1, races.lockstep());
        long totalWeight =
                races.widths().values().stream().mapToLong(Integer::longValue).sum();
        int widestCount =
                (int) ((long) races.lockstep() * races.widths().lastEntry().getValue() / totalWeight);
        checks.requireRange("races.minimumProvenWidest", races.minimumProvenWidest(), 0, widestCount);
    }

    private void validateFaults(Profile.Faults faults) {
        checks.requireRange("faults.stagedRounds", faults.stagedRounds(), 1, 1000);
        checks.requireRange("faults.loadCrashes", faults.loadCrashes(), 0, MAX_COUNT);
        checks.requireRange("faults.loadPauses", faults.loadPauses(), 0, MAX_COUNT);
        checks.requireRange("faults.loadPartitions", faults.loadPartitions(), 0, MAX_COUNT);
        checks.requireRange("faults.minimumHits", faults.minimumHits(), 1, 2 * faults.stagedRounds());
        validateFilter("faults.scenarioFilter", faults.scenarioFilter());
    }

    private void validateBudget(Profile.Experiments experiments) {
        Duration budget = experiments.budget();
        if (budget == null) {
            checks.require(experiments.earlierFindings() == null, EarlierFindings.FIELD, "needs experiments.budget");
            return;
        }
        validateDuration("experiments.budget", budget, 1000);
        checks.require(
                experiments.filter() == null && experiments.samplePercent() == 100,
                "experiments.budget",
                "selects the experiments, so it excludes experiments.filter and a samplePercent below 100");
    }

    private void validateFilter(String field, @Nullable String filter) {
        try {
            Pattern.compile(Objects.requireNonNullElse(filter, ""));
        } catch (PatternSyntaxException e) {
            checks.require(false, field, "is not a regular expression: " + e.getDescription());
        }
    }

    private void validateWindows(Profile.Windows windows) {
        validateDuration("windows.quietFloor", windows.quietFloor(), 1000);
        validateDuration("windows.drainDeadline", windows.drainDeadline(), 1000);
        validateDuration("windows.redeliverySlack", windows.redeliverySlack(), 500);
        validateDuration("windows.barrierTimeout", windows.barrierTimeout(), 100);
        validateDuration("windows.serviceTimeout", windows.serviceTimeout(), 10);
        validateDuration("windows.canaryLapse", windows.canaryLapse(), 500);
        validateDuration("windows.progressTimeout", windows.progressTimeout(), 1000);
    }

    private void validateTimingBounds(Profile.TimingBounds bounds) {
        validateDuration("timingBounds.minimum", bounds.minimum(), 100);
        long minimumMs = bounds.minimum().toMillis();
        validateDuration("timingBounds.takeoverTimeout", bounds.takeoverTimeout(), minimumMs);
        validateDuration("timingBounds.recoveryDeadline", bounds.recoveryDeadline(), minimumMs);
        validateDuration("timingBounds.ackTimeout", bounds.ackTimeout(), minimumMs);
        validateDuration("timingBounds.redeliveryHorizon", bounds.redeliveryHorizon(), minimumMs);
    }

    private void validateDuration(String field, Duration value, long minimumMs) {
        checks.requireRange(field, value, Duration.ofMillis(minimumMs), Duration.ofDays(1));
    }

    private void validateDistribution(String field, SortedMap<Integer, Integer> weights, int minimum, int maximum) {
        checks.require(!weights.isEmpty(), field, "must map at least one value to its weight");
        weights.forEach((value, weight) -> {
            checks.requireRange(field, value, minimum, maximum);
            checks.requireRange(field + "." + value, weight, 1, MAX_COUNT);
        });
    }
}
