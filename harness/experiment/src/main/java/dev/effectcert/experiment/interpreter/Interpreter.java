package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.ExperimentEvent.ActionInapplicable;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.action.ActionContext;
import dev.effectcert.experiment.action.Trigger;
import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.cell.api.CellListener;
import dev.effectcert.experiment.cell.api.CellWorkflow;
import dev.effectcert.experiment.interpreter.state.BackgroundWorkflows;
import dev.effectcert.experiment.interpreter.state.Gate;
import dev.effectcert.experiment.interpreter.state.MessageHolds;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.experiment.interpreter.state.TestedSchedule;
import dev.effectcert.experiment.interpreter.state.TestedWorkflow;
import dev.effectcert.experiment.trace.IdleTraffic;
import dev.effectcert.experiment.trace.Observation;
import dev.effectcert.experiment.trace.PointMatcher;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Runs one experiment on a cell. It reads time only from the cell's recorder: the cell's events and
 * calls of {@link #advanceExperiment} drive it, under its lock.
 */
final class Interpreter implements CellListener, MessageInterceptor {
    static final long TICK_MS = 50;
    /** While a host waits at a point or in a round of a race. */
    static final long PROMPT_TICK_MS = 10;

    private static final int SECOND_BRANCH = 2;

    private record StoredEffect(Attempt attempt, PendingResponse ack, Stopwatch age) {}

    private final Cell cell;

    private final HoldTimes times;
    private final int firstHost;
    private final boolean isTraced;
    /** Branches that left their gates together would interleave their messages and effects differently in each run. */
    private final boolean tracesBranches;
    /** A status request may itself recover a step that looks stuck. Beside a fault, its delay would be noise. */
    private final boolean pollsSlowStep;

    private final Siblings siblings;
    private final MessageHolds holds;
    private final TestedWorkflow workflow;
    private final BackgroundWorkflows background;
    private final Setup setup;
    private final WaitDriver waits;
    private final TracedRecovery recovery;
    private final PointMatcher matcher;
    private final Stopwatch sinceProgress;
    private final Stopwatch sinceEffect;
    private final InjectionSequence injections;
    private final List<Observation> observations = new ArrayList<>();
    /** By step, the age of its first gate entry since the last point. */
    private final Map<Integer, Stopwatch> entryAges = new HashMap<>();

    private final Map<Integer, Integer> entryCountsByHost = new HashMap<>();
    private final List<StoredEffect> earlyEffects = new ArrayList<>();
    private boolean hasStarted;
    private boolean hasEnded;

    private int lastExecutor = TestedWorkflow.FIRST_HOST;

    /** If {@code isTraced}, it keeps its observations, and holds each gate after the last fault past a heartbeat. */
    Interpreter(Cell cell, HoldTimes times, IdleTraffic idleTraffic, Experiment experiment, boolean isTraced) {
        this(
                cell,
                times,
                new MessageHolds(cell, idleTraffic),
                new BackgroundWorkflows(cell),
                Siblings.NONE,
                experiment,
                isTraced);
    }

    Interpreter(
            Cell cell,
            HoldTimes times,
            MessageHolds holds,
            BackgroundWorkflows background,
            Siblings siblings,
            Experiment experiment,
            boolean isTraced) {
        this.cell = cell;
        this.holds = holds;
        this.background = background;
        this.siblings = siblings;
        this.times = times;
        firstHost = experiment.computeFirstHost();
        this.isTraced = isTraced;
        tracesBranches = isTraced && experiment.workflow().branched();
        injections = new InjectionSequence(experiment.injections(), siblings);
        boolean awaitsDispatch = experiment.precondition() == Precondition.CONTENDED
                || experiment.injections().stream()
                        .anyMatch(injection -> injection.action() == ActionKind.DISPATCH_TO_RIVALS);
        pollsSlowStep = experiment.workflow().waitKind() == null
                && experiment.injections().stream().allMatch(injection -> injection.action() == ActionKind.HOLD_STEP);
        workflow = TestedWorkflow.create(cell, times, experiment.workflow(), awaitsDispatch);
        waits = new WaitDriver(experiment.workflow().waitKind(), times, workflow, injections, cell.getRecorder());
        recovery = new TracedRecovery(experiment);
        setup = new Setup(experiment, isTraced, times, background, cell.getHostCount());
        matcher = new PointMatcher(workflow.getDeclaration().id());
        sinceProgress = new Stopwatch(cell.getRecorder());
        sinceEffect = new Stopwatch(cell.getRecorder());
    }

    /** Blocks until the experiment has ended. */
    synchronized void runInRealTime() throws InterruptedException {
        while (!advanceExperiment()) {
            wait(isTimeCritical() ? PROMPT_TICK_MS : TICK_MS);
        }
    }

    synchronized boolean isTimeCritical() {
        return injections.streamStarted().anyMatch(ActiveInjection::isTimeCritical);
    }

    /** Does whatever is due, and returns whether the experiment has ended. It then holds nothing. */
    synchronized boolean advanceExperiment() {
        if (hasEnded) {
            return true;
        }
        background.retrySubmissions();
        if (!hasStarted) {
            if (!setup.advanceBackground()
                    || injections
                            .findParticipant()
                            .filter(Participant::holdsSubmission)
                            .isPresent()) {
                return false;
            }
            hasStarted = true;
            if (siblings.getBatchIndex() != null) {
                sinceProgress.restart();
                sinceEffect.restart();
            }
            passPoint(Point.SUBMISSION, new Trigger(cell.getSender(lastExecutor)));
        }
        setup.pollSettledGate(workflow.getEffectCount(), sinceEffect).ifPresent(gate -> {
            workflow.openGates(other -> setup.isWaitingSibling(other, gate));
            passGate(gate);
        });
        injections.streamStarted().forEach(ActiveInjection::advanceInjection);
        if (isAwaited(Point.PREVIOUS_FAULT)
                || (isAwaited(Point.WAIT) && waits.isAtWaitPoint())
                || (isAwaited(Point.WAIT_END) && waits.isAtWaitEnd())) {
            startInjection(new Trigger(cell.getSender(lastExecutor)));
        }
        List<StoredEffect> effects = List.copyOf(earlyEffects);
        earlyEffects.clear();
        effects.forEach(this::passEffect);
        boolean isCompleted = workflow.isCompleted();
        if (isCompleted && injections.streamStarted().allMatch(ActiveInjection::isHealed)) {
            passPoint(Point.COMPLETION, new Trigger(cell.getSender(lastExecutor)));
        }
        advanceClient();
        setup.finishBurst();
        waits.advanceClient();
        workflow.openGates(gate -> !holdsGate(gate));
        endIfDone(isCompleted);
        return hasEnded;
    }

    /** Returns whether the workflow completed, and every point was reached. */
    synchronized boolean hasSucceeded() {
        return workflow.isCompleted() && injections.findNextPoint().isEmpty();
    }

    synchronized boolean awaitsPoint() {
        return !hasEnded && injections.findNextPoint().isPresent();
    }

    /** Lets the workflow run to its end, with no injection but those that have started. */
    synchronized void cancelInjections() {
        injections.cancelRemaining();
    }

    synchronized void recordInapplicability(int injectionIndex, String cause) {
        cell.getRecorder().recordEvent(new ActionInapplicable(injectionIndex, cause, siblings.getBatchIndex()));
    }

    synchronized long countUnreleasedFaults() {
        return injections.streamStarted().filter(ActiveInjection::awaitsRelease).count();
    }

    synchronized boolean awaitsSharedRelease() {
        return injections.streamStarted().anyMatch(ActiveInjection::awaitsSharedRelease);
    }

    synchronized boolean hasUnhealedFault() {
        return injections.streamStarted().anyMatch(injection -> !injection.isApplying() && !injection.isHealed());
    }

    synchronized boolean affectsHost(int host) {
        return injections.streamStarted().anyMatch(injection -> injection.affectsHost(host));
    }

    synchronized int countGateEntries(int host) {
        return entryCountsByHost.getOrDefault(host, 0);
    }

    synchronized List<Gate> listHeldGates() {
        return workflow.listHeldGates();
    }

    CellWorkflow getWorkflow() {
        return workflow.getDeclaration();
    }

    synchronized List<Observation> listObservations() {
        return List.copyOf(observations);
    }

    @Override
    public synchronized Decision interceptMessage(Message message) {
        if (!hasStarted || hasEnded) {
            return Decision.PASS;
        }
        holds.noteMessage(message);
        Trigger trigger = new Trigger(cell.getSender(message.host()), message, null);
        boolean isPeriodic =
                workflow instanceof TestedSchedule || !workflow.listHeldGates().isEmpty();
        Optional<ActiveInjection> started = passPoints(
                        matcher.matchMessage(message, workflow.getEffectCount(), isPeriodic), trigger)
                .or(() -> findAckPoint(message).flatMap(point -> passPoints(List.of(point), trigger)));
        Decision decision = injections
                .offerToActions(action ->
                        Optional.of(action.interceptMessage(message)).filter(result -> result != Decision.PASS))
                .orElse(Decision.PASS);
        if (decision == Decision.PASS && started.isPresent()) {
            started.get().setTriggerRelease(() -> {
                var _ = holds.releaseMessages(List.of(message));
            });
            return holds.holdMessage(message);
        }
        return decision;
    }

    @Override
    public synchronized void onClaimEntry(Sender sender, int step, Runnable release) {
        Optional<ActiveInjection> started = isTestedStep(step) && isAwaited(Point.CLAIM)
                ? passPoints(List.of(Point.CLAIM), new Trigger(sender))
                : Optional.empty();
        started.ifPresentOrElse(injection -> injection.setTriggerRelease(release), release);
    }

    @Override
    public synchronized void onGateEntry(Sender sender, int step, String executionId, PendingResponse response) {
        if (!isTestedStep(step)) {
            background.enterGate(sender.host(), step, response);
            return;
        }
        if (!workflow.hasGatePoint(step)) {
            response.sendResponse();
            return;
        }
        Gate gate = workflow.holdGate(workflow.toStepIndex(step), sender, response);
        entryAges.putIfAbsent(gate.step(), gate.age());
        entryCountsByHost.merge(sender.host(), 1, Integer::sum);
        setup.observeGate(gate);
        injections.findParticipant().ifPresent(participant -> participant.observeGate(gate));
        recovery.observeGate(gate);
        matcher.observeGate(sender.host(), workflow.getEffectCount());
        injections.streamStarted().forEach(injection -> injection.observeGate(gate));
        passGate(gate);
        workflow.openGates(heldGate -> !holdsGate(heldGate));
        notifyAll();
    }

    @Override
    public synchronized Optional<Refusal> chooseRefusal(Attempt attempt) {
        if (!isTestedStep(attempt.step())) {
            return Optional.empty();
        }
        injections.findParticipant().ifPresent(Participant::observeAttempt);
        Optional<ActiveInjection> started = passAttempt(Point.Kind.ATTEMPT, attempt);
        Optional<Refusal> refusal = injections.offerToActions(action -> action.chooseRefusal(attempt));
        // A refusal cannot be held, so the next point must be awaited before the host sees it.
        started.ifPresent(ActiveInjection::advanceInjection);
        return refusal;
    }

    @Override
    public synchronized void onAttemptStored(Attempt attempt, PendingResponse ack) {
        if (!isTestedStep(attempt.step())) {
            ack.sendResponse();
            return;
        }
        if (workflow.addEffect(workflow.toStepIndex(attempt.step()))) {
            waits.observeEffect();
            sinceEffect.restart();
            sinceProgress.restart();
        }
        passEffect(new StoredEffect(attempt, ack, new Stopwatch(cell.getRecorder())));
    }

    /** A successor can send before the previous fault is confirmed, and any host before its own restart or healing is. Its ack then waits briefly. */
    private void passEffect(StoredEffect effect) {
        Attempt attempt = effect.attempt();
        PendingResponse ack = effect.ack();
        Point point = Point.atStep(
                Point.Kind.EFFECT, attempt.step() - workflow.getDeclaration().firstStep());
        boolean isOwnerResuming = isAwaited(point) && injections.isHealing(attempt.sender());
        if ((isOwnerResuming || injections.awaitsSuccessor(point, attempt.sender()))
                && !(isAwaited(point) && cell.isHostAvailable(attempt.sender().host()))
                && !effect.age().hasReached(times.getSettleTime())) {
            earlyEffects.add(effect);
            return;
        }
        Optional<ActiveInjection> started = passAttempt(Point.Kind.EFFECT, attempt);
        if (injections.offerAck(attempt, ack)) {
            notifyAll();
        } else if (started.isPresent()) {
            started.get().setTriggerRelease(ack::sendResponse);
        } else if (injections
                .findParticipant()
                .filter(participant -> participant.takeAck(workflow.getEffectCount(), ack))
                .isEmpty()) {
            ack.sendResponse();
        }
    }

    /** Returns the awaited point, if it is the one after an ack and {@code message} reaches it. */
    private Optional<Point> findAckPoint(Message message) {
        return injections
                .findNextPoint()
                .filter(point -> point.kind() == Point.Kind.ACK
                        && point.step() < workflow.getEffectCount()
                        && (message.kind() == Message.Kind.REPLY || message.isCall())
                        && message.host() == lastExecutor);
    }

    private boolean isTestedStep(int step) {
        return !hasEnded && workflow.getDeclaration().containsStep(step);
    }

    private void passGate(Gate gate) {
        lastExecutor = gate.sender().host();
        passPoint(Point.atStep(Point.Kind.GATE, gate.step()), new Trigger(gate.sender()));
    }

    private Optional<ActiveInjection> passAttempt(Point.Kind kind, Attempt attempt) {
        lastExecutor = attempt.sender().host();
        Point point = Point.atStep(kind, workflow.toStepIndex(attempt.step()));
        return passPoints(List.of(point), new Trigger(attempt.sender(), null, attempt));
    }

    private void passPoint(Point point, Trigger trigger) {
        var _ = passPoints(List.of(point), trigger);
    }

    /** Notes an event that matches {@code points}, and starts the next injection if it awaits one of them. */
    private Optional<ActiveInjection> passPoints(List<Point> points, Trigger trigger) {
        siblings.observeEvent(points);
        if (isTraced && (trigger.message() == null || !workflow.hasPolledStatus())) {
            observations.add(new Observation(
                    points,
                    trigger.message(),
                    injections.countApplied(),
                    workflow.isAccepted(),
                    !workflow.listHeldGates().isEmpty()));
        }
        // A host can be under one fault only, so a second fault waits for another host, or for the healing.
        // A slow step is no fault of its host, which may recover a step before it is ready. Nor is a refusal.
        boolean isHostFree = injections.countApplied() == 0
                || injections.isNextAction(ActionKind.HOLD_STEP)
                || (points.getFirst().kind() == Point.Kind.ATTEMPT && injections.isHealing(trigger.sender()))
                || cell.isHostAvailable(trigger.sender().host());
        return isHostFree
                        && points.stream().anyMatch(this::isAwaited)
                        && injections
                                .findParticipant()
                                .filter(Participant::skipPoint)
                                .isEmpty()
                ? Optional.of(startInjection(trigger))
                : Optional.empty();
    }

    private ActiveInjection startInjection(Trigger trigger) {
        entryAges.clear();
        notifyAll();
        return injections.startNext(new ActionContext(
                cell,
                times,
                holds,
                workflow,
                background,
                injections.findNextPoint().orElseThrow(),
                trigger));
    }

    private boolean holdsGate(Gate gate) {
        return holdsGateAlone(gate)
                || injections
                        .findParticipant()
                        .filter(participant -> participant.holdsGate(gate))
                        .isPresent();
    }

    /** Returns whether the experiment would hold {@code gate} if it had no siblings. */
    synchronized boolean holdsGateAlone(Gate gate) {
        boolean awaitsHeartbeat = injections
                .findNextPoint()
                .map(point -> needsTracedHold(point, gate))
                .orElse(isTraced
                        && waits.needsTracedHeartbeats(gate.step())
                        && !recovery.hasEndedBefore(gate, workflow.getEffectCount()));
        Stopwatch entryAge = entryAges.get(gate.step());
        Duration hold =
                tracesBranches && gate.step() == SECOND_BRANCH ? times.getSecondBranchHold() : times.getHeartbeatTime();
        return (awaitsHeartbeat && entryAge != null && !entryAge.hasReached(hold))
                || setup.holdsGate(gate)
                || holdsGateForInjection(gate);
    }

    private boolean holdsGateForInjection(Gate gate) {
        return injections.streamStarted().anyMatch(injection -> injection.holdsGate(gate));
    }

    /** The message may be a heartbeat of the running step. With an outbox, that step can be ahead of the effects. */
    private boolean needsTracedHold(Point point, Gate gate) {
        if (!point.kind().isMessage()) {
            return isTraced && point.kind() == Point.Kind.ATTEMPT;
        }
        int effectCount = workflow.getEffectCount();
        return effectCount <= point.step() && point.step() <= Math.max(effectCount, gate.step());
    }

    private boolean isAwaited(Point point) {
        return setup.isComplete()
                && !injections.isApplying()
                && injections
                        .findNextPoint()
                        .filter(next -> next.matchesEvent(point))
                        .isPresent();
    }

    /** A status request can share a statement with a claim, so none is sent while the engine's own messages matter. */
    private void advanceClient() {
        if (!injections.isApplying()) {
            workflow.advanceSubmission(firstHost, times.getSettleTime());
        }
        boolean awaitsMessage = injections
                .findNextPoint()
                .map(point -> point.kind().isMessage())
                .orElse(isTraced);
        boolean mayAbandon = injections.hasRefusedAttempt()
                || (injections.countApplied() > 0 && cell.getManifest().guarantee() == Guarantee.AT_MOST_ONCE);
        // A status request ends a trace's messages, so its own holds and timers do not count towards the timeout.
        // The gate of a crashed owner does, since it stays held until the status shows the completion.
        if (isTraced
                && workflow.listHeldGates().stream()
                        .anyMatch(gate -> entryAges.containsKey(gate.step()) && !holdsGateForInjection(gate))) {
            sinceEffect.restart();
        }
        Duration statusTimeout = isTraced ? waits.getProgressTimeout() : times.getHoldTimeout();
        boolean isStatusDue = workflow.hasLastEffect()
                ? !awaitsMessage
                        || sinceEffect.hasReached(times.getReactionTime().multipliedBy(2))
                : (mayAbandon && !awaitsMessage) || sinceEffect.hasReached(statusTimeout);
        if (isStatusDue || (pollsSlowStep && injections.countApplied() > 0)) {
            workflow.pollStatus(host -> affectsHost(host) || siblings.affectsHost(host));
        }
    }

    private void endIfDone(boolean isCompleted) {
        if (!injections.streamStarted().allMatch(ActiveInjection::isFinished)
                || !workflow.listHeldGates().isEmpty()
                || !earlyEffects.isEmpty()
                || (!isCompleted && siblings.hasActiveFault())) {
            sinceProgress.restart();
        } else if (isCompleted || sinceProgress.hasReached(waits.getProgressTimeout())) {
            // If the other workflows occupy every worker, the tested one gets another chance without them.
            hasEnded = isCompleted || !background.isHoldingGates();
            if (!isCompleted || siblings.getBatchIndex() == null) {
                background.openGates();
            }
            sinceProgress.restart();
        }
    }
}
