package dev.effectcert.verdict;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.CellEvent.CellStarted;
import dev.effectcert.evidence.event.CellEvent.FaultDeclared;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ActionApplied;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentsPlanned;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.event.ExperimentEvent.TracesPlanned;
import dev.effectcert.evidence.event.ExperimentEvent.WorkflowTraced;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds the records of one cell to a passing run. The cell has the number of its task, or else of its agent, and each call takes 10 ms. */
final class CellScript {
    static final Experiment BASE = new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, List.of());

    private final History history;
    private final int agent;
    private long timeMs;
    private int workflowCount;

    CellScript(History history, int agent) {
        this.history = history;
        this.agent = agent;
        new PassingRun(history).addEarlierCanaries(agent);
        addEvents(
                new CellStarted(2),
                new HostReady(History.A),
                new HostReady(History.B),
                new TracesPlanned(List.of(BASE)),
                new WorkflowTraced(new Trace(BASE, List.of(), true, false)));
    }

    /** Returns a run that passes once each of its two agents has a cell, and a required experiment has landed. */
    static History createHistory(Guarantee guarantee) {
        return createHistory(History.create(guarantee).run.manifest());
    }

    static History createHistory(Manifest manifest) {
        ObjectNode run = Json.MAPPER.valueToTree(History.create(manifest).run);
        run.withObject("profile")
                .putPOJO("experiments", Profiles.load(Profiles.THOROUGH).experiments());
        return new History(Json.decode(Json.encode(run), RunDescription.class));
    }

    static Injection createFault(ActionKind action) {
        return new Injection(Point.atStep(Point.Kind.GATE, 0), action, Release.AT_ONCE);
    }

    static Experiment createExperiment(ActionKind... actions) {
        return BASE.withInjections(
                Stream.of(actions).map(CellScript::createFault).toList());
    }

    /** Lists the declaration, the submission, the only attempt and the completion of the closing workflow after {@code last}. */
    static List<Event> listClosingEvents(Plan plan, PlannedWorkflow last) {
        int index = last.index() + 1;
        int step = last.firstStep() + last.stepCount();
        String payload = plan.createCellPlan(new HostGroup(last.group(), 0, 2), List.of(), List.of(), new TreeSet<>())
                .getPayload(step);
        return List.of(
                new WorkflowDeclared(
                        new PlannedWorkflow(
                                index, PlannedWorkflow.Purpose.CLOSING, last.group(), 0, step, 1, false, false),
                        "workflow" + index,
                        List.of()),
                new WorkflowSubmitted(index, 0),
                new Attempt(step, History.B, "step" + step, "closing" + step, "closing" + step, payload),
                new WorkflowCompleted(index, List.of()));
    }

    CellScript addEvents(Event... events) {
        int cell = Objects.requireNonNullElse(history.run.findTaskNumber(), agent);
        return addAgentEvents(
                Stream.of(events).map(event -> new InCell(cell, event)).toArray(Event[]::new));
    }

    CellScript addAgentEvents(Event... events) {
        timeMs += 10;
        history.addEvents(timeMs, agent, events);
        return this;
    }

    CellScript advanceTime(long durationMs) {
        timeMs += durationMs;
        return this;
    }

    CellScript advanceTo(long laterTimeMs) {
        timeMs = laterTimeMs;
        return this;
    }

    CellScript requireExperiments(Experiment... experiments) {
        return addEvents(new ExperimentsPlanned(List.of(experiments), true));
    }

    /** Also submits its workflow. */
    CellScript startExperiment(Experiment experiment) {
        return addEvents(new ExperimentStarted(experiment)).submitWorkflow();
    }

    /** The workflow has one step, whose index is the workflow's. */
    CellScript submitWorkflow() {
        return submitWorkflow(null);
    }

    CellScript submitWorkflow(@Nullable WaitKind waitKind) {
        int index = workflowCount++;
        return addEvents(
                new WorkflowDeclared(
                        new PlannedWorkflow(
                                index,
                                PlannedWorkflow.Purpose.SCENARIO,
                                agent,
                                0,
                                index,
                                1,
                                false,
                                false,
                                waitKind,
                                null),
                        "workflow" + index,
                        List.of()),
                new WorkflowSubmitted(index, 0));
    }

    CellScript applyAction(int injection, Event... proof) {
        return addEvents(new PointReached(injection, 0), new ActionApplied(injection))
                .addEvents(proof);
    }

    CellScript submitAgain(int injection) {
        return applyAction(injection, new WorkflowSubmitted(getStep(), 1));
    }

    CellScript sendEffect(Sender sender, String execution) {
        return sendEffect(sender, "step" + getStep(), execution);
    }

    CellScript sendEffect(Sender sender, String logicalId, String execution) {
        int step = getStep();
        String payload = history.plan
                .createCellPlan(new HostGroup(agent, 0, 2), List.of(), List.of(), new TreeSet<>())
                .getPayload(step);
        return addEvents(new Attempt(step, sender, logicalId, execution + step, execution + step, payload));
    }

    CellScript completeWorkflow() {
        return addEvents(new WorkflowCompleted(getStep(), List.of()));
    }

    CellScript endExperiment() {
        return completeWorkflow().addEvents(new ExperimentEnded());
    }

    /** Holds {@link History#A} at its gate, and crashes it there as the first fault of the cell and of the experiment. */
    CellScript crashOwner() {
        Fault crash = new Fault(
                0,
                Fault.Kind.CRASH,
                Fault.Anchor.AFTER_CLAIM,
                Fault.Role.EXECUTOR,
                agent,
                getStep(),
                List.of(0),
                null,
                0);
        return addEvents(new GateEntered(getStep(), History.A, "held"))
                .applyAction(
                        0, new FaultDeclared(crash), new FaultStarted(0, List.of(History.A)), new FaultLanded(0, true));
    }

    CellScript restartOwner() {
        return addEvents(
                new GateOpened(getStep(), History.A, "held"),
                new HostStarting(History.RESTARTED_A),
                new HostReady(History.RESTARTED_A),
                new FaultHealed(0));
    }

    int getStep() {
        return workflowCount - 1;
    }
}
