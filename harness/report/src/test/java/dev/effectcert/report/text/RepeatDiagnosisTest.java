package dev.effectcert.report.text;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ActionReleased;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.ExperimentEvent.ObservedRequest;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.MemberEvent.MemberServed;
import dev.effectcert.evidence.event.PowerEvent.PowerLost;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.StepHistory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepeatDiagnosisTest {
    private static final long WAIT_NS = 3_000_000_000L;

    private final List<StepHistory.Entry> entries = new ArrayList<>();
    private final List<Fault> faults = new ArrayList<>();
    private final List<StoreRequest> requests = new ArrayList<>();
    private int pointCount;
    private long timeNs;

    /** In a script, a word's last character is its host, and {@code >} begins a request. An experiment consists of {@code ACTION@POINT@STEP} terms. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            MISSING_FENCE           | false | PAUSE_HOST@GATE@0       | begin0 point0 PAUSE0 wait0 begin1 send1 send0
            FENCE_CHECKED_TOO_EARLY | false | DELAY_MESSAGE@REPLY@0   | begin0 point0 wait0 begin1 held0 send0 send1
            STALE_READ              | true  | DELAY_MESSAGE@REPLY@0   | point1 begin0 send0 wait0 held1 begin1 send1
            DISPLACED_OWNER_CONTINUES | true | PAUSE_HOST@GATE@1      | point0 PAUSE0 wait0 begin1 send1 begin0 send0
            RERUN_AFTER_CRASH       | false | CRASH_HOST@EFFECT@0     | begin0 send0 point0 CRASH0 wait0 begin1 send1
            RECOVERY_REPLAYS_FINISHED_STEP | true | CRASH_HOST@GATE@1 | begin0 send0 point0 CRASH0 wait0 begin1 send1
            NON_ATOMIC_TAKEOVER     | true  | CRASH_HOST@GATE@0       | begin0 point0 CRASH0 wait0 begin1 begin2 send1 send2
            STALE_OWNER_WRITE   | true | PAUSE_HOST@GATE@0 | begin0 point0 PAUSE0 wait0 >CLAIM1 begin1 >FAIL0 send0 >CLAIM2 begin2 send2 send1
            NON_ATOMIC_TAKEOVER | true | PAUSE_HOST@GATE@0 | begin0 point0 PAUSE0 wait0 >CLAIM1 >CLAIM2 begin1 >FAIL0 send0 begin2 send2 send1
            NON_ATOMIC_TAKEOVER | true | PAUSE_HOST@GATE@0 | begin0 point0 PAUSE0 wait0 >CLAIM1 begin1 >FAIL?0 send0 >CLAIM2 begin2 send2 send1
            STORE_LOST_DATA | false | CRASH_HOST@EFFECT@0 CRASH_SERVICES@PREVIOUS_FAULT@0 | begin0 send0 point0 CRASH0 point0 outage0 wait0 begin1 send1
            RETRY_RERUNS_BODY | false | CRASH_HOST@EFFECT@0 ANSWER_UNAVAILABLE@ATTEMPT@0 | begin0 send0 point0 CRASH0 wait0 point1 refused1 begin1 send1
            UNSYNCED_WRITE          | true  | CRASH_SERVICES@COMPLETION@0 | begin0 send0 complete0 point0 outage0 power0 begin1 send1
            FAILOVER_LOST_WRITE | true | CRASH_MEMBER@COMPLETION@0 | served0 begin0 send0 complete0 point0 member0 served1 begin1 send1
            STORE_REOPENED_WORKFLOW | true | CRASH_MEMBER@COMPLETION@0 | served0 begin0 send0 complete0 point0 member0 begin1 send1
            LAGGING_REPLICA_READ | true | HOLD_MEMBER_LINKS@GATE@0 | served0 begin0 point0 send0 CRASH0 wait0 served1 begin1 send1
            CLOCK_COMPARISON | false | SKEW_CLOCK_AHEAD@SUBMISSION@0 CRASH_HOST@EFFECT@0 | point0 begin0 send0 point0 CRASH0 wait0 begin1 send1
            STARTUP_RECOVERY        | true  | RESTART_OTHER_HOST@GATE@0 | begin0 point0 CRASH1 exit1 wait0 begin2 send2 send0
            LEASE_EXPIRED_IN_QUEUE  | true  | OCCUPY_WORKERS@SUBMISSION@0 | point0 wait0 begin0 begin1 send0 send1
            LEASE_NOT_RENEWED       | true  | HOLD_STEP@GATE@0        | begin0 point0 wait0 begin1 send1 send0
            SLOW_STEP_NOT_RECORDED  | true  | HOLD_STEP@GATE@0        | begin0 point0 wait0 send0 wait0 begin1 send1
            RESTART_RERUNS_COMPLETED_STEP | true | CRASH_HOST@COMPLETION@0 | begin0 send0 complete0 point1 CRASH1 exit1 wait0 send1
            PERIODIC_TASK | true | JUMP_WALL_CLOCKS@COMPLETION@0 | begin0 send0 complete0 point0 CRASH1 exit1 wait0 send1
            UNSAFE_DRAIN            | true  | STOP_HOST@GATE@0        | begin0 point0 STOP0 wait0 begin1 send0 exit0 send1
            """)
    void shouldInferCauseFromExperimentAndHistory(
            LikelyCause expectedCause, boolean excusesLosses, String experiment, String script) {
        assertThat(describeHistory(excusesLosses, experiment, script).cause()).isEqualTo(expectedCause);
    }

    @Test
    void shouldShowTheUnfencedWriteOfAnOwnerThatDeliversLast() {
        FindingHistory history = describeHistory(
                false,
                "PAUSE_HOST@GATE@0",
                ">CLAIM0 begin0 point0 PAUSE0 wait0 >CLAIM1 begin1 >COMMIT1 send1 >COMMIT0 send0 >DONE0");

        assertThat(history.cause()).isEqualTo(LikelyCause.MISSING_FENCE);
        assertThat(history.causalRequests().getLast())
                .returns("host 0", StepEvent::formatActor)
                .extracting(StepEvent::description)
                .asString()
                .contains("COMMIT");
    }

    @Test
    void shouldNumberBothClaimsAndTheWriteOfTheDisplacedOwner() {
        FindingHistory history = describeHistory(
                true,
                "PAUSE_HOST@GATE@0",
                ">CLAIM0 begin0 point0 PAUSE0 wait0 >CLAIM1 begin1 >FAIL0 send0 >CLAIM2 begin2 send2 >DONE2 send1");

        assertThat(history.causalRequests())
                .map(request -> request.label() + ": " + request.formatActor() + " " + request.description())
                .satisfiesExactly(
                        claim -> assertThat(claim).startsWith("request 1: host 1 sent \"CLAIM\""),
                        write -> assertThat(write)
                                .startsWith("request 2: host 0 sent \"FAIL\"")
                                .contains("another host had taken"),
                        claim -> assertThat(claim).startsWith("request 3: host 2 sent \"CLAIM\""));
        assertThat(history.requests()).hasSize(5);
        assertThat(history.requests().get(2).description()).endsWith("(request 2)");
    }

    @Test
    void shouldListHoldBeforeTheTakeoverThatItCaused() {
        FindingHistory history =
                describeHistory(false, "DELAY_MESSAGE@REPLY@0", "begin0 point0 wait0 begin1 held0 send0 send1");

        assertThat(history.story())
                .containsSubsequence("then had the reply to \"READ\" delayed", "host 1 began it again");
        assertThat(history.events()).map(StepEvent::offsetNs).isSorted();
    }

    @Test
    void shouldNameTheMemberThatAFaultHit() {
        assertThat(describeHistory(true, "CRASH_MEMBER@EFFECT@0", "begin0 send0 point0 member0 begin1 send1")
                        .story())
                .contains("service store was killed and stayed down");
    }

    private FindingHistory describeHistory(boolean excusesLosses, String experiment, String script) {
        List<Injection> injections = Stream.of(experiment.split(" ", -1))
                .map(term -> term.split("@", -1))
                .map(parts -> new Injection(
                        Point.atStep(Point.Kind.valueOf(parts[1]), Integer.parseInt(parts[2])),
                        ActionKind.valueOf(parts[0]),
                        Release.AT_ONCE))
                .toList();
        addEvent(new ExperimentStarted(new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, injections)));
        for (String word : script.split(" ", -1)) {
            int hostIndex = word.length() - 1;
            Sender sender = new Sender(word.charAt(hostIndex) - '0', 1);
            if (word.startsWith(">")) {
                addRequest(word.substring(1, hostIndex), sender.host());
            } else {
                addEvent(createEvent(word.substring(0, hostIndex), sender));
            }
        }
        Plan runPlan = Plan.create(
                1, Profiles.load(Profiles.QUICK), Manifests.load(Path.of("../../engines/reference/engine.yaml")));
        Plan plan = runPlan.createCellPlan(new HostGroup(0, 0, 3), runPlan.getWorkflows(), faults, new TreeSet<>());
        Reason reason = excusesLosses ? Reason.UNJUSTIFIED_REPEAT : Reason.REPEATED_EFFECT;
        return FindingHistory.diagnoseEvents(
                new Finding(reason, 0, "", List.of()),
                plan,
                "",
                StepDescriber.describeHistory(plan, new StepHistory(0, entries)),
                "",
                requests,
                null);
    }

    /** The request's shape is its name. One whose name ends with a question mark changed no row. */
    private void addRequest(String name, int host) {
        timeNs += 1_000_000;
        ObservedRequest.Reply reply = name.endsWith("?") ? ObservedRequest.Reply.EMPTY : ObservedRequest.Reply.ROWS;
        requests.add(CellHistories.describeRequest(
                entries.getFirst().record(), new ObservedRequest(host, name, reply, 1, timeNs, timeNs), 0));
    }

    private Event createEvent(String name, Sender sender) {
        return switch (name) {
            case "begin" -> new GateEntered(0, sender, "E" + sender.host());
            case "send" -> new Attempt(0, sender, "L", "D" + sender.host(), "E" + sender.host(), "");
            case "refused" -> new AttemptRefused(0, sender, "L", "D", "E", Refusal.UNAVAILABLE);
            case "point" -> new PointReached(pointCount++, sender.host());
            case "held" -> new MessageHeld(sender, "READ", false, false, 0, false, WAIT_NS);
            case "complete" -> new WorkflowCompleted(0, List.of());
            case "exit" -> new HostExited(sender, 137, true);
            case "power" -> new PowerLost(NodeId.ofMember("store", 0), 100, 0);
            case "outage" -> startFault(Fault.Kind.CRASH, Fault.Role.SERVICES, List.of());
            // Each host is served by the member of its own index.
            case "served" -> new MemberServed(NodeId.ofHost(sender.host()), NodeId.ofMember("store", sender.host()), 0);
            case "member" -> {
                faults.add(Fault.createForMembers(faults.size(), Fault.Kind.CRASH, Fault.Role.MEMBER, 0, 0, 0));
                yield new FaultStarted(faults.size() - 1, List.of(), NodeId.ofMember("store", sender.host()));
            }
            case "wait" -> {
                timeNs += WAIT_NS;
                yield new ActionReleased(0, false);
            }
            default -> startFault(Fault.Kind.valueOf(name), Fault.Role.HOST_SET, List.of(sender));
        };
    }

    private Event startFault(Fault.Kind kind, Fault.Role role, List<Sender> targets) {
        faults.add(new Fault(faults.size(), kind, Fault.Anchor.WORKFLOW_STARTED, role, 0, 0, List.of(), null, 0));
        return new FaultStarted(faults.size() - 1, targets);
    }

    private void addEvent(Event event) {
        timeNs += 1_000_000;
        entries.add(
                new StepHistory.Entry(new EvidenceRecord(new RecordId(0, entries.size()), timeNs, event), timeNs, 0));
    }
}
