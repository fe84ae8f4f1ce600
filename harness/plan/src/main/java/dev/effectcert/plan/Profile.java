package dev.effectcert.plan;

import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.manifest.Guarantee;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The size and the thresholds of a run.
 *
 * @param steps the exact number of steps, and so of effects, over all {@code workflows}
 * @param guarantees the guarantees that a manifest may declare
 * @param experiments null in the profile of a run from before version 0.3.0
 */
public record Profile(
        String name,
        int hosts,
        int workflows,
        int steps,
        List<Guarantee> guarantees,
        Load load,
        Races races,
        Faults faults,
        @Nullable Experiments experiments,
        Windows windows,
        TimingBounds timingBounds) {

    /** Creates a profile without experiments. */
    public Profile(
            String name,
            int hosts,
            int workflows,
            int steps,
            List<Guarantee> guarantees,
            Load load,
            Races races,
            Faults faults,
            Windows windows,
            TimingBounds timingBounds) {
        this(name, hosts, workflows, steps, guarantees, load, races, faults, null, windows, timingBounds);
    }

    /** Returns the settings of the experiments, if the profile runs any. */
    public Optional<Experiments> findExperiments() {
        return Optional.ofNullable(experiments).filter(Experiments::enabled);
    }

    /** Returns the budget of the experiments, if the profile runs any and has one. */
    public Optional<Duration> findBudget() {
        return findExperiments().map(Experiments::budget);
    }

    public Profile withQuietFloor(Duration quietFloor) {
        Windows otherWindows = new Windows(
                quietFloor,
                windows.drainDeadline(),
                windows.redeliverySlack(),
                windows.barrierTimeout(),
                windows.serviceTimeout(),
                windows.canaryLapse(),
                windows.progressTimeout());
        return new Profile(
                name,
                hosts,
                workflows,
                steps,
                guarantees,
                load,
                races,
                faults,
                experiments,
                otherWindows,
                timingBounds);
    }

    /**
     * Each distribution maps a value to its weight.
     *
     * @param offeredRate effects per second at which workflows are started, over all hosts
     * @param workflowsInFlightPerHost no workflow starts while an agent has this many unfinished for each of its hosts
     * @param workflowLengths relative lengths, which are scaled to give exactly {@code steps}
     * @param hotKeySkew the Zipf exponent of start hosts and of payload keys
     */
    public record Load(
            int offeredRate,
            int workflowsInFlightPerHost,
            SortedMap<Integer, Integer> workflowLengths,
            SortedMap<Integer, Integer> payloadBytes,
            double hotKeySkew) {}

    /**
     * Race counts include spares, and every planned race is run.
     *
     * @param widths maps a race width to its weight
     * @param minimumProvenWidest the minimum of proven races at the largest of {@code widths}
     */
    public record Races(
            SortedMap<Integer, Integer> widths,
            int lockstep,
            int staggered,
            int latecomer,
            int withinHost,
            int underLoad,
            int minimumProven,
            int minimumProvenWidest) {}

    /**
     * The fault mix.
     *
     * @param stagedRounds how many times each scenario runs
     * @param minimumHits the minimum each of crashes, pauses and partitions that hit a step in flight
     * @param scenarioFilter if present, only the scenarios whose name contains a match of this regular expression run
     */
    public record Faults(
            int stagedRounds,
            int loadCrashes,
            int loadPauses,
            int loadPartitions,
            int minimumHits,
            @Nullable String scenarioFilter) {
        /** Creates a mix with every scenario. */
        public Faults(int stagedRounds, int loadCrashes, int loadPauses, int loadPartitions, int minimumHits) {
            this(stagedRounds, loadCrashes, loadPauses, loadPartitions, minimumHits, null);
        }
    }

    /**
     * The experiments on cells.
     *
     * @param enabled whether any run
     * @param pairsPerFault with how many second faults each single fault is paired
     * @param samplePercent the seeded share of the enumerated experiments that runs
     * @param filter if present, only the experiments whose description contains a match of this regular expression run
     * @param batchSize the most experiments that share their faults; null in the profile of a run from before version 0.5.0
     * @param budget if present, only the experiments that fit a run of this duration on 4 cores are selected; see {@link BudgetedSelection}
     * @param earlierFindings the experiments that the budget buys first, each as JSON; see {@link EarlierFindings}
     */
    public record Experiments(
            boolean enabled,
            int pairsPerFault,
            int samplePercent,
            @Nullable String filter,
            @Nullable Integer batchSize,
            @Nullable Duration budget,
            @Nullable List<String> earlierFindings) {
        public static final int MAX_BATCH_SIZE = 64;

        /** Creates settings under which every experiment runs alone. */
        public Experiments(boolean enabled, int pairsPerFault, int samplePercent, @Nullable String filter) {
            this(enabled, pairsPerFault, samplePercent, filter, null, null, null);
        }

        /** Returns whether every enumerated experiment runs. */
        public boolean selectsAll() {
            return samplePercent == 100 && filter == null && budget == null;
        }

        public int resolveBatchSize() {
            return Objects.requireNonNullElse(batchSize, 1);
        }

        public Predicate<Experiment> compileFilter() {
            Predicate<String> matcher =
                    Pattern.compile(Objects.requireNonNullElse(filter, "")).asPredicate();
            return experiment -> matcher.test(experiment.describeExperiment());
        }
    }

    /**
     * The windows and timeouts of the harness.
     *
     * @param drainDeadline the floor of {@link Plan#getDrainDeadline}
     * @param redeliverySlack added to the declared horizon before a resend contradicts the manifest
     * @param barrierTimeout how long a barrier waits to fill, and a lockstep round waits for a racer
     * @param serviceTimeout how long a lockstep round waits for a service's reply
     * @param canaryLapse a longer gap between acknowledged canaries does not count toward the quiet window
     * @param progressTimeout the floor of {@link Plan#getProgressTimeout}
     */
    public record Windows(
            Duration quietFloor,
            Duration drainDeadline,
            Duration redeliverySlack,
            Duration barrierTimeout,
            Duration serviceTimeout,
            Duration canaryLapse,
            Duration progressTimeout) {
        /** A longer stall does not count toward the quiet window. The margin covers the time between the last check and the seal's record. */
        public static Duration computeRestartThreshold(Duration canaryLapse) {
            return canaryLapse.multipliedBy(9).dividedBy(10);
        }
    }

    /** Every declared timing is at least {@code minimum} and at most the bound of its own name. */
    public record TimingBounds(
            Duration minimum,
            Duration takeoverTimeout,
            Duration recoveryDeadline,
            Duration ackTimeout,
            Duration redeliveryHorizon) {}
}
