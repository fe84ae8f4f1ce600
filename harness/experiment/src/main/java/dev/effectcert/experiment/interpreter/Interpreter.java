package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.ExperimentEvent.ActionInapplicable;
import dev.effectcert.evidence.event.ExperimentEvent.RequestsObserved;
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
import dev.effectcert.experiment.interpreter.state.TestedWorkflow;
import dev.effectcert.experiment.trace.IdleTraffic;
import dev.effectcert.experiment.trace.Observation;
import dev.effectcert.experiment.trace.RequestTranscript;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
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

    private record StoredEffect(Attempt attempt, PendingResponse ack, Stopwatch age) {}

    private final Cell cell;

    private final HoldTimes times;
    private final int firstHost;
    private final boolean hasLateSubmission;
    private final Siblings siblings;
    private final MessageHolds holds;
    private final TestedWorkflow workflow;
    private final RequestTranscript transcript;
    private final BackgroundWorkflows background;
    private final Setup setup;
    private final WaitDriver waits;
    private final PointTracker points;
    private final GateHolds gateHolds;
    private final StatusPolicy statusPolicy;
    private final Stopwatch sinceProgress;
    private final Stopwatch sinceEffect;
    private final InjectionSequence injections;
    private final Map<Integer, Integer> entryCountsByHost = new HashMap<>();
    private final List<StoredEffect> earlyEffects = new ArrayList<>();
    private boolean hasStarted;
    private boolean hasEnded;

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
        hasLateSubmission = experiment.precondition() == Precondition.LATE_SUBMISSION;
        injections = new InjectionSequence(experiment, siblings);
        boolean awaitsDispatch = experiment.precondition() == Precondition.CONTENDED
                || experiment.injections().stream()
                        .anyMatch(injection -> injection.action() == ActionKind.DISPATCH_TO_RIVALS);
        workflow = TestedWorkflow.create(cell, times, experiment.workflow(), awaitsDispatch);
        transcript = new RequestTranscript(getWorkflow().id());
        waits = new WaitDriver(experiment.workflow().waitKind(), times, workflow, injections, cell.getRecorder());
        setup = new Setup(experiment, isTraced, times, background, cell);
        points = new PointTracker(cell, workflow, injections, setup, siblings, isTraced, this::startInjection);
        gateHolds = new GateHolds(experiment, isTraced, times, workflow, injections, setup, waits);
        statusPolicy = new StatusPolicy(
                experiment, isTraced, cell.getManifest().guarantee(), times, workflow, injections, waits);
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
            points.passPoint(Point.SUBMISSION, points.createDefaultTrigger());
        }
        setup.pollSettledGate(workflow.getEffectCount(), sinceEffect).ifPresent(gate -> {
            workflow.openGates(other -> setup.isWaitingSibling(other, gate));
            points.passGate(gate);
        });
        freeBlockedStart();
        injections.advanceInjections();
        if (points.isAwaited(Point.PREVIOUS_FAULT)
                || (points.isAwaited(Point.WAIT) && waits.isAtWaitPoint())
                || (points.isAwaited(Point.WAIT_END) && waits.isAtWaitEnd())) {
            startInjection(points.createDefaultTrigger());
        }
        List<StoredEffect> effects = List.copyOf(earlyEffects);
        earlyEffects.clear();
        effects.forEach(this::passEffect);
        boolean isCompleted = workflow.isCompleted();
        if (isCompleted && injections.streamStarted().allMatch(ActiveInjection::isHealed)) {
            points.passPoint(Point.COMPLETION, points.createDefaultTrigger());
        }
        advanceClient();
        setup.finishBurst();
        waits.advanceClient();
        workflow.openGates(gate -> !gateHolds.holdsGate(gate));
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
        return points.listObservations();
    }

    RequestsObserved describeRequests() {
        return new RequestsObserved(getWorkflow().index(), transcript.listRequests());
    }

    @Override
    public synchronized Decision interceptMessage(Message message) {
        transcript.addMessage(message);
        if (!hasStarted || hasEnded) {
            return Decision.PASS;
        }
        holds.noteMessage(message);
        Optional<ActiveInjection> started = points.passMessage(message);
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
        Optional<ActiveInjection> started = isTestedStep(step) && points.isAwaited(Point.CLAIM)
                ? points.passPoints(List.of(Point.CLAIM), new Trigger(sender))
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
        gateHolds.observeGate(gate);
        entryCountsByHost.merge(sender.host(), 1, Integer::sum);
        setup.observeGate(gate);
        injections.findParticipant().ifPresent(participant -> participant.observeGate(gate));
        points.observeGate(gate);
        injections.streamStarted().forEach(injection -> injection.observeGate(gate));
        points.passGate(gate);
        workflow.openGates(heldGate -> !gateHolds.holdsGate(heldGate));
        notifyAll();
    }

    @Override
    public synchronized Optional<Refusal> chooseRefusal(Attempt attempt) {
        if (!isTestedStep(attempt.step())) {
            return Optional.empty();
        }
        transcript.addLogicalId(attempt.logicalId());
        injections.findParticipant().ifPresent(Participant::observeAttempt);
        Optional<ActiveInjection> started = points.passAttempt(Point.Kind.ATTEMPT, attempt);
        Optional<Refusal> refusal = injections.offerToActions(action -> action.chooseRefusal(attempt));
        // A refusal cannot be held, so the next point must be awaited before the host sees it.
        started.ifPresent(injection -> injection.advanceInjection(Duration.ZERO));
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
        setup.observeAttempt();
        passEffect(new StoredEffect(attempt, ack, new Stopwatch(cell.getRecorder())));
    }

    /** A successor can send before the previous fault is confirmed, and any host before its own restart or healing is. Its ack then waits briefly. */
    private void passEffect(StoredEffect effect) {
        Attempt attempt = effect.attempt();
        PendingResponse ack = effect.ack();
        Point point = Point.atStep(
                Point.Kind.EFFECT, attempt.step() - workflow.getDeclaration().firstStep());
        boolean isOwnerResuming = points.isAwaited(point) && injections.isHealing(attempt.sender());
        if ((isOwnerResuming || injections.awaitsSuccessor(point, attempt.sender()))
                && !(points.isAwaited(point)
                        && cell.isHostAvailable(attempt.sender().host()))
                && !effect.age().hasReached(times.getSettleTime())) {
            earlyEffects.add(effect);
            return;
        }
        Optional<ActiveInjection> started = points.passAttempt(Point.Kind.EFFECT, attempt);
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

    private boolean isTestedStep(int step) {
        return !hasEnded && workflow.getDeclaration().containsStep(step);
    }

    private ActiveInjection startInjection(Trigger trigger) {
        gateHolds.clearEntryAges();
        notifyAll();
        return injections.startNext(
                new ActionContext(cell, times, holds, workflow, background, injections.getNextInjection(), trigger),
                waits.getReleaseDelay());
    }

    /** Returns whether the experiment would hold {@code gate} if it had no siblings. */
    synchronized boolean holdsGateAlone(Gate gate) {
        return gateHolds.holdsGateAlone(gate);
    }

    private void advanceClient() {
        if (defersSubmission()) {
            sinceProgress.restart();
            if (injections.streamStarted().findAny().isPresent() || !sinceEffect.hasReached(times.getHoldTimeout())) {
                return;
            }
            // Beside the workflow, the same message would stage another experiment.
            injections.cancelRemaining();
        }
        if (!injections.isApplying()) {
            workflow.advanceSubmission(firstHost, times.getSettleTime());
        }
        // A status request ends a trace's messages, so its own holds and timers do not count towards the timeout.
        // The gate of a crashed owner does, since it stays held until the status shows the completion.
        if (gateHolds.hasTracedHold() || setup.holdsPastExpiry()) {
            sinceEffect.restart();
        }
        if (statusPolicy.isPollDue(sinceEffect)) {
            workflow.pollStatus(host -> affectsHost(host) || siblings.affectsHost(host));
        }
    }

    /** The interrupted scan may hold a lock that a starting host needs, and a start that times out would be blamed on the engine. */
    private void freeBlockedStart() {
        Duration timeout = cell.getManifest().host().startTimeout().dividedBy(2);
        if (hasLateSubmission && injections.streamStarted().anyMatch(injection -> injection.isHealingFor(timeout))) {
            injections.streamStarted().findFirst().ifPresent(ActiveInjection::abandonRelease);
        }
    }

    private boolean defersSubmission() {
        return hasLateSubmission
                && injections
                        .findNextPoint()
                        .filter(point -> point.kind() != Point.Kind.GATE)
                        .isPresent();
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
