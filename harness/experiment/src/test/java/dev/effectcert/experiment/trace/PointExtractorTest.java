package dev.effectcert.experiment.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.Message.Outcome;
import dev.effectcert.proxy.message.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PointExtractorTest {
    private static final Experiment BASE = new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, List.of());

    private final IdleTraffic idleTraffic = new IdleTraffic();

    private static final class Run {
        final PointMatcher matcher = new PointMatcher("workflow-1");
        final List<Observation> observations = new ArrayList<>();
        Protocol protocol = Protocol.RESP;
        int effectCount;
        int faultCount;
        long connectionId;
        boolean isAtGate;

        /** The first word of {@code request} is its shape. */
        Run addExchange(long transaction, String request, Outcome outcome) {
            String shape = request.split(" ", 2)[0];
            addMessage(createMessage(connectionId, transaction, Message.Kind.REQUEST, shape, Outcome.UNKNOWN, request));
            addMessage(createMessage(connectionId, transaction, Message.Kind.REPLY, shape, outcome, ""));
            return this;
        }

        Run addExchange(int host, String shape, String request, String reply) {
            long id = observations.size();
            for (Message.Kind kind : List.of(Message.Kind.REQUEST, Message.Kind.REPLY)) {
                String content = kind == Message.Kind.REQUEST ? request : reply;
                addMessage(new Message(
                        0, host, "store", 0, id, id, protocol, kind, shape, Outcome.UNKNOWN, 0, false, content));
            }
            return this;
        }

        private void addMessage(Message message) {
            observations.add(new Observation(
                    matcher.matchMessage(message, effectCount, isAtGate), message, faultCount, true, isAtGate));
        }
    }

    PointExtractorTest() {
        for (String shape : List.of("poll", "commit")) {
            idleTraffic.addIdleMessage(createMessage(0, 0, Message.Kind.REQUEST, shape, Outcome.UNKNOWN, ""));
            idleTraffic.addIdleMessage(createMessage(0, 0, Message.Kind.REPLY, shape, Outcome.NONE, ""));
        }
    }

    @Test
    void shouldAddVariantForReplyThatGrantsWorkflowToPollWithTheShapeOfTheSubmission() {
        Run run = new Run()
                .addExchange(0, "call", "submit workflow-1", "")
                .addExchange(1, "call", "poll", "")
                .addExchange(1, "call", "poll", "granted workflow-1");

        assertThat(extractTrace(BASE, run).points())
                .map(Point::describePoint)
                .contains("at the reply to \"call\" (variant 2) after 0 effects");
    }

    @Test
    void shouldNumberTheEncryptedRequestsOfTheExecutor() {
        for (Message.Kind kind : Message.Kind.values()) {
            idleTraffic.addIdleMessage(createMessage(0, 0, kind, "bytes", Outcome.UNKNOWN, ""));
        }
        Run run = new Run().addExchange(0, "bytes", "a", "").addExchange(1, "bytes", "b", "");
        run.matcher.observeGate(1, 0);
        run.addExchange(1, "bytes", "c", "").addExchange(0, "bytes", "d", "").addExchange(1, "bytes", "e", "");

        Trace trace = extractTrace(BASE, run);

        assertThat(trace.points())
                .hasSize(6)
                .isEqualTo(trace.backgroundPoints())
                .filteredOn(point -> point.kind() == Point.Kind.REQUEST)
                .map(Point::describePoint)
                .containsExactly(
                        "at the request \"bytes after a gate\" after 0 effects",
                        "at the request \"bytes after a gate\" (variant 2) after 0 effects",
                        "at the request \"bytes before a gate\" after 0 effects");
    }

    @Test
    void shouldSubtractIdleTraffic() {
        Trace trace = extractTrace(BASE, new Run().addExchange(1, "poll", Outcome.NONE));

        assertThat(trace).isEqualTo(new Trace(BASE, List.of(), List.of(), false, false, List.of("commit", "poll")));
    }

    @Test
    void shouldKeepWholeTransactionOfPollWithRows() {
        Run run = new Run().addExchange(1, "poll", Outcome.ROWS).addExchange(1, "commit", Outcome.NONE);

        assertThat(formatPoints(extractTrace(BASE, run)))
                .containsExactly(
                        "0 REQUEST commit HAS_ROWS",
                        "0 REPLY commit HAS_ROWS",
                        "0 REQUEST poll ANY",
                        "0 REPLY poll HAS_ROWS");
    }

    @Test
    void shouldIgnoreOrderRepetitionsAndMessagesOfOnlySomeRuns() {
        Run first = new Run().addExchange(1, "claim workflow-1", Outcome.ROWS).addExchange(2, "notify", Outcome.NONE);
        Run second = new Run()
                .addExchange(1, "notify", Outcome.NONE)
                .addExchange(2, "claim workflow-1", Outcome.NONE)
                .addExchange(3, "vacuum", Outcome.NONE)
                .addExchange(4, "claim workflow-1", Outcome.ROWS);

        assertThat(extractTrace(BASE, second, first)).isEqualTo(extractTrace(BASE, first));
        assertThat(formatPoints(extractTrace(BASE, first))).hasSize(4).contains("0 REPLY claim NAMES_WORKFLOW");
    }

    @Test
    void shouldAddVariantForRequestWithOtherWordsButNotForOtherNumbers() {
        Run run = new Run();
        run.isAtGate = true;
        run.addExchange(1, "call renew workflow-1 1000", Outcome.NONE)
                .addExchange(2, "call renew workflow-1 2000", Outcome.NONE)
                .addExchange(3, "call claim workflow-9", Outcome.NONE)
                .addExchange(4, "call commit workflow-1", Outcome.NONE);

        assertThat(extractTrace(BASE, run).points())
                .map(Point::describePoint)
                .containsExactly(
                        "at the request \"call\" after 0 effects",
                        "at the reply to \"call\" after 0 effects",
                        "at the request \"call\" (variant 2) after 0 effects",
                        "at the reply to \"call\" (variant 2) after 0 effects");
    }

    @Test
    void shouldTakeRequestDuringGateForBackgroundUnlessItNamesWorkflow() {
        Run run = new Run().addExchange(1, "poll", Outcome.ROWS);
        run.isAtGate = true;
        run.addExchange(2, "renew workflow-1", Outcome.ROWS)
                .addExchange(3, "sweep", Outcome.ROWS)
                .addExchange(4, "poll", Outcome.ROWS);

        assertThat(extractTrace(BASE, run).backgroundPoints()).map(Point::shape).containsExactly("sweep", "sweep");
    }

    @Test
    void shouldKeepOnlyPointsBetweenFaultAndNextEffect() {
        Experiment crash = BASE.withInjections(
                List.of(new Injection(Point.atStep(Point.Kind.GATE, 0), ActionKind.CRASH_HOST, Release.COMPLETION)));
        Run run = new Run().addExchange(1, "claim", Outcome.NONE);
        run.faultCount = 1;
        run.addExchange(2, "rescue", Outcome.NONE);
        run.effectCount = 1;
        run.addExchange(3, "complete", Outcome.NONE);

        assertThat(formatPoints(extractTrace(crash, run)))
                .containsExactly("0 REQUEST rescue ANY", "0 REPLY rescue ANY");
    }

    @Test
    void shouldKeepOnlyMessagesOfWait() {
        Experiment timer =
                new Experiment(WorkflowShape.createWithWait(WaitKind.LONG_TIMER), Precondition.NONE, List.of());
        Run run = new Run().addExchange(1, "claim", Outcome.NONE);
        run.effectCount = 1;
        run.addExchange(2, "suspend", Outcome.NONE);
        run.observations.add(new Observation(List.of(Point.atStep(Point.Kind.GATE, 1)), null, 0, true, true));
        run.addExchange(3, "commit", Outcome.NONE);

        assertThat(formatPoints(extractTrace(timer, run)))
                .containsExactly("1 REQUEST suspend ANY", "1 REPLY suspend ANY");
    }

    @ParameterizedTest
    @CsvSource({", true", ", false", "SHORT_TIMER, true", "SHORT_TIMER, false", "SIGNAL, false"})
    void shouldKeepHeartbeatWhetherOrNotItFallsIntoTheWait(@Nullable WaitKind waitKind, boolean fallsIntoWait) {
        Point gate = Point.atStep(Point.Kind.GATE, 1);
        Experiment base = waitKind == null
                ? BASE.withInjections(List.of(new Injection(gate, ActionKind.FAIL_BODY, Release.AT_ONCE)))
                : new Experiment(WorkflowShape.createWithWait(waitKind), Precondition.NONE, List.of());
        Run run = new Run();
        run.effectCount = 1;
        run.faultCount = base.injections().size();
        if (fallsIntoWait) {
            run.addExchange(1, "renew workflow-1", Outcome.NONE);
        }
        run.observations.add(new Observation(List.of(gate), null, run.faultCount, true, true));
        run.isAtGate = true;
        run.addExchange(2, "renew workflow-1", Outcome.NONE);
        run.isAtGate = false;
        run.addExchange(3, "finish workflow-1", Outcome.NONE);

        Trace trace = extractTrace(base, run);

        assertThat(formatPoints(trace))
                .filteredOn(point -> !point.contains("GATE"))
                .containsExactly("1 REQUEST renew NAMES_WORKFLOW", "1 REPLY renew NAMES_WORKFLOW");
        assertThat(trace.backgroundPoints()).isEmpty();
    }

    @Test
    void shouldKeepRequestWhoseShapeHasAnotherIdInEachRun() {
        Run[] runs = Stream.of("qwhz", "?", "mv-ta")
                .map(id -> new Run()
                        .addExchange(1, "set:lock:" + id, Outcome.ROWS)
                        .addExchange(2, "set:done:" + id, Outcome.ROWS))
                .toArray(Run[]::new);
        runs[0].addExchange(3, "get:other", Outcome.ROWS);

        Trace trace = extractTrace(BASE, runs);

        assertThat(formatPoints(trace))
                .containsExactly(
                        "0 REQUEST set:done:?? ANY",
                        "0 REPLY set:done:?? HAS_ROWS",
                        "0 REQUEST set:lock:?? ANY",
                        "0 REPLY set:lock:?? HAS_ROWS");
        assertThat(trace.backgroundPoints()).isEmpty();
    }

    @Test
    void shouldRequireCommitOfAnEngineThatOpensAConnectionForEachTransaction() {
        Run[] runs = {new Run(), new Run(), new Run()};
        for (int index = 0; index < runs.length; index++) {
            runs[index].connectionId = index;
            runs[index]
                    .addExchange(1, "prepare claim", Outcome.NONE)
                    .addExchange(1, "execute owner-" + index, Outcome.ROWS)
                    .addExchange(1, "commit-after-execute", Outcome.NONE);
        }

        assertThat(extractTrace(BASE, runs).backgroundPoints())
                .map(Point::shape)
                .containsExactly("prepare", "prepare");
    }

    @Test
    void shouldNotRequireRequestThatEachConnectionSentOnlyOnce() {
        Run[] runs = {new Run(), new Run(), new Run()};
        for (int index = 0; index < runs.length; index++) {
            runs[index].connectionId = index;
            runs[index]
                    .addExchange(1, "prepare claim", Outcome.NONE)
                    .addExchange(2, "execute owner-" + index, Outcome.ROWS)
                    .addExchange(3, "notify", Outcome.NONE)
                    .addExchange(4, "notify", Outcome.NONE);
        }

        Trace trace = extractTrace(BASE, runs);

        assertThat(trace.points()).map(Point::shape).contains("prepare", "execute", "notify");
        assertThat(trace.backgroundPoints()).map(Point::shape).containsExactly("prepare", "prepare");
    }

    @ParameterizedTest
    @CsvSource({"1, 2 3", "2, 2 3 13", "3, 2 3 13 14", "50, 2 3 13 14 15 16 17 18 19"})
    void shouldNumberOperationsAlikeAfterAnyNumberOfPollsOutsideAGate(int pollCount, String expectedVariants) {
        Run run = new Run();
        for (int index = 0; index < pollCount; index++) {
            run.addExchange(index, "call poll workflow-1 " + index, Outcome.NONE);
        }
        run.addExchange(99, "call claim workflow-9", Outcome.NONE)
                .addExchange(100, "call check workflow-1", Outcome.NONE)
                .addExchange(101, "call resume workflow-1", Outcome.NONE);

        assertThat(run.observations)
                .map(observation -> observation.points().getLast().variant())
                .endsWith(2, 2, 3, 3);
        assertThat(extractTrace(BASE, run).points())
                .map(Point::describePoint)
                .containsExactlyElementsOf(Stream.concat(
                                Stream.of(""),
                                Stream.of(expectedVariants.split(" ")).map(variant -> " (variant " + variant + ")"))
                        .flatMap(variant -> Stream.of("request", "reply to")
                                .map(kind -> "at the %s \"call\"%s after 0 effects".formatted(kind, variant)))
                        .toList());
    }

    @ParameterizedTest
    @CsvSource({"POSTGRES, 8", "POSTGRES, 50", "MYSQL, 50"})
    void shouldNumberOperationsAfterPollsWithTheSameStatement(Protocol protocol, int pollCount) {
        Run run = new Run();
        run.protocol = protocol;
        run.addExchange(0, "CALL", "CALL apply poll workflow-1", "");
        for (int index = 1; index < pollCount; index++) {
            run.addExchange(0, "CALL", "poll workflow-1 " + index, "");
        }
        run.addExchange(0, "CALL", "check workflow-1", "").addExchange(0, "CALL", "resume workflow-1", "");

        assertThat(run.observations)
                .map(observation -> observation.points().getLast().variant())
                .endsWith(8, 8, 9, 9, 10, 10);
    }

    @ParameterizedTest
    @CsvSource({"POSTGRES, false", "POSTGRES, true", "MYSQL, true", "RESP, false"})
    void shouldKeepOperationsThatDifferFromManyPollsOnlyInANumber(Protocol protocol, boolean isBinary) {
        Run[] runs = Stream.of(6, 20, 50)
                .map(pollCount -> {
                    Run run = new Run();
                    run.protocol = protocol;
                    for (int index = 0; index < pollCount + 2; index++) {
                        int operation = Math.max(0, index - pollCount + 1);
                        long epochSeconds = 1_800_000_000L + pollCount * 100L + index / 5;
                        String code = isBinary ? "\0\0\0" + (char) operation : String.valueOf(operation);
                        run.addExchange(
                                0, "CALL", "apply %d %d workflow-1 %s".formatted(index, epochSeconds, code), "");
                    }
                    return run;
                })
                .toArray(Run[]::new);

        List<Point> points = extractTrace(BASE, runs).points();

        for (int offset = 1; offset <= 4; offset++) {
            List<Point> pointsOfMessage = new ArrayList<>(points);
            for (Run run : runs) {
                int index = run.observations.size() - offset;
                pointsOfMessage.retainAll(run.observations.get(index).points());
                run.observations.subList(0, index).forEach(earlier -> pointsOfMessage.removeAll(earlier.points()));
            }
            assertThat(pointsOfMessage)
                    .as("points first reached at message -%d", offset)
                    .hasSize(1);
        }
        assertThat(points)
                .as("8 exchanges by their order, and the 2 operations")
                .hasSize(20);
    }

    /** The limit bounds the experiments of an engine whose every request has a random word. */
    @Test
    void limitThirteenthOperationOfOneShapeIsNoPoint() {
        Run run = new Run();
        for (char suffix = 'a'; suffix <= 'm'; suffix++) {
            run.addExchange(0, "call", "operation_" + suffix + " workflow-1", "");
        }
        List<Point> requests = extractTrace(BASE, run).points().stream()
                .filter(point -> point.kind() == Point.Kind.REQUEST)
                .toList();

        assertThatThrownBy(() -> assertThat(requests).hasSize(13))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("Expected size: 13 but was: 12");
    }

    @ParameterizedTest
    @CsvSource({"POSTGRES, 2", "MYSQL, 2", "RESP, 13"})
    void shouldAddVariantForEachRepetitionOfAStatementExceptAtAGate(Protocol protocol, int expectedVariant) {
        PointMatcher matcher = new PointMatcher("workflow-1");
        Message insert = new Message(
                0,
                0,
                "store",
                0,
                0,
                0,
                protocol,
                Message.Kind.REQUEST,
                "INSERT",
                Outcome.UNKNOWN,
                0,
                false,
                "INSERT workflow-1");

        assertThat(Stream.of(false, true, true, false, false)
                        .map(isAtGate -> matcher.matchMessage(insert, 0, isAtGate)
                                .getLast()
                                .variant()))
                .containsExactly(null, null, null, expectedVariant, expectedVariant + 1);
    }

    @Test
    void shouldIgnoreHeartbeatThatFallsBetweenRefusalAndRetry() {
        Experiment refusal = BASE.withInjections(List.of(
                new Injection(Point.atStep(Point.Kind.ATTEMPT, 0), ActionKind.ANSWER_UNAVAILABLE, Release.AT_ONCE)));
        Run run = new Run().addExchange(1, "renew", Outcome.ROWS);
        run.faultCount = 1;
        run.addExchange(2, "renew", Outcome.ROWS).addExchange(3, "retry", Outcome.NONE);

        assertThat(formatPoints(extractTrace(refusal, run)))
                .containsExactly("0 REQUEST retry ANY", "0 REPLY retry ANY");
    }

    @ParameterizedTest
    @CsvSource({"claim workflow-1, false", "lock workflow-1, true"})
    void shouldCompareDispatchedClaimWithTracedOne(String dispatchedRequest, boolean expectedToDiffer) {
        Run traced = new Run().addExchange(1, "claim workflow-1", Outcome.ROWS);
        Run dispatched = new Run().addExchange(1, dispatchedRequest, Outcome.ROWS);

        Trace trace = new PointExtractor(idleTraffic)
                .extractTrace(BASE, List.of(traced.observations), dispatched.observations);

        assertThat(trace.dispatchDiffers()).isEqualTo(expectedToDiffer);
    }

    private Trace extractTrace(Experiment base, Run... runs) {
        return new PointExtractor(idleTraffic)
                .extractTrace(base, Stream.of(runs).map(run -> run.observations).toList(), List.of());
    }

    private static List<String> formatPoints(Trace trace) {
        return trace.points().stream()
                .map(point -> point.step() + " " + point.kind() + " " + point.shape() + " " + point.filter())
                .toList();
    }

    private static Message createMessage(
            long connectionId, long transaction, Message.Kind kind, String shape, Outcome outcome, String content) {
        return new Message(
                0, 0, "store", connectionId, 0, transaction, Protocol.RESP, kind, shape, outcome, 0, false, content);
    }
}
