package dev.effectcert.verdict;

import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.experiment.ActionKind;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a run exercised.
 *
 * @param provenRacesByWidth maps a number of hosts that were proven to overlap to the number of such races
 * @param scenarios one row for each name, in the order of the plan
 * @param faults one row for each kind of fault
 * @param retriesAbsorbed engine attempts that repeated an earlier attempt's delivery id and execution id
 * @param explainedRepeatCount the number of steps whose repeats were all explained
 * @param avoidableRepeatCount how many of those steps ran again although their executor had kept its lease
 * @param explainedRepeats the first 100 explained steps; a {@link FindingListener} receives them all
 * @param loadEffectsPerSecond the load's delivered steps, divided by the time from its start to its last completion
 * @param abandonedStepCount the steps without an effect that the engine reported as abandoned
 * @param quietWindowObserved whether the run ended with a full quiet window
 * @param experiments null if the run had no cells
 * @param tasks null before rules version 5, and if the evidence was not judged
 */
public record Coverage(
        SortedMap<Integer, Integer> provenRacesByWidth,
        List<ScenarioCounts> scenarios,
        List<FaultCounts> faults,
        Controls controls,
        long retriesAbsorbed,
        long explainedRepeatCount,
        long avoidableRepeatCount,
        List<Finding> explainedRepeats,
        long loadEffectsPerSecond,
        long abandonedStepCount,
        boolean quietWindowObserved,
        @Nullable Experiments experiments,
        @Nullable Tasks tasks) {

    /**
     * The tasks of a run.
     *
     * @param discarded those that give no coverage, because they were lost or disturbed, or a process of the engine failed
     * @param undecidedFindings the first 100 that a missing record could refute. From rules version 6 on, they deny a pass
     * @param processFailures the first 100 failures of an engine's process that did not recur in the same experiment
     * @param firstLossCause null unless an agent recorded why it lost a task, which one that is killed cannot do
     * @param discardedTasks the first {@link #MAX_LISTED_COUNT} of the {@code discarded}; null if there is none, or before rules version 6
     */
    public record Tasks(
            int total,
            int discarded,
            List<Finding> undecidedFindings,
            List<Finding> processFailures,
            @Nullable String firstLossCause,
            @Nullable List<DiscardedTask> discardedTasks) {
        public static final int MAX_LISTED_COUNT = 100;

        public Tasks(
                int total,
                int discarded,
                List<Finding> undecidedFindings,
                List<Finding> processFailures,
                @Nullable String firstLossCause) {
            this(total, discarded, undecidedFindings, processFailures, firstLossCause, null);
        }

        public Stream<Finding> streamFindings() {
            return Stream.concat(undecidedFindings.stream(), processFailures.stream());
        }
    }

    /** A task whose work had to run again, and why. */
    public record DiscardedTask(int number, boolean hasMainDeployment, String cause) {
        public String formatDescription() {
            return "Task %s (%s): %s".formatted(number, hasMainDeployment ? "the main deployment" : "a cell", cause);
        }
    }

    /**
     * The experiments on cells.
     *
     * @param required those that a pass needs to land or to be inapplicable: the single faults
     * @param optionalLanded the others that landed, such as sampled pairs of faults
     * @param failedTraces the workflows and faults that could not be traced, and so gave no experiments
     * @param droppedAgents only before rules version 5: the lost agents whose experiments the others ran again
     * @param discardedAttempts the attempts that did not land, whether or not a later one did
     * @param workflowHidden whether no message of a traced workflow contained its id
     * @param dispatchDiffers whether a dispatched claim sent a request that no traced claim did
     * @param drainUntested true if each host that was stopped gracefully at a gate exited before the gate opened, or else null
     * @param possibleFailovers the cells in which a further member served after a fault, or a link between members stayed closed; null if there is none
     * @param powerLoss null if the run planned none
     * @param landedInBatches the experiments that landed in a batch and never alone; null if there is none
     * @param budget null if the profile has none
     * @param failures null if there is none, and before rules version 6
     */
    public record Experiments(
            int cells,
            int required,
            int requiredLanded,
            int requiredInapplicable,
            int optionalLanded,
            int optionalNotLanded,
            int failedTraces,
            @Nullable Integer droppedAgents,
            int discardedAttempts,
            boolean workflowHidden,
            boolean dispatchDiffers,
            @Nullable Boolean drainUntested,
            List<ClockFault> clockFaults,
            @Nullable Integer possibleFailovers,
            @Nullable PowerLoss powerLoss,
            @Nullable Integer landedInBatches,
            @Nullable Budget budget,
            @Nullable Failures failures) {}

    /**
     * The experiments with a finding against the engine, of which the requirements list only a few.
     *
     * @param sample the first 100 in the order of {@link ExperimentFailure#sortByNovelty}
     */
    public record Failures(int count, List<ExperimentFailure> sample) {}

    /**
     * What the profile's {@code experiments.budget} selected and left out. The scenarios always run, and are not counted.
     *
     * @param omitted the experiments that follow from the run's traces, and were not selected
     * @param omittedTraces the workflows that were not traced, so that their experiments are not among {@code omitted}
     * @param omittedActions the actions of {@code omitted} that no selected experiment and no scenario has
     * @param earlierFindings the selected experiments that are those of an earlier run's findings
     * @param earlierFindingsNotLanded the ids of those among them that did not land
     */
    public record Budget(
            long seconds,
            int selected,
            int omitted,
            int omittedTraces,
            List<ActionKind> omittedActions,
            int earlierFindings,
            List<String> earlierFindingsNotLanded) {}

    /**
     * The experiments in which each crash was a loss of power.
     *
     * @param unavailableCause why an agent could not stage one of them; null if each could
     */
    public record PowerLoss(
            int planned, int landed, @Nullable String unavailableCause) {}

    /**
     * The experiments with one kind of clock fault.
     *
     * @param landed those in which every process concerned provably read the shifted clock
     * @param cause why none landed; null if one did
     */
    public record ClockFault(
            ActionKind action, int landed, @Nullable String cause) {}

    /**
     * The scenarios of one name.
     *
     * @param attempted their attempts, retries included
     * @param staged those that forced their interleaving
     * @param inapplicable those whose fault had nothing to act on
     */
    public record ScenarioCounts(String name, int attempted, int staged, int inapplicable) {

        /** Returns whether the scenario was never staged, and a pass does not need it to be. */
        public boolean isWaived() {
            return staged == 0 && inapplicable >= ExperimentAttempt.MIN_INAPPLICABLE_COUNT;
        }
    }

    /**
     * The faults of one kind, in the scenarios and the load.
     *
     * @param hits those that provably hit a step in flight, whose workflow then completed
     */
    public record FaultCounts(Fault.Kind kind, int planned, int landed, int hits) {}

    /** The duplicates and retries that the harness planted, and how many of them the judge found. */
    public record Controls(int racesPlanned, int racesCaught, int canariesPlanted, int canariesFound) {}
}
