package dev.effectcert.report.html;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.report.text.FindingHistory;
import dev.effectcert.report.text.LikelyCause;
import dev.effectcert.report.text.StepEvent;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.StepHistory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class FindingViewTest {
    private static final Sender OWNER = new Sender(1, 1);
    private static final Sender RIVAL = new Sender(2, 1);

    private final List<StepHistory.Entry> entries = new ArrayList<>();
    private final List<Fault> faults = new ArrayList<>();

    @Test
    void shouldDrawLaterStartAtItsOwnTimeAndAsTheRepeat() {
        startExecution(15, OWNER);
        startExecution(4015, RIVAL);
        sendEffect(4020, RIVAL);
        sendEffect(5000, OWNER);

        FindingView view = createView(Reason.UNJUSTIFIED_REPEAT);

        assertThat(view.diagram().listStrips(12).getFirst().columns())
                .map(column -> column.event().formatTime())
                .startsWith("0.0 ms", "4.000 s");
        assertThat(view.listEffects())
                .extracting(StepEvent::kind, StepEvent::formatActor)
                .containsExactly(tuple(StepEvent.Kind.EFFECT, "host 1"), tuple(StepEvent.Kind.REPEAT, "host 2"));
        assertThat(view.history().cause()).isEqualTo(LikelyCause.LEASE_NOT_RENEWED);
    }

    @Test
    void shouldNarrateMissingFence() {
        startExecution(0, OWNER);
        startFault(100, Fault.Kind.PAUSE, Fault.Role.HOST_SET, OWNER);
        startExecution(2000, RIVAL);
        sendEffect(2010, RIVAL);
        addEvent(3100, new FaultHealed(0));
        sendEffect(3110, OWNER);

        FindingHistory history = createView(Reason.REPEATED_EFFECT).history();

        assertThat(history.story())
                .isEqualTo(
                        "Host 1 began the step, then was paused for 3.0 s; host 2 began it again 2.0 s later, then sent the effect; host 1 sent the effect too.");
        assertThat(history.cause()).isEqualTo(LikelyCause.MISSING_FENCE);
    }

    @Test
    void shouldDrawCrashOfStoreOnItsOwnRowAndBlameIt() {
        sendEffect(0, OWNER);
        addEvent(50, new WorkflowCompleted(0, List.of()));
        startFault(100, Fault.Kind.CRASH, Fault.Role.SERVICES);
        sendEffect(2000, RIVAL);

        FindingView view = createView(Reason.REPEATED_EFFECT);

        assertThat(view.diagram().listRowLabels()).containsExactly("harness", "host 1", "host 2", "services");
        assertThat(view.history().cause()).isEqualTo(LikelyCause.STORE_REOPENED_WORKFLOW);
    }

    @Test
    void shouldCountEveryLostDispatchInDiagram() {
        for (int dispatch = 0; dispatch < 34; dispatch++) {
            addEvent(100L * dispatch, new Dispatched(0, dispatch, RIVAL.host(), -1));
            addEvent(100L * dispatch, new ClaimReported(0, dispatch, RIVAL, false, false));
        }

        assertThat(createView(Reason.LOST_EFFECT)
                        .diagram()
                        .listStrips(12)
                        .getFirst()
                        .marks())
                .map(StepDiagram.Mark::count)
                .containsExactly(34);
    }

    @Test
    void shouldBlameRefusalForLostEffect() {
        addEvent(0, new AttemptRefused(0, OWNER, "L", "D", "E", Refusal.TOO_MANY_REQUESTS));
        addEvent(50, new WorkflowCompleted(0, List.of()));

        FindingHistory history = createView(Reason.LOST_EFFECT).history();

        assertThat(history.story()).contains("status 429").endsWith("no effect of the step was ever applied.");
        assertThat(history.cause()).isEqualTo(LikelyCause.REFUSAL_IGNORED);
    }

    private void startExecution(long timeMs, Sender sender) {
        addEvent(timeMs, new GateEntered(0, sender, "E" + sender.host()));
    }

    private void sendEffect(long timeMs, Sender sender) {
        addEvent(timeMs, new Attempt(0, sender, "L", "D" + sender.host(), "E" + sender.host(), ""));
    }

    private void startFault(long timeMs, Fault.Kind kind, Fault.Role role, Sender... targets) {
        addEvent(timeMs, new FaultStarted(faults.size(), List.of(targets)));
        faults.add(new Fault(faults.size(), kind, Fault.Anchor.AFTER_CLAIM, role, 0, 0, List.of(), null, 0));
    }

    private void addEvent(long timeMs, Event event) {
        long timeNs = timeMs * 1_000_000;
        entries.add(
                new StepHistory.Entry(new EvidenceRecord(new RecordId(0, entries.size()), timeNs, event), timeNs, 0));
    }

    private FindingView createView(Reason reason) {
        Plan runPlan = Plan.create(
                1, Profiles.load(Profiles.QUICK), Manifests.load(Path.of("../../engines/reference/engine.yaml")));
        Plan plan = runPlan.createCellPlan(new HostGroup(0, 0, 3), runPlan.getWorkflows(), faults, new TreeSet<>());
        return FindingView.create(
                FindingHistory.describeHistory(
                        new Finding(reason, 0, "", List.of()), plan, "", new StepHistory(0, entries)),
                List.of());
    }
}
