package dev.effectcert.experiment.interpreter;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.cell.api.CellFault;
import dev.effectcert.experiment.cell.api.CellListener;
import dev.effectcert.experiment.cell.api.CellWorkflow;
import dev.effectcert.experiment.cell.api.HostFault;
import dev.effectcert.experiment.cell.api.SyncHold;
import dev.effectcert.experiment.cell.api.WorkflowSpec;
import dev.effectcert.experiment.trace.IdleTraffic;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.Backend;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.WorkflowStatus;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.HostSpec;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.proxy.MemberLockstep;
import dev.effectcert.proxy.message.Interception;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import dev.effectcert.proxy.message.Protocol;
import dev.effectcert.proxy.message.Rejectability;
import dev.effectcert.proxy.message.ReleasedMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A cell without processes, whose test plays the engine and moves the clock. It runs one experiment or one round. */
final class FakeCell implements Cell, Interception {
    final FakeSyncHold syncHold = new FakeSyncHold();
    /** With these timings a brief hold is 125 ms, a reaction 500 ms, a heartbeat 2,250 ms and an expiry 3,500 ms. */
    static final Plan PLAN = Plan.create(
            1,
            Profiles.load(Profiles.QUICK),
            new Manifest(
                    "engine",
                    null,
                    Guarantee.EFFECTIVELY_ONCE,
                    List.of("."),
                    List.of(),
                    new Timings(
                            Duration.ofSeconds(2),
                            Duration.ofSeconds(10),
                            Duration.ofSeconds(1),
                            Duration.ofSeconds(3),
                            null),
                    new HostSpec(List.of("host"), Map.of(), 2, Duration.ofSeconds(5)),
                    List.of()));

    final FakeRecorder recorder = new FakeRecorder();
    /** What the experiment asked of the cell, such as "pause 1", "heal pause 1" and "submit 0 to 2". */
    final List<String> calls = new ArrayList<>();

    final FakeLockstep lockstep = new FakeLockstep();

    final List<HostFault> faults = new ArrayList<>();
    final List<Message> heldMessages = new ArrayList<>();
    final List<List<String>> releasedRounds = new ArrayList<>();
    final List<CellWorkflow> workflows = new ArrayList<>();
    final IdleTraffic idleTraffic = new IdleTraffic();
    final Set<Integer> unavailableHosts = new HashSet<>();
    final Set<Integer> completedWorkflows = new HashSet<>();
    /** In a round, that of the first experiment. */
    final Interpreter interpreter;

    CompletableFuture<Boolean> faultApplication = CompletableFuture.completedFuture(true);
    CompletableFuture<Boolean> faultHealing = CompletableFuture.completedFuture(true);
    CompletableFuture<Boolean> clockShift = CompletableFuture.completedFuture(true);
    int connectionCount = 2;
    boolean isFaultReverted = true;
    boolean isCompleted;
    boolean hasMemberLinks = true;
    NodeId servingMember = NodeId.ofMember("store", 0);
    Rejectability rejectability = Rejectability.REJECTABLE;
    boolean hasOneConnection;
    private final CellListener listener;
    private final MessageInterceptor interceptor;
    private final BooleanSupplier advance;
    int interceptorCount;
    private long messageCount;

    static final class Response implements PendingResponse {
        String state = "held";
        boolean isOpen = true;

        @Override
        public boolean isConnectionOpen() {
            return isOpen;
        }

        @Override
        public void sendResponse() {
            state = "sent";
        }

        @Override
        public void failBody() {
            state = "failed";
        }

        @Override
        public void closeConnection() {
            state = "closed";
        }

        @Override
        public void dropAck() {
            state = "dropped";
        }

        @Override
        public void refuseRequest(String problem) {
            state = problem;
        }
    }

    FakeCell(Injection... injections) {
        this(Precondition.NONE, injections);
    }

    FakeCell(Precondition precondition, Injection... injections) {
        this(WorkflowShape.TWO_STEPS, precondition, injections);
    }

    FakeCell(WorkflowShape shape, Precondition precondition, Injection... injections) {
        this(new HoldTimes(PLAN), /* isTraced= */ false, shape, precondition, injections);
    }

    FakeCell(Duration redeliveryHorizon, Injection... injections) {
        this("redeliveryHorizon", redeliveryHorizon, injections);
    }

    FakeCell(String timingName, Duration timing, Injection... injections) {
        this(
                createHoldTimes(timingName, timing),
                /* isTraced= */ false,
                WorkflowShape.TWO_STEPS,
                Precondition.NONE,
                injections);
    }

    FakeCell(
            String timingName,
            @Nullable Duration timing,
            WorkflowShape shape,
            Precondition precondition,
            Injection... injections) {
        this(createHoldTimes(timingName, timing), /* isTraced= */ false, shape, precondition, injections);
    }

    private FakeCell(
            HoldTimes times,
            boolean isTraced,
            WorkflowShape shape,
            Precondition precondition,
            Injection... injections) {
        idleTraffic.addIdleMessage(createMessage(0, Message.Kind.REQUEST, "poll"));
        Experiment experiment = new Experiment(shape, precondition, List.of(injections));
        interpreter = new Interpreter(this, times, idleTraffic, experiment, isTraced);
        listener = interpreter;
        interceptor = interpreter;
        advance = interpreter::advanceExperiment;
        interpreter.advanceExperiment();
    }

    FakeCell(List<Experiment> experiments, Function<Point, Approach> approaches) {
        idleTraffic.addIdleMessage(createMessage(0, Message.Kind.REQUEST, "poll"));
        Round round =
                new Round(this, new HoldTimes(PLAN), idleTraffic, experiments, (_, point) -> approaches.apply(point));
        interpreter = round.findInterpreter(0);
        listener = round;
        interceptor = round;
        advance = round::advanceRound;
        round.advanceRound();
    }

    /** Its {@code recoveryDeadline} is shorter than a long timer, and than the hold of a second branch. */
    static FakeCell traceWorkflow(WorkflowShape shape) {
        return new FakeCell(
                createHoldTimes("recoveryDeadline", Duration.ofSeconds(4)),
                /* isTraced= */ true,
                shape,
                Precondition.NONE);
    }

    static FakeCell traceFault(Injection fault) {
        return new FakeCell(
                new HoldTimes(PLAN), /* isTraced= */ true, WorkflowShape.TWO_STEPS, Precondition.NONE, fault);
    }

    /** Returns whether the experiment has ended. */
    boolean advanceClock(int durationMs) {
        boolean hasEnded = advance.getAsBoolean();
        long startNs = recorder.timeNs;
        for (int elapsedMs = 10; elapsedMs <= durationMs; elapsedMs += 10) {
            recorder.timeNs = startNs + Duration.ofMillis(elapsedMs).toNanos();
            hasEnded = advance.getAsBoolean();
        }
        return hasEnded;
    }

    /** The first word of {@code content} is the request's shape. */
    Decision sendRequest(int host, String content) {
        return sendMessage(createMessage(host, Message.Kind.REQUEST, content));
    }

    Decision sendReply(int host) {
        return sendReply(host, "reply");
    }

    Decision sendReply(int host, String content) {
        return sendMessage(createMessage(host, Message.Kind.REPLY, content));
    }

    private Decision sendMessage(Message message) {
        Decision decision = interceptor.interceptMessage(message);
        if (decision == Decision.HOLD) {
            heldMessages.add(message);
        }
        return decision;
    }

    Response enterGate(int host, int step) {
        Response response = new Response();
        listener.onGateEntry(getSender(host), step, "execution", response);
        return response;
    }

    Optional<Refusal> sendAttempt(int host, int step) {
        return listener.chooseRefusal(createAttempt(host, step));
    }

    Response storeEffect(int host, int step) {
        Response ack = new Response();
        listener.onAttemptStored(createAttempt(host, step), ack);
        return ack;
    }

    <T> List<T> listEvents(Class<T> type) {
        return recorder.events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    private static HoldTimes createHoldTimes(String timingName, @Nullable Duration timing) {
        ObjectNode manifest = Json.MAPPER.valueToTree(PLAN.getManifest());
        manifest.withObject("timings").set(timingName, Json.MAPPER.valueToTree(timing));
        return new HoldTimes(Plan.create(1, PLAN.getProfile(), Json.MAPPER.convertValue(manifest, Manifest.class)));
    }

    private Attempt createAttempt(int host, int step) {
        return new Attempt(step, getSender(host), "logical", "delivery", "execution-" + host, "");
    }

    private Message createMessage(int host, Message.Kind kind, String content) {
        long id = messageCount++;
        return new Message(
                id,
                host,
                "store",
                OptionalInt.empty(),
                hasOneConnection ? 0 : id,
                id,
                id,
                Protocol.RESP,
                kind,
                content.split(" ", 2)[0],
                Message.Outcome.UNKNOWN,
                recorder.timeNs,
                false,
                content,
                kind == Message.Kind.REQUEST ? rejectability : Rejectability.NEVER,
                /* isCall= */ false);
    }

    private CellFault injectFault(String name, int host) {
        calls.add(name);
        unavailableHosts.add(host);
        int id = calls.size();
        return new CellFault() {
            @Override
            public Fault getFault() {
                return Fault.createForMembers(id, Fault.Kind.CRASH, Fault.Role.MEMBER, 0, 0, 0);
            }

            @Override
            public CompletableFuture<Boolean> getApplication() {
                return faultApplication;
            }

            @Override
            public boolean isReverted() {
                return isFaultReverted;
            }

            @Override
            public CompletableFuture<?> healFault() {
                calls.add("heal " + name);
                return faultHealing.thenApply(_ -> unavailableHosts.remove(host));
            }
        };
    }

    @Override
    public Manifest getManifest() {
        return PLAN.getManifest();
    }

    @Override
    public Duration getStallThreshold() {
        return PLAN.getStallThreshold();
    }

    @Override
    public int getHostCount() {
        return 3;
    }

    @Override
    public Recorder getRecorder() {
        return recorder;
    }

    @Override
    public Interception getInterception() {
        return this;
    }

    @Override
    public void setListener(CellListener listener) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setInterceptor(MessageInterceptor interceptor) {
        // Each observer gets one request, whose shape tells which it was.
        var _ = interceptor.interceptMessage(createMessage(0, Message.Kind.REQUEST, "request-" + interceptorCount++));
    }

    @Override
    public CompletableFuture<List<ReleasedMessage>> releaseMessages(Collection<Message> messages) {
        heldMessages.removeAll(messages);
        releasedRounds.add(messages.stream()
                .map(message -> message.shape() + " of " + message.host())
                .toList());
        return CompletableFuture.completedFuture(messages.stream()
                .map(message -> new ReleasedMessage(message, 0, true))
                .toList());
    }

    @Override
    public CompletableFuture<Integer> dropMessages(Collection<Message> messages) {
        calls.add("drop " + messages.stream().map(Message::content).toList());
        return CompletableFuture.completedFuture(
                (int) messages.stream().map(Message::connectionId).distinct().count());
    }

    @Override
    public CompletableFuture<List<ReleasedMessage>> releaseAllMessages() {
        return releaseMessages(List.copyOf(heldMessages));
    }

    @Override
    public CellWorkflow declareWorkflow(WorkflowSpec spec) {
        int firstStep = workflows.stream().mapToInt(CellWorkflow::stepCount).sum();
        workflows.add(new CellWorkflow(workflows.size(), "workflow-" + workflows.size(), firstStep, spec.stepCount()));
        return workflows.getLast();
    }

    @Override
    public CompletableFuture<Boolean> submitWorkflow(CellWorkflow workflow, int host) {
        calls.add("submit " + workflow.index() + " to " + host);
        return CompletableFuture.completedFuture(isHostAvailable(host));
    }

    @Override
    public CompletableFuture<Boolean> dispatchWorkflow(CellWorkflow workflow, int host) {
        calls.add("dispatch " + workflow.index() + " to " + host);
        return CompletableFuture.completedFuture(isHostAvailable(host));
    }

    @Override
    public CompletableFuture<Boolean> signalWorkflow(CellWorkflow workflow, int host) {
        calls.add("signal to " + host);
        return CompletableFuture.completedFuture(isHostAvailable(host));
    }

    @Override
    public CompletableFuture<Boolean> deleteSchedule(CellWorkflow workflow, int host) {
        calls.add("delete on " + host);
        return CompletableFuture.completedFuture(isHostAvailable(host));
    }

    @Override
    public CompletableFuture<Optional<WorkflowStatus>> queryStatus(CellWorkflow workflow, int host) {
        calls.add("status");
        return CompletableFuture.completedFuture(Optional.of(
                new WorkflowStatus(isCompleted || completedWorkflows.contains(workflow.index()), List.of())));
    }

    @Override
    public Sender getSender(int host) {
        return new Sender(host, 1);
    }

    @Override
    public boolean isHostAvailable(int host) {
        return !unavailableHosts.contains(host);
    }

    @Override
    public CellFault injectFault(HostFault fault) {
        faults.add(fault);
        return injectFault(fault.kind().name().toLowerCase(Locale.ROOT) + " " + fault.host(), fault.host());
    }

    @Override
    public void deployNewBuild(int host) {
        calls.add("deploy " + host);
    }

    @Override
    public CellFault crashServices(int step) {
        return injectFault("crash services", -1);
    }

    @Override
    public SyncHold holdServiceSyncs() {
        return syncHold;
    }

    @Override
    public NodeId getServingMember(int host) {
        return servingMember;
    }

    @Override
    public NodeId getServingMember(Backend backend) {
        return NodeId.ofMember(backend.service(), 1);
    }

    @Override
    public MemberLockstep startMemberLockstep(CellWorkflow workflow) {
        return lockstep;
    }

    @Override
    public boolean hasMemberLinks() {
        return hasMemberLinks;
    }

    @Override
    public CellFault injectMemberFault(Fault.Kind kind, @Nullable NodeId member, @Nullable Backend backend, int step) {
        return injectFault(
                kind
                        + (member == null ? " of all members" : " of member " + member.index())
                        + (backend == null ? "" : " of " + backend.service()),
                -1);
    }

    @Override
    public CellFault withholdAck(Sender sender, int step, PendingResponse ack) {
        return injectFault("withhold " + sender.host(), sender.host());
    }

    @Override
    public CompletableFuture<Boolean> shiftHostClock(int host, Duration offset) {
        calls.add("shift %d by %d ms".formatted(host, offset.toMillis()));
        return clockShift;
    }

    @Override
    public CompletableFuture<Boolean> shiftAllClocks(Duration offset, Duration delay) {
        calls.add("shift all by %d h after %d ms".formatted(offset.toHours(), delay.toMillis()));
        return clockShift;
    }

    @Override
    public CompletableFuture<Integer> resetConnections(int host) {
        return CompletableFuture.completedFuture(connectionCount);
    }
}
