package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.CellEvent.FaultDeclared;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ActionReleased;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.MemberEvent.MemberServed;
import dev.effectcert.evidence.event.WorkflowEvent.ScheduleDeleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Backend;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.experiment.AttemptRules;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An attempt whose actions were all applied lands only if the records show its premise too. */
class PremiseTest {
    private static final Point FIRST_GATE = Point.atStep(Point.Kind.GATE, 0);
    private static final Point SECOND_GATE = Point.atStep(Point.Kind.GATE, 1);
    private static final Manifest LEASE = Runs.createManifest(Guarantee.EFFECTIVELY_ONCE, Runs.TAKEOVER_TIMEOUT);
    private static final Manifest NO_TAKEOVER = Runs.createManifest(Guarantee.EFFECTIVELY_ONCE, null);

    /** One experiment on a workflow of two steps, whose first begins at once. */
    private static final class Script {
        final History history;
        final CellScript cell;
        final HoldTimes times;

        Script(Manifest manifest, Precondition precondition, Injection injection) {
            history = CellScript.createHistory(manifest);
            times = new HoldTimes(history.plan);
            cell = new CellScript(history, 0);
            var _ = new CellScript(history, 1);
            Experiment experiment = new Experiment(WorkflowShape.TWO_STEPS, precondition, List.of(injection));
            cell.requireExperiments(experiment).addEvents(new ExperimentStarted(experiment));
            declareWorkflow(0, 0, 2);
            cell.addEvents(new GateEntered(0, A, "first0"));
        }

        void declareWorkflow(int index, int firstStep, int stepCount) {
            cell.addEvents(
                    new WorkflowDeclared(
                            new PlannedWorkflow(
                                    index, PlannedWorkflow.Purpose.SCENARIO, 0, 0, firstStep, stepCount, false, false),
                            "workflow" + index,
                            List.of()),
                    new WorkflowSubmitted(index, 0));
        }

        Script waitFor(Duration duration) {
            cell.advanceTime(duration.toMillis());
            return this;
        }

        Script addEvents(Event... events) {
            cell.addEvents(events);
            return this;
        }

        Script finishStep(int step) {
            return addEvents(
                    new GateOpened(step, A, "first" + step),
                    new Attempt(step, A, "step" + step, "first" + step, "first" + step, ""));
        }

        /** The proof is that of a repeated submission. */
        Script applyAction() {
            cell.applyAction(0, new WorkflowSubmitted(0, 1));
            return this;
        }

        Script releaseAction() {
            return addEvents(new ActionReleased(0, false));
        }

        Status endExperiment() {
            addEvents(new WorkflowCompleted(0, List.of()), new ExperimentEnded());
            CellEvidence evidence = CellEvidence.readCells(history.toEvidence()).getFirst();
            return AttemptRules.applyRules(
                            evidence,
                            ExperimentAttempt.listAttempts(evidence.getRecords(), history.plan.getStallThreshold()))
                    .getFirst()
                    .status();
        }
    }

    static Stream<Manifest> streamEngineKinds() {
        return Stream.of(
                LEASE,
                NO_TAKEOVER,
                setField(LEASE, "ownership", "connection"),
                setField(LEASE, "assignment", "server"),
                setField(NO_TAKEOVER, "assignment", "server"));
    }

    @ParameterizedTest
    @MethodSource("streamEngineKinds")
    void shouldFindAStepSettledAfterTheInterpretersHold(Manifest manifest) {
        Script script = startSecondStep(manifest);

        assertThat(applyAfter(script, script.times.getSettlementHold())).isEqualTo(Status.LANDED);
    }

    @ParameterizedTest
    @MethodSource("streamEngineKinds")
    void shouldNotLandBeforeTheStepIsSettled(Manifest manifest) {
        assertThat(applyAfter(startSecondStep(manifest), Runs.TAKEOVER_TIMEOUT.dividedBy(2)))
                .isEqualTo(Status.PREMISE_NOT_MET);
    }

    @Test
    void shouldFindAStepSettledThatHasNoGate() {
        Script script = startSecondStep(LEASE);
        script.history.removeEvents(
                InCell.class,
                record -> (record.event() instanceof GateEntered entry && entry.step() == 0)
                        || record.event() instanceof GateOpened);

        assertThat(applyAfter(script, script.times.getSettlementHold())).isEqualTo(Status.LANDED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldCountOnlyAResendThatPrecedesTheSettlement(boolean isEarly) {
        Script script = startSecondStep(LEASE);
        Duration delay = Runs.TAKEOVER_TIMEOUT.multipliedBy(isEarly ? 3 : 5).dividedBy(4);
        script.waitFor(delay).addEvents(new Attempt(0, A, "step0", "first0", "first0", ""));

        assertThat(applyAfter(script, Runs.TAKEOVER_TIMEOUT.dividedBy(2)))
                .isEqualTo(isEarly ? Status.PREMISE_NOT_MET : Status.LANDED);
    }

    @Test
    void shouldDenyAPassIfOnlyTheExpiryTimePassedWithoutTakeover() {
        Script script = startSecondStep(NO_TAKEOVER);

        assertThat(applyAfter(script, script.times.getExpiryTime())).isEqualTo(Status.PREMISE_NOT_MET);
        assertThat(script.history.judgeReasons()).containsValue(Reason.EXPERIMENT_NOT_LANDED);
    }

    @Test
    void shouldNotCountTheTimeInWhichTheExecutorWasDisturbed() {
        Script script = startSecondStep(LEASE);
        Duration hold = script.times.getSettlementHold();
        script.waitFor(hold).addEvents(new MessageHeld(A, "COMPLETE", true, false, 3, false, hold.toNanos()));

        assertThat(applyAfter(script, Duration.ZERO)).isEqualTo(Status.PREMISE_NOT_MET);
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"AT_ONCE", "LAST_RETRY"})
    void shouldLandOnlyIfTheFaultLastedUntilItsRelease(Release release) {
        for (boolean isLongEnough : List.of(true, false)) {
            Script script =
                    new Script(LEASE, Precondition.NONE, submitAgain(Point.atStep(Point.Kind.EFFECT, 0), release));
            script.finishStep(0)
                    .applyAction()
                    .waitFor(isLongEnough ? script.times.getHoldTimeout() : script.times.getReactionTime())
                    .releaseAction();

            assertThat(script.endExperiment()).isEqualTo(isLongEnough ? Status.LANDED : Status.PREMISE_NOT_MET);
        }
    }

    @ParameterizedTest
    @CsvSource({"PAST_TIMEOUTS, true", "PAST_TIMEOUTS, false", "AT_ONCE, true", "AT_ONCE, false"})
    void shouldAcceptTheDeclaredLeaseOnlyOnceASuccessorHasAppeared(Release release, boolean hasSuccessor) {
        Script script = new Script(LEASE, Precondition.NONE, submitAgain(FIRST_GATE, release));
        script.applyAction().waitFor(script.times.getExpiryTime());
        if (hasSuccessor) {
            script.addEvents(new GateEntered(0, B, "second0"));
        }
        script.releaseAction().finishStep(0);

        assertThat(script.endExperiment()).isEqualTo(hasSuccessor ? Status.LANDED : Status.PREMISE_NOT_MET);
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"NONE", "SETTLED_STEP", "BRANCHES_AT_GATES"})
    void shouldNotLandWithoutARecordOfThePrecondition(Precondition precondition) {
        Script script = new Script(LEASE, precondition, submitAgain(Point.COMPLETION, Release.AT_ONCE));

        assertThat(script.finishStep(0).applyAction().releaseAction().endExperiment())
                .isEqualTo(precondition == Precondition.SECOND_WORKFLOW ? Status.INAPPLICABLE : Status.PREMISE_NOT_MET);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldNeedTheSecondWorkflowAtItsGateForAWholeLease(boolean isLongEnough) {
        Script script = new Script(LEASE, Precondition.SECOND_WORKFLOW, submitAgain(Point.COMPLETION, Release.AT_ONCE));
        script.declareWorkflow(1, 2, 1);
        script.addEvents(new GateEntered(2, A, "first2"))
                .finishStep(0)
                .applyAction()
                .releaseAction()
                .waitFor(isLongEnough ? script.times.getHoldTimeout() : script.times.getExpiryTime())
                .finishStep(2);

        assertThat(script.endExperiment()).isEqualTo(isLongEnough ? Status.LANDED : Status.PREMISE_NOT_MET);
    }

    @ParameterizedTest
    @CsvSource({"store, 1, LANDED", "store, 0, PREMISE_NOT_MET", "proxy, 0, PREMISE_NOT_MET"})
    void shouldNeedAFaultOfTheMemberThatHadTheWorkflow(String service, int index, Status expectedStatus) {
        Backend backend = new Backend("store", List.of("proxy"));
        Script script = new Script(
                LEASE,
                Precondition.NONE,
                new Injection(Point.COMPLETION, ActionKind.CRASH_MEMBER, Release.AT_ONCE, null, backend));
        script.finishStep(0).addEvents(new MemberServed(NodeId.ofMember("proxy", 0), NodeId.ofMember("store", 1), 0));
        script.cell.applyAction(
                0,
                new FaultDeclared(Fault.createForMembers(0, Fault.Kind.CRASH, Fault.Role.MEMBER, 0, 0, 0)),
                new FaultStarted(0, List.of(), NodeId.ofMember(service, index)),
                new FaultLanded(0, false),
                new FaultHealed(0));

        assertThat(script.releaseAction().endExperiment()).isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldNeedTheCompletionWhileTheSyncsAreHeld(boolean isCompleted) {
        Script script = new Script(
                LEASE,
                Precondition.NONE,
                new Injection(Point.atStep(Point.Kind.EFFECT, 0), ActionKind.CRASH_SYNCING_SERVICES, Release.AT_ONCE));
        script.finishStep(0).cell.applyAction(0);
        script.waitFor(script.times.getSettleTime());
        if (isCompleted) {
            script.addEvents(new WorkflowCompleted(0, List.of()));
        }
        Fault crash = new Fault(
                0, Fault.Kind.CRASH, Fault.Anchor.WORKFLOW_STARTED, Fault.Role.SERVICES, 0, 0, List.of(), null, 0);
        script.releaseAction()
                .addEvents(
                        new FaultDeclared(crash),
                        new FaultStarted(0, List.of()),
                        new FaultLanded(0, false),
                        new FaultHealed(0));

        assertThat(script.endExperiment()).isEqualTo(isCompleted ? Status.LANDED : Status.PREMISE_NOT_MET);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldNeedThePollsOfTwoHostsForARace(boolean hasRival) {
        Script script = new Script(
                LEASE, Precondition.NONE, new Injection(Point.SUBMISSION, ActionKind.RACE_POLLS, Release.AT_ONCE));
        script.finishStep(0)
                .cell
                .applyAction(
                        0,
                        new MessageHeld(A, "POLL", true, true, 0, false, 1),
                        new MessageHeld(hasRival ? B : A, "POLL", true, true, 0, false, 2));

        assertThat(script.releaseAction().endExperiment()).isEqualTo(hasRival ? Status.LANDED : Status.INAPPLICABLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldNeedAScheduleToOutliveTheHorizon(boolean isLongEnough) {
        Script script =
                new Script(LEASE, Precondition.NONE, submitAgain(Point.atStep(Point.Kind.EFFECT, 0), Release.AT_ONCE));
        script.finishStep(0)
                .applyAction()
                .releaseAction()
                .waitFor(isLongEnough ? script.times.getScheduleHorizon() : script.times.getReactionTime())
                .addEvents(new ScheduleDeleted(0));

        assertThat(script.endExperiment()).isEqualTo(isLongEnough ? Status.LANDED : Status.PREMISE_NOT_MET);
    }

    private static Script startSecondStep(Manifest manifest) {
        return new Script(manifest, Precondition.SETTLED_STEP, submitAgain(SECOND_GATE, Release.AT_ONCE))
                .finishStep(0)
                .addEvents(new GateEntered(1, A, "first1"));
    }

    private static Status applyAfter(Script script, Duration hold) {
        return script.waitFor(hold)
                .applyAction()
                .releaseAction()
                .waitFor(script.times.getLeaseBound())
                .finishStep(1)
                .endExperiment();
    }

    private static Injection submitAgain(Point point, Release release) {
        return new Injection(point, ActionKind.SUBMIT_AGAIN, release);
    }

    private static Manifest setField(Manifest manifest, String name, String value) {
        ObjectNode tree = Json.MAPPER.valueToTree(manifest);
        return Json.MAPPER.convertValue(tree.put(name, value), Manifest.class);
    }
}
