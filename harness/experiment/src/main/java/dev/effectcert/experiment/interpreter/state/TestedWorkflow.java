package dev.effectcert.experiment.interpreter.state;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.cell.api.CellWorkflow;
import dev.effectcert.experiment.cell.api.WorkflowSpec;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.protocol.WorkflowStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The client and the progress of the workflow under test. Steps are indexes within it. Not thread-safe. */
public sealed class TestedWorkflow permits TestedSchedule {
    public static final int FIRST_HOST = 0;
    private static final Duration STATUS_INTERVAL = Duration.ofMillis(100);

    private final Cell cell;
    private final WorkflowShape shape;
    private final boolean awaitsDispatch;
    private final CellWorkflow declaration;
    private final BitSet enteredSteps = new BitSet();
    private final BitSet stepsWithEffect = new BitSet();
    private final List<Gate> heldGates = new ArrayList<>();
    private final Stopwatch statusAge;
    private final Stopwatch sinceLatestEffect;
    private @Nullable Submission submission;
    private @Nullable Submission dispatch;
    private @Nullable Submission signal;
    private CompletableFuture<Optional<WorkflowStatus>> status = CompletableFuture.completedFuture(Optional.empty());
    private int statusHost;
    private boolean hasPolledStatus;
    private volatile boolean isSignalAccepted;

    TestedWorkflow(Cell cell, HoldTimes times, WorkflowShape shape, boolean awaitsDispatch) {
        this.cell = cell;
        this.shape = shape;
        this.awaitsDispatch = awaitsDispatch;
        declaration = cell.declareWorkflow(new WorkflowSpec(
                shape.stepCount(),
                shape.branched(),
                awaitsDispatch,
                shape.listTestedSteps(),
                shape.minIdLength(),
                shape.waitKind(),
                times.getWaitTime(shape.waitKind()),
                shape.payloadBytes(),
                shape.timeZone(),
                shape.hasChild()));
        statusAge = new Stopwatch(cell.getRecorder());
        sinceLatestEffect = new Stopwatch(cell.getRecorder());
    }

    public static TestedWorkflow create(Cell cell, HoldTimes times, WorkflowShape shape, boolean awaitsDispatch) {
        return shape.waitKind() == WaitKind.TICK
                ? new TestedSchedule(cell, times, shape.timeZone())
                : new TestedWorkflow(cell, times, shape, awaitsDispatch);
    }

    /** Returns the index by which points name the cell-wide {@code step}. */
    public int toStepIndex(int step) {
        return step - declaration.firstStep();
    }

    /** The inverse of {@link #toStepIndex}. */
    public int toCellStep(int stepIndex) {
        return declaration.firstStep() + stepIndex;
    }

    /** Returns whether the gate of the cell-wide {@code step} is a point. Any other gate only records its entries. */
    public boolean hasGatePoint(int step) {
        int stepIndex = step - declaration.firstStep();
        return shape.firstTestedStep() <= stepIndex && stepIndex <= shape.lastTestedStep();
    }

    public boolean followsChild(Gate gate) {
        return shape.hasChild() && gate.step() > WorkflowSpec.WAITING_STEP;
    }

    public CellWorkflow getDeclaration() {
        return declaration;
    }

    /** Sends the start request, or repeats one that failed. Step 0 may need a dispatch to recover. */
    public void advanceSubmission(int firstHost, Duration dispatchInterval) {
        if (submission == null) {
            // The submitting host may store the workflow, so an owner must also be another one.
            submission = new Submission(
                    cell, awaitsDispatch ? FIRST_HOST : firstHost, host -> cell.submitWorkflow(declaration, host));
        }
        submission.retryIfFailed();
        if (dispatch != null && mayNeedDispatch()) {
            dispatch.repeatAfter(dispatchInterval);
        } else if (dispatch == null && awaitsDispatch && isAccepted()) {
            dispatch = new Submission(cell, firstHost, host -> cell.dispatchWorkflow(declaration, host));
        }
    }

    /**
     * A queue can start step 1 from the body of step 0, so only the status shows that step 0 is complete. But while the later steps
     * run, they must recover without a dispatch.
     */
    private boolean mayNeedDispatch() {
        return !isCompleted()
                && ((enteredSteps.length() <= 1 && stepsWithEffect.length() <= 1)
                        || !stepsWithEffect.get(0)
                        || (hasLastEffect() && sinceLatestEffect.hasReached(cell.getStallThreshold())));
    }

    /** Completes with whether {@code host} accepted the signal. */
    public CompletableFuture<Boolean> sendSignal(int host) {
        return cell.signalWorkflow(declaration, host).thenApply(isAccepted -> {
            if (isAccepted) {
                isSignalAccepted = true;
            }
            return isAccepted;
        });
    }

    /** Sends the signal, or repeats one that failed. After an accepted one, another would hide that the engine has lost it. */
    public void advanceSignal() {
        if (isSignalAccepted) {
            return;
        }
        if (signal == null) {
            signal = new Submission(cell, FIRST_HOST + 1, this::sendSignal);
        }
        signal.retryIfFailed();
    }

    public boolean isAccepted() {
        return submission != null && submission.isAccepted();
    }

    /** Asks the next host for the status, if that is due and the host is not excluded. */
    public void pollStatus(IntPredicate isExcluded) {
        if (status.isDone() && !isCompleted() && statusAge.hasReached(STATUS_INTERVAL)) {
            statusHost = (statusHost + 1) % cell.getHostCount();
            if (cell.isHostAvailable(statusHost) && !isExcluded.test(statusHost)) {
                statusAge.restart();
                hasPolledStatus = true;
                status = cell.queryStatus(declaration, statusHost);
            }
        }
    }

    public boolean hasPolledStatus() {
        return hasPolledStatus;
    }

    public boolean isCompleted() {
        return status.getNow(Optional.empty()).filter(WorkflowStatus::completed).isPresent();
    }

    public Gate holdGate(int step, Sender sender, PendingResponse response) {
        heldGates.add(new Gate(step, sender, enteredSteps.get(step), new Stopwatch(cell.getRecorder()), response));
        enteredSteps.set(step);
        return heldGates.getLast();
    }

    public List<Gate> listHeldGates() {
        return List.copyOf(heldGates);
    }

    public void openGates(Predicate<Gate> isDue) {
        List<Gate> dueGates = heldGates.stream().filter(isDue).toList();
        heldGates.removeAll(dueGates);
        dueGates.forEach(gate -> gate.response().sendResponse());
    }

    public void failBody(Gate gate) {
        if (heldGates.remove(gate)) {
            gate.response().failBody();
        }
    }

    /** Returns the highest step that has entered its gate, or else the first that will. */
    public int getCurrentStep() {
        return Math.max(enteredSteps.length() - 1, shape.firstTestedStep());
    }

    /** Returns whether this is the first effect of {@code step}. */
    public boolean addEffect(int step) {
        boolean isFirst = !stepsWithEffect.get(step);
        stepsWithEffect.set(step);
        sinceLatestEffect.restart();
        return isFirst;
    }

    public int getEffectCount() {
        return stepsWithEffect.cardinality();
    }

    public boolean hasLastEffect() {
        return stepsWithEffect.get(shape.stepCount() - 1);
    }
}
