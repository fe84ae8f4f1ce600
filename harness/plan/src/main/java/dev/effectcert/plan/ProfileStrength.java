package dev.effectcert.plan;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Compares profiles. A larger count can dilute another, so counts are compared in proportion too. */
public final class ProfileStrength {
    private static final List<ToLongFunction<Profile>> STRONGER_WHEN_HIGHER = List.of(
            Profile::hosts,
            profile -> profile.races().lockstep(),
            profile -> profile.races().staggered(),
            profile -> profile.races().latecomer(),
            profile -> profile.races().withinHost(),
            profile -> profile.races().underLoad(),
            profile -> profile.faults().stagedRounds(),
            profile -> profile.findExperiments()
                    .map(Profile.Experiments::pairsPerFault)
                    .orElse(-1),
            // A sibling in a batch can hide a defect.
            profile -> -profile.findExperiments()
                    .map(Profile.Experiments::resolveBatchSize)
                    .orElse(1),
            profile -> profile.windows().quietFloor().toMillis(),
            profile -> profile.windows().barrierTimeout().toMillis(),
            profile -> profile.windows().progressTimeout().toMillis(),
            profile -> -profile.windows().drainDeadline().toMillis(),
            profile -> -profile.windows().redeliverySlack().toMillis(),
            // A shorter upper bound admits fewer engines, and tests those that it admits no differently.
            profile -> -profile.timingBounds().takeoverTimeout().toMillis(),
            profile -> -profile.timingBounds().recoveryDeadline().toMillis(),
            profile -> -profile.timingBounds().ackTimeout().toMillis(),
            profile -> -profile.timingBounds().redeliveryHorizon().toMillis());

    private static final List<Ratio> MINIMUM_RATIOS = List.of(
            // A workflow of one step has no dependency, and no settled step that could be replayed.
            new Ratio(Profile::steps, Profile::workflows),
            // Further hosts would be idle and free of faults.
            new Ratio(Profile::workflows, Profile::hosts),
            new Ratio(profile -> profile.load().offeredRate(), Profile::hosts),
            new Ratio(profile -> profile.faults().loadCrashes(), Profile::hosts),
            new Ratio(profile -> profile.faults().loadPauses(), Profile::hosts),
            new Ratio(profile -> profile.faults().loadPartitions(), Profile::hosts),
            // Races take their workflows from the load, and the scenarios must not outweigh it.
            new Ratio(Profile::workflows, ProfileStrength::countRaces),
            new Ratio(Profile::workflows, profile -> profile.faults().stagedRounds()),
            // Each fault can explain a repeat.
            new Ratio(Profile::steps, ProfileStrength::countLoadFaults),
            // Further attempts at the same minimum would let a larger share of them fail.
            new Ratio(
                    profile -> profile.races().minimumProven(),
                    profile -> profile.races().lockstep()),
            new Ratio(
                    profile -> profile.races().minimumProvenWidest(),
                    profile -> profile.races().lockstep()),
            new Ratio(
                    profile -> profile.faults().minimumHits(),
                    profile -> profile.faults().stagedRounds()));

    private static final List<Function<Profile, Object>> FIXED_SETTINGS = List.of(
            profile -> profile.load().workflowLengths(),
            profile -> profile.load().payloadBytes(),
            profile -> profile.races().widths(),
            profile -> profile.timingBounds().minimum(),
            profile -> profile.findExperiments().map(Profile.Experiments::samplePercent),
            profile -> profile.findExperiments().map(Profile.Experiments::filter),
            Profile::findBudget,
            profile -> Optional.ofNullable(profile.faults().scenarioFilter()),
            // More skew leaves most hosts idle.
            profile -> profile.load().hotKeySkew(),
            // An overloaded engine stalls, and a stall can explain a repeat.
            profile -> profile.load().workflowsInFlightPerHost(),
            // A racer that is held for longer than its lease may run the step again.
            profile -> profile.windows().serviceTimeout(),
            // Each lapse excuses a late resend, so a shorter one is no stricter.
            profile -> profile.windows().canaryLapse());

    private record Ratio(ToLongFunction<Profile> numerator, ToLongFunction<Profile> denominator) {
        boolean isAtLeast(Profile profile, Profile baseline) {
            return numerator.applyAsLong(profile) * denominator.applyAsLong(baseline)
                    >= numerator.applyAsLong(baseline) * denominator.applyAsLong(profile);
        }
    }

    private ProfileStrength() {}

    public static boolean isCertifying(Profile profile) {
        return isAtLeast(profile, Profiles.load(Profiles.CERTIFICATION));
    }

    static boolean isAtLeast(Profile profile, Profile baseline) {
        return STRONGER_WHEN_HIGHER.stream()
                        .allMatch(setting -> setting.applyAsLong(profile) >= setting.applyAsLong(baseline))
                && MINIMUM_RATIOS.stream().allMatch(ratio -> ratio.isAtLeast(profile, baseline))
                && FIXED_SETTINGS.stream()
                        .allMatch(setting -> setting.apply(profile).equals(setting.apply(baseline)));
    }

    private static long countRaces(Profile profile) {
        Profile.Races races = profile.races();
        return (long) races.lockstep() + races.staggered() + races.latecomer() + races.withinHost() + races.underLoad();
    }

    private static long countLoadFaults(Profile profile) {
        Profile.Faults faults = profile.faults();
        return (long) faults.loadCrashes() + faults.loadPauses() + faults.loadPartitions();
    }
}
