package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.ExperimentEvent.BatchStarted;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.ExperimentEvent.TraceFailed;
import dev.effectcert.evidence.event.ExperimentEvent.WorkflowTraced;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.interpreter.state.MessageHolds;
import dev.effectcert.experiment.trace.Backends;
import dev.effectcert.experiment.trace.IdleTraffic;
import dev.effectcert.experiment.trace.Observation;
import dev.effectcert.experiment.trace.PointExtractor;
import dev.effectcert.experiment.trace.TracedRuns;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.experiment.BatchKey;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import dev.effectcert.supervisor.task.Waits;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Traces workflows and runs experiments on one cell, in real time. Its methods block, and are called one at a time. */
public final class CellExplorer {

    private static final Experiment CLEAN_CHECK =
            new Experiment(new WorkflowShape(1, false, 0, 0, 0), Precondition.NONE, List.of());

    private final Cell cell;
    private final Supplier<List<EvidenceRecord>> cellRecords;
    private final HoldTimes times;
    private final IdleTraffic idleTraffic = new IdleTraffic();
    private final IdleTraffic sharedIdleTraffic;
    private final ResubmissionQueue resubmissions = new ResubmissionQueue();
    private final RoundPlanner rounds;
    private boolean needsIdleBaseline;
    private boolean needsClaimSearch;

    /** Must be called before the processes of {@code cell} start, since their start-up is part of the idle traffic. */
    public CellExplorer(
            Cell cell, Plan plan, Supplier<List<EvidenceRecord>> cellRecords, SharedObservations observations) {
        sharedIdleTraffic = observations.getIdleTraffic();
        this.cell = cell;
        this.cellRecords = cellRecords;
        times = new HoldTimes(plan);
        rounds = new RoundPlanner(cell, times, idleTraffic, cellRecords, observations);
        needsIdleBaseline = !plan.hasOnlyScenarios();
        // A request that wins a dispatch says nothing about the host that a server then selects.
        needsClaimSearch = !plan.getManifest().hasServerAssignment();
        observeMessages(idleTraffic::addStartupMessage);
    }

    /** Returns whether the cell must stay without workflows, until its first job has observed the idle traffic. */
    public boolean needsIdleBaseline() {
        return needsIdleBaseline;
    }

    /** Runs {@code base} several times, and records its trace, or else why there is none. */
    public Optional<Trace> traceExperiment(Experiment base) {
        TracedRuns runs = new TracedRuns();
        while (runs.needsRun()) {
            long startNs = cell.getRecorder().getTimeNs();
            Interpreter interpreter = interpretExperiment(base, /* isTraced= */ true);
            runs.addRun(
                    interpreter.listObservations(),
                    interpreter.hasSucceeded(),
                    ExperimentAttempt.findNoise(cellRecords.get(), cell.getStallThreshold(), startNs));
        }
        if (!runs.isComplete()) {
            // Without this record, the judge takes a missing trace for an omission of the lab.
            runs.findFailure().ifPresent(cause -> cell.getRecorder().recordEvent(new TraceFailed(base, cause)));
            return Optional.empty();
        }
        List<Observation> dispatchedRun = base.equals(Trace.DISPATCHED_WORKFLOW.withInjections(List.of()))
                ? interpretExperiment(Trace.DISPATCHED_WORKFLOW, /* isTraced= */ true)
                        .listObservations()
                : List.of();
        Trace trace = new PointExtractor(idleTraffic)
                .extractTrace(base, runs.listRuns(), dispatchedRun)
                .withBackends(Backends.listBackends(cell.getManifest(), cellRecords.get()));
        cell.getRecorder().recordEvent(new WorkflowTraced(trace));
        return Optional.of(trace);
    }

    /** Returns with every action healed. Whether {@code experiment} landed is derived from the cell's records. */
    public void runExperiment(Experiment experiment) {
        var _ = interpretExperiment(experiment, /* isTraced= */ false);
    }

    /** Divides {@code experiments}, which have one {@link BatchKey}, into rounds. May leave fault-free workflows unfinished. */
    public RoundQueue planRounds(List<Experiment> experiments) {
        ensureIdleBaseline(experiments.getFirst(), /* isTraced= */ false);
        return rounds.planRounds(experiments);
    }

    /** Is to a round from {@link #planRounds} what {@link #runExperiment} is to one experiment. */
    public void runRound(List<Experiment> experiments) {
        experiments.forEach(this::ensureClaimSearch);
        cell.getRecorder().recordEvent(new BatchStarted(experiments));
        Round round = new Round(cell, times, idleTraffic, experiments, rounds::findApproach);
        cell.setListener(round);
        cell.getInterception().setInterceptor(round);
        Waits.runBlocking(round::runInRealTime);
        round.listRequests().forEach(cell.getRecorder()::recordEvent);
        cell.getRecorder().recordEvent(new ExperimentEnded());
    }

    /** Returns whether a fault-free workflow completes. Some checks first submit that of an earlier check again. */
    public boolean checkClean() {
        resubmissions
                .pollDueWorkflow()
                .ifPresent(workflow ->
                        Waits.awaitResult(cell.submitWorkflow(workflow, workflow.index() % cell.getHostCount())));
        Interpreter interpreter = interpretExperiment(CLEAN_CHECK, /* isTraced= */ false);
        boolean isClean = interpreter.hasSucceeded();
        if (isClean) {
            resubmissions.addCompletedWorkflow(interpreter.getWorkflow());
        }
        return isClean;
    }

    /**
     * Observes the idle traffic before the cell's first workflow. A trace needs the longer observation, which later cells reuse, unless
     * their hosts run the previous build.
     */
    public void ensureIdleBaseline(Experiment experiment, boolean isTraced) {
        if (!needsIdleBaseline) {
            return;
        }
        needsIdleBaseline = false;
        if (!isTraced && !experiment.hasUpgrade() && sharedIdleTraffic.hasObservation()) {
            idleTraffic.addObservation(sharedIdleTraffic);
        } else {
            observeMessages(idleTraffic::addIdleMessage);
            Waits.sleepFor(isTraced ? times.getExpiryTime() : times.getHeartbeatTime());
        }
        observeMessages(_ -> {});
        if (isTraced) {
            sharedIdleTraffic.addObservation(idleTraffic);
        }
    }

    private void ensureClaimSearch(Experiment experiment) {
        if (needsClaimSearch && holdsRequest(experiment)) {
            needsClaimSearch = false;
            new ClaimSearch((requestIndex, holdsRequest) -> new ClaimRace(
                                    cell,
                                    times,
                                    new MessageHolds(cell, idleTraffic),
                                    cellRecords,
                                    requestIndex,
                                    holdsRequest)
                            .runRace())
                    .runRaces();
        }
    }

    private Interpreter interpretExperiment(Experiment experiment, boolean isTraced) {
        ensureIdleBaseline(experiment, isTraced);
        if (!isTraced) {
            ensureClaimSearch(experiment);
        }
        boolean hasFaults = !experiment.injections().isEmpty();
        if (hasFaults) {
            cell.getRecorder().recordEvent(new ExperimentStarted(experiment));
        }
        Interpreter interpreter = new Interpreter(cell, times, idleTraffic, experiment, isTraced);
        cell.setListener(interpreter);
        cell.getInterception().setInterceptor(interpreter);
        Waits.runBlocking(interpreter::runInRealTime);
        if (hasFaults) {
            cell.getRecorder().recordEvent(interpreter.describeRequests());
            cell.getRecorder().recordEvent(new ExperimentEnded());
        }
        return interpreter;
    }

    /** The judge dates a claim from the release of a held request only if the cell has shown that it is the claim. */
    private static boolean holdsRequest(Experiment experiment) {
        return experiment.injections().stream()
                .anyMatch(injection -> injection.point().kind() == Point.Kind.REQUEST);
    }

    private void observeMessages(Consumer<Message> observer) {
        cell.getInterception().setInterceptor(message -> {
            observer.accept(message);
            return Decision.PASS;
        });
    }
}
