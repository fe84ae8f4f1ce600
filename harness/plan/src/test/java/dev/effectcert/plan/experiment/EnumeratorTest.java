package dev.effectcert.plan.experiment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.plan.EarlierFindings;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.HostSpec;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.OwnershipKind;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EnumeratorTest {
    private static final Manifest MANIFEST = createManifest(Duration.ofSeconds(2));
    private static final Point CLAIM = new Point(Point.Kind.REPLY, 0, "claim ?", Point.Filter.NAMES_WORKFLOW);
    private static final List<Point> POINTS = List.of(
            Point.SUBMISSION,
            CLAIM,
            Point.atStep(Point.Kind.GATE, 0),
            Point.atStep(Point.Kind.ATTEMPT, 0),
            Point.atStep(Point.Kind.EFFECT, 0),
            Point.atStep(Point.Kind.GATE, 1),
            new Point(Point.Kind.REQUEST, 2, "complete ?", Point.Filter.NAMES_WORKFLOW),
            Point.COMPLETION);
    private static final List<Experiment> BASES = Enumerator.listBases(MANIFEST, 1);
    private static final Trace TRACE = new Trace(BASES.getFirst(), POINTS, true, false);

    @Test
    void shouldRequireStoreErrorsAndLossesOfPowerAfterASettledStep() {
        List<Experiment> settled = Enumerator.listRequired(MANIFEST, TRACE).stream()
                .filter(experiment -> experiment.precondition() == Precondition.SETTLED_STEP)
                .toList();

        assertThat(settled).anyMatch(Experiment::hasPowerLoss);
        assertThat(settled)
                .flatMap(Experiment::injections)
                .filteredOn(injection -> injection.action() == ActionKind.REJECT_REQUEST)
                .map(injection -> injection.point().shape())
                .containsExactly("complete ?");
    }

    @Test
    void shouldRequireTheCrashOfEveryHostAsALossOfPower() {
        assertThat(Enumerator.listRequired(MANIFEST, TRACE))
                .filteredOn(Experiment::hasPowerLoss)
                .map(Experiment::injections)
                .contains(List.of(new Injection(
                        Point.atStep(Point.Kind.EFFECT, 1), ActionKind.CRASH_ALL_HOSTS, Release.AT_ONCE)));
    }

    @Test
    void shouldInjectEachStoreErrorBesideASecondWorkflow() {
        assertThat(PlannedExperiments.enumerateTraces(MANIFEST, List.of(TRACE), 1, 0)
                        .listAll())
                .filteredOn(experiment -> experiment.precondition() == Precondition.SECOND_WORKFLOW)
                .map(experiment -> experiment.injections().getFirst().action())
                .contains(ActionKind.REJECT_REQUEST, ActionKind.REJECT_EQUAL_REQUESTS, ActionKind.REJECT_ALL_REQUESTS);
    }

    @Test
    void shouldFailEachRequestOfARecoveryThatFollowsASettledStep() {
        Experiment base = BASES.stream()
                .filter(candidate -> candidate.precondition() == Precondition.SETTLED_STEP)
                .findFirst()
                .orElseThrow();
        Point read = new Point(Point.Kind.REQUEST, 1, "read checkpoint ?", Point.Filter.NAMES_WORKFLOW);

        assertThat(Enumerator.listOptional(MANIFEST, new Trace(base, List.of(read), true, false), 1, 1))
                .allMatch(experiment -> experiment.precondition() == Precondition.SETTLED_STEP)
                .map(experiment -> experiment.injections().getLast().action())
                .containsExactlyInAnyOrder(
                        ActionKind.DELAY_MESSAGE,
                        ActionKind.DROP_MESSAGE,
                        ActionKind.REJECT_REQUEST,
                        ActionKind.REJECT_EQUAL_REQUESTS);
    }

    @Test
    void shouldInterruptEachIdleRequestWhileTheOtherHostsRestart() {
        Trace trace = new Trace(TRACE.base(), POINTS, List.of(), true, false, List.of("list claims", "list hosts"));

        assertThat(Enumerator.listOptional(MANIFEST, trace, 1, 0))
                .filteredOn(experiment -> experiment.precondition() == Precondition.LATE_SUBMISSION)
                .allMatch(experiment -> EarlierFindings.isApplicable(experiment, MANIFEST))
                .map(experiment -> experiment.injections().getFirst().point().shape())
                .containsExactly("list claims", "list hosts");
    }

    @Test
    void shouldRequireEveryActionAndPreconditionUnderDistinctIds() {
        List<Experiment> experiments = Enumerator.listRequired(MANIFEST, TRACE);
        List<Experiment> withScenarios = Stream.concat(
                        experiments.stream(),
                        Stream.concat(
                                ScenarioCatalog.listScenarios(MANIFEST, 1).stream()
                                        .map(Scenario::experiment),
                                UpgradeExperiments.listExperiments(MANIFEST, List.of()).stream()))
                .toList();

        assertThat(withScenarios)
                .flatMap(Experiment::injections)
                .map(Injection::action)
                .containsAll(EnumSet.complementOf(EnumSet.of(
                        ActionKind.CRASH_ALL_HOSTS,
                        ActionKind.SEND_SIGNAL,
                        ActionKind.FAIL_BODY,
                        ActionKind.SKEW_CLOCK_AHEAD,
                        ActionKind.SKEW_CLOCK_BEHIND,
                        ActionKind.SKEW_OTHER_CLOCK_AHEAD,
                        ActionKind.PAUSE_OTHER_HOSTS,
                        ActionKind.RACE_MEMBERS,
                        ActionKind.NO_FAULT,
                        ActionKind.CRASH_MEMBER,
                        ActionKind.PAUSE_MEMBER,
                        ActionKind.PAUSE_RECOVERED_MEMBER,
                        ActionKind.ISOLATE_MEMBER,
                        ActionKind.HOLD_MEMBER_LINKS,
                        ActionKind.CRASH_UNREPLICATED_MEMBER,
                        ActionKind.FAIL_OVER_UNREPLICATED_MEMBER,
                        ActionKind.SUBMIT_TO_OTHER_HOST,
                        ActionKind.JUMP_WALL_CLOCKS,
                        ActionKind.JUMP_ALL_CLOCKS)));
        assertThat(experiments)
                .flatMap(Experiment::injections)
                .map(Injection::point)
                .containsAll(POINTS);
        assertThat(withScenarios)
                .map(Experiment::precondition)
                .containsAll(EnumSet.complementOf(EnumSet.of(Precondition.LATE_SUBMISSION)));
        assertThat(experiments).map(Experiment::computeId).doesNotHaveDuplicates();
    }

    @Test
    void shouldRequireASecondSubmissionWhileEachRequestBeforeTheFirstEffectIsHeld() {
        Point creation = new Point(Point.Kind.REQUEST, 0, "create ?", Point.Filter.NAMES_WORKFLOW);
        Trace trace = new Trace(
                TRACE.base(),
                Stream.concat(POINTS.stream(), Stream.of(creation)).toList(),
                true,
                false);

        assertThat(Enumerator.listRequired(createManifest(null), trace))
                .filteredOn(experiment -> experiment.injections().getLast().action() == ActionKind.SUBMIT_TO_OTHER_HOST)
                .map(experiment -> experiment.injections().getFirst())
                .containsExactly(
                        new Injection(creation, ActionKind.DELAY_MESSAGE, Release.SUCCESSOR_AT_GATE),
                        new Injection(creation, ActionKind.DELAY_MESSAGE, Release.NEXT_STEP_AT_GATE),
                        new Injection(creation, ActionKind.DELAY_MESSAGE, Release.COMPLETION));
    }

    @Test
    void shouldPairClockFaultsWithNoHoldThatEndsALease() {
        assertThat(Enumerator.listRequired(MANIFEST, TRACE))
                .noneMatch(experiment -> experiment.findClockAction().isPresent());
        assertThat(Enumerator.listOptional(MANIFEST, TRACE, 1, 100))
                .filteredOn(experiment -> experiment.findClockAction().isPresent())
                .flatMap(experiment -> experiment.injections().stream()
                        .skip(1)
                        .map(Injection::action)
                        .toList())
                .containsOnly(ActionKind.CRASH_HOST, ActionKind.RESTART_OTHER_HOST, ActionKind.HOLD_STEP);
    }

    @Test
    void shouldNotRequireFaultsOnBackgroundTraffic() {
        Trace trace = new Trace(TRACE.base(), POINTS, List.of(CLAIM), true, false);

        assertThat(Enumerator.listRequired(MANIFEST, trace))
                .flatMap(Experiment::injections)
                .map(Injection::point)
                .doesNotContain(CLAIM);
        assertThat(Enumerator.listOptional(MANIFEST, trace, 1, 0))
                .flatMap(Experiment::injections)
                .map(Injection::point)
                .contains(CLAIM);
    }

    @Test
    void shouldAwaitNoSuccessorOfPausedHostWithoutTakeover() {
        assertThat(Enumerator.listRequired(createManifest(null), TRACE))
                .flatMap(Experiment::injections)
                .filteredOn(injection -> injection.action() == ActionKind.PAUSE_HOST)
                .map(Injection::release)
                .containsOnly(Release.PAST_TIMEOUTS, Release.RECOVERY_DEADLINE);
    }

    @Test
    void shouldReturnWorkflowToDisplacedOwnerOnlyUnderLease() {
        assertThat(Enumerator.listOptional(MANIFEST, TRACE, 1, 0))
                .map(experiment ->
                        experiment.injections().stream().map(Injection::action).toList())
                .contains(List.of(
                        ActionKind.PAUSE_HOST,
                        ActionKind.RESTART_OTHER_HOST,
                        ActionKind.HOLD_STEP,
                        ActionKind.CRASH_HOST))
                .contains(List.of(
                        ActionKind.HOLD_STEP,
                        ActionKind.RESTART_OTHER_HOST,
                        ActionKind.PARTITION_HOST,
                        ActionKind.CRASH_HOST,
                        ActionKind.HOLD_STEP));
        assertThat(Enumerator.listOptional(createManifest(null), TRACE, 1, 0))
                .allMatch(experiment -> experiment.injections().size() <= 3);
    }

    @Test
    void shouldReturnWorkflowAfterSuccessorHasSettledLaterStep() {
        assertThat(Enumerator.listOptional(MANIFEST, TRACE, 1, 0))
                .filteredOn(experiment ->
                        experiment.injections().getLast().point().equals(Point.atStep(Point.Kind.EFFECT, 2)))
                .hasSize(4)
                .allMatch(experiment -> experiment.workflow().lastTestedStep() == 2);
    }

    @Test
    void shouldDispatchAndSubmitDuringOutage() {
        assertThat(Enumerator.listRequired(MANIFEST, TRACE))
                .filteredOn(experiment -> experiment
                        .injections()
                        .getFirst()
                        .equals(new Injection(Point.COMPLETION, ActionKind.CRASH_SERVICES, Release.PAST_TIMEOUTS)))
                .filteredOn(experiment -> experiment.injections().size() == 2)
                .map(experiment -> experiment.injections().getLast().action())
                .containsExactlyInAnyOrder(ActionKind.DISPATCH_TO_RIVALS, ActionKind.SUBMIT_AGAIN);
    }

    @Test
    void shouldFollowDroppedRequestWithSlowStepAndTakeover() {
        Point checkpoint = new Point(Point.Kind.REQUEST, 1, "complete ?", Point.Filter.NAMES_WORKFLOW);

        assertThat(Enumerator.listOptional(MANIFEST, new Trace(TRACE.base(), List.of(checkpoint), true, false), 1, 0))
                .map(Experiment::injections)
                .contains(List.of(
                        new Injection(checkpoint, ActionKind.DROP_MESSAGE, Release.AT_ONCE),
                        new Injection(Point.atStep(Point.Kind.GATE, 1), ActionKind.HOLD_STEP, Release.PAST_TIMEOUTS),
                        new Injection(Point.atStep(Point.Kind.EFFECT, 1), ActionKind.CRASH_HOST, Release.COMPLETION)));
    }

    @Test
    void shouldCrashBehindSettledStepsOfEveryIndexLength() {
        assertThat(Enumerator.listRequired(MANIFEST, TRACE))
                .filteredOn(experiment -> experiment.precondition() == Precondition.SETTLED_STEP)
                .flatMap(Experiment::injections)
                .filteredOn(injection -> injection.action() == ActionKind.CRASH_HOST)
                .map(injection -> String.valueOf(injection.point().step()).length())
                .contains(1, 2, 3);
    }

    @Test
    void shouldListButNotRequireFaultsAtVariantsAndAtMessagesOfBranches() {
        assertThat(BASES).contains(BranchEnumerator.BASE);
        Point join = new Point(Point.Kind.REPLY, 2, "join ?", Point.Filter.NAMES_WORKFLOW);

        Map.of(TRACE.base(), createVariant(2), BranchEnumerator.BASE, join).forEach((base, point) -> {
            Trace trace = new Trace(base, List.of(point), true, false);
            Experiment delay = base.withInjections(
                    List.of(new Injection(point, ActionKind.DELAY_MESSAGE, Release.NEXT_STEP_AT_GATE)));
            assertThat(Enumerator.listOptional(MANIFEST, trace, 1, 0)).contains(delay);
            assertThat(Enumerator.listRequired(MANIFEST, trace)).doesNotContain(delay);
        });
    }

    @Test
    void shouldSamplePairsFromSeedAlone() {
        assertThat(Enumerator.listOptional(MANIFEST, TRACE, 1, 1))
                .isEqualTo(Enumerator.listOptional(MANIFEST, TRACE, 1, 1))
                .isNotEqualTo(Enumerator.listOptional(MANIFEST, TRACE, 2, 1))
                .isSubsetOf(Enumerator.listOptional(MANIFEST, TRACE, 1, 2));
    }

    @Test
    void shouldDrawOneBatchKeyForEqualFirstActionsAtOneStep() {
        for (int seed = 0; seed < 20; seed++) {
            List<Experiment> pairs = new PairSampler(new ActionCatalog(MANIFEST), seed, 1)
                    .samplePairs(TRACE).stream()
                            .filter(pair -> {
                                Injection first = pair.injections().getFirst();
                                return first.action() == ActionKind.STOP_HOST
                                        && first.point().step() == 0
                                        && !first.point().kind().isMessage();
                            })
                            .toList();

            assertThat(pairs).hasSizeGreaterThan(1);
            assertThat(pairs.stream().map(BatchKey::findKey).distinct()).hasSize(1);
        }
    }

    @Test
    void shouldDelayEveryRevealedMessageUnderEverySeed() {
        List<Point> points = Stream.concat(POINTS.stream(), Stream.of(2, 3, 4).map(EnumeratorTest::createVariant))
                .toList();
        Trace recovery = new Trace(BASES.get(2), points, true, false);
        List<Injection> expectedPair = List.of(
                recovery.base().injections().getFirst(),
                new Injection(CLAIM, ActionKind.DELAY_MESSAGE, Release.SUCCESSOR_AT_GATE));

        for (int seed = 0; seed < 20; seed++) {
            assertThat(Enumerator.listOptional(MANIFEST, recovery, seed, 1))
                    .filteredOn(
                            pair -> pair.injections().getLast().point().kind().isMessage())
                    .filteredOn(pair -> pair.injections().getLast().action() != ActionKind.REJECT_REQUEST)
                    .hasSize(50)
                    .map(Experiment::injections)
                    .contains(expectedPair);
        }
    }

    @Test
    void shouldRequireErrorsAtEachRequestAndOfferOneInARecovery() {
        Point request = POINTS.get(6);
        Injection once = new Injection(request, ActionKind.REJECT_REQUEST, Release.AT_ONCE);
        Injection repeatedly = new Injection(request, ActionKind.REJECT_EQUAL_REQUESTS, Release.PAST_TIMEOUTS);
        Injection stop = new Injection(Point.COMPLETION, ActionKind.STOP_ALL_HOSTS, Release.AT_ONCE);

        assertThat(Enumerator.listRequired(MANIFEST, TRACE))
                .map(Experiment::injections)
                .contains(List.of(once), List.of(repeatedly), List.of(once, stop), List.of(repeatedly, stop));
        assertThat(Enumerator.listOptional(MANIFEST, new Trace(BASES.get(2), POINTS, true, false), 1, 1))
                .map(Experiment::injections)
                .contains(List.of(BASES.get(2).injections().getFirst(), once));
    }

    @Test
    void shouldKeepStepRunningOnAHostThatStartedAfterIt() {
        Point gate = Point.atStep(Point.Kind.GATE, 0);

        assertThat(Enumerator.listRequired(MANIFEST, TRACE))
                .map(Experiment::injections)
                .contains(List.of(
                        new Injection(gate, ActionKind.CRASH_ALL_HOSTS, Release.AT_ONCE),
                        new Injection(gate, ActionKind.HOLD_STEP, Release.COMPLETION)));
    }

    @Test
    void shouldRequireEverySingleFaultAtADeterministicPoint() {
        assertThat(Enumerator.listOptional(MANIFEST, TRACE, 1, 0))
                .filteredOn(experiment -> experiment.injections().size() == 1
                        && experiment.findClockAction().isEmpty())
                .allMatch(experiment -> experiment.precondition() == Precondition.SECOND_WORKFLOW);
        assertThat(Enumerator.listRequired(MANIFEST, TRACE))
                .map(Experiment::injections)
                .contains(List.of(new Injection(Point.COMPLETION, ActionKind.CRASH_ALL_HOSTS, Release.AT_ONCE)));
    }

    @Test
    void shouldRequireFaultsAtFramedMessagesThatDoNotNameTheWorkflow() {
        Trace hidden = new Trace(TRACE.base(), POINTS, /* workflowVisible= */ false, false);

        assertThat(Enumerator.listRequired(MANIFEST, hidden)).isEqualTo(Enumerator.listRequired(MANIFEST, TRACE));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "after completion, crash the services for longer than a lease; then at once, dispatch",
                "answer 503 until the retries run out; then at once, stop the host",
                "before the submission, crash every host; then at the gate of step 0, keep the step's body running",
                "at the gate of step 0, pause the host until a successor is at its gate; then at an attempt of step 0",
                "drop the host's next request of each shape; then at the gate of step 1, keep the step's body running"
            })
    void shouldRequireSequenceWhosePointsEveryCorrectEngineReaches(String description) {
        assertThat(Enumerator.listRequired(MANIFEST, TRACE))
                .anyMatch(experiment -> experiment.describeExperiment().contains(description));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "partition the host until a successor is at its gate; then at the gate of step 0, keep",
                "at the gate of step 0, crash the host; then at the gate of step 1, keep"
            })
    void shouldNotRequireSequenceThatNeedsASuccessorAfterAPartitionOrAReadyHost(String description) {
        Predicate<Experiment> matches =
                experiment -> experiment.describeExperiment().contains(description);

        assertThat(Enumerator.listOptional(MANIFEST, TRACE, 1, 0)).anyMatch(matches);
        assertThat(Enumerator.listRequired(MANIFEST, TRACE)).noneMatch(matches);
    }

    /** An engine whose host 0 stores the workflows has no such successor, and is blocked. */
    @Test
    void knownIssueRequiredSequencesNeedASuccessorOfHostZero() {
        assertThat(Enumerator.listRequired(MANIFEST, TRACE))
                .filteredOn(experiment -> experiment
                        .describeExperiment()
                        .contains("pause the host until a successor is at its gate; then at the gate of step 0"))
                .isNotEmpty()
                .allMatch(experiment -> experiment.computeFirstHost() == 0);
    }

    /** A run can pass although such a fault never reached its point, or had no shifted clock. */
    @ParameterizedTest
    @ValueSource(strings = {"background message", "sequence", "clock"})
    void limitPassDoesNotNeedEveryFault(String kind) {
        Trace trace = new Trace(
                TRACE.base(), POINTS, kind.equals("background message") ? List.of(CLAIM) : List.of(), true, false);
        Predicate<Experiment> isOfKind = experiment -> switch (kind) {
            case "sequence" -> experiment.injections().size() > 3;
            case "clock" -> experiment.findClockAction().isPresent();
            default -> experiment.injections().getFirst().point().equals(CLAIM);
        };
        List<Experiment> required = Enumerator.listRequired(MANIFEST, trace);

        assertThat(Enumerator.listOptional(MANIFEST, trace, 1, 0)).anyMatch(isOfKind);
        assertThatThrownBy(() -> assertThat(required).as("required " + kind).anyMatch(isOfKind))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("required " + kind);
    }

    @Test
    void shouldReturnWorkflowAfterSuccessorHasSettledStepThatTheOwnerCannotHaveClaimed() {
        assertThat(Enumerator.listOptional(MANIFEST, TRACE, 1, 0))
                .filteredOn(experiment ->
                        experiment.injections().getLast().point().equals(Point.atStep(Point.Kind.EFFECT, 3)))
                .hasSize(4)
                .allMatch(experiment -> experiment.workflow().equals(new WorkflowShape(4, false, 0, 3, 0)));
    }

    @Test
    void shouldDisplaceOwnerOfAConnectionByAReset() {
        Manifest manifest = new Manifest(
                MANIFEST.name(),
                null,
                MANIFEST.guarantee(),
                OwnershipKind.CONNECTION,
                MANIFEST.files(),
                MANIFEST.capabilities(),
                MANIFEST.timings(),
                MANIFEST.host(),
                MANIFEST.services());

        assertThat(Enumerator.listOptional(manifest, TRACE, 1, 0))
                .map(Experiment::injections)
                .contains(List.of(
                        new Injection(
                                Point.atStep(Point.Kind.GATE, 0),
                                ActionKind.RESET_CONNECTIONS,
                                Release.SUCCESSOR_AT_GATE),
                        new Injection(
                                Point.atStep(Point.Kind.ATTEMPT, 0), ActionKind.ANSWER_UNAVAILABLE, Release.AT_ONCE)));
    }

    @Test
    void shouldKeepStoredFormAndDescription() {
        Experiment experiment = TRACE.base()
                .withInjections(List.of(new Injection(CLAIM, ActionKind.DELAY_MESSAGE, Release.NEXT_STEP_AT_GATE)));
        String json = """
                {"workflow":{"stepCount":2,"branched":false,"firstTestedStep":0,"lastTestedStep":1,"minIdLength":0},\
                "precondition":"none","injections":[{"point":{"kind":"reply","step":0,"shape":"claim ?",\
                "filter":"names-workflow"},"action":"delay-message","release":"next-step-at-gate"}]}""";

        assertThat(Json.encode(experiment)).asString().isEqualTo(json);
        assertThat(Json.decode(Json.encode(experiment), Experiment.class)).isEqualTo(experiment);
        assertThat(experiment.describeExperiment())
                .isEqualTo("In a 2-step workflow: at the reply to \"claim ?\" after 0 effects,"
                        + " delay the message until the next step is at its gate.");
    }

    private static Point createVariant(int variant) {
        return new Point(CLAIM.kind(), CLAIM.step(), CLAIM.shape(), CLAIM.filter(), variant);
    }

    private static Manifest createManifest(@Nullable Duration takeoverTimeout) {
        Duration timeout = Duration.ofSeconds(10);
        return new Manifest(
                "engine",
                null,
                Guarantee.EFFECTIVELY_ONCE,
                List.of("."),
                List.of(Capability.PARALLEL_BRANCHES, Capability.PEER_LINKS),
                new Timings(takeoverTimeout, timeout, Duration.ofSeconds(1), timeout, null),
                new HostSpec(List.of("host"), Map.of(), 2, timeout),
                List.of(new ServiceSpec("store", List.of("store"), Map.of(), List.of(), true, timeout)));
    }
}
