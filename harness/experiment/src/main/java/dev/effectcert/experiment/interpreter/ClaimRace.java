package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.ClaimEvent;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.LinkEvent.ClaimRaced;
import dev.effectcert.evidence.event.LinkEvent.ClaimState;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.cell.api.CellListener;
import dev.effectcert.experiment.interpreter.state.MessageHolds;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.experiment.interpreter.state.TestedWorkflow;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Briefly holds one message of a dispatched claim while a rival claims the same step, and records a {@link ClaimRaced}.
 * One thread runs it. Its state is guarded by its lock, which that thread releases while it waits.
 */
final class ClaimRace implements CellListener, MessageInterceptor {
    private static final int HOLDER = TestedWorkflow.FIRST_HOST;
    private static final int RIVAL = HOLDER + 1;
    private static final long TICK_MS = 5;

    private final Cell cell;
    private final HoldTimes times;
    private final MessageHolds holds;
    private final Supplier<List<EvidenceRecord>> cellRecords;
    private final int requestIndex;
    private final boolean holdsRequest;
    private final TestedWorkflow workflow;
    private final Map<Integer, Runnable> parkedEntries = new HashMap<>();
    /** Empty until the holder is released. */
    private final Set<String> stepNames = new HashSet<>();

    private final List<Message> holderRequests = new ArrayList<>();
    /** By exchange id, the age of each unanswered request of the rival that names the step. */
    private final Map<Long, Stopwatch> rivalWaits = new HashMap<>();

    /** By host, the shapes of its requests since the latest gate entry. */
    private final Map<Integer, List<String>> recentShapes = new HashMap<>();

    private final List<List<String>> executorShapes = new ArrayList<>();
    private @Nullable Message heldMessage;
    private int lastExecutor = HOLDER;
    private boolean isRacing = true;

    /** {@code requestIndex} counts the holder's requests that name the step, from 0. */
    ClaimRace(
            Cell cell,
            HoldTimes times,
            MessageHolds holds,
            Supplier<List<EvidenceRecord>> cellRecords,
            int requestIndex,
            boolean holdsRequest) {
        this.cell = cell;
        this.times = times;
        this.holds = holds;
        this.cellRecords = cellRecords;
        this.requestIndex = requestIndex;
        this.holdsRequest = holdsRequest;
        workflow = TestedWorkflow.create(cell, times, WorkflowShape.TWO_STEPS, /* awaitsDispatch= */ true);
    }

    /** Blocks until the workflow has ended. The result is empty if the claim had no such message. */
    Optional<ClaimRaced> runRace() {
        long startNs = cell.getRecorder().getTimeNs();
        cell.setListener(this);
        cell.getInterception().setInterceptor(this);
        Message held = awaitHeldMessage();
        ClaimState rival = ClaimState.UNKNOWN;
        ClaimState holder = ClaimState.UNKNOWN;
        if (held != null) {
            rival = awaitRival();
            boolean hasHolderWaited = isHolderWaiting();
            Waits.awaitResult(holds.releaseMessages(List.of(held)));
            // The winner stays at its gate meanwhile, so that the holder meets a running step and not a finished one.
            waitUntil(() -> findResult(HOLDER) != ClaimState.UNKNOWN, times.getSettleTime());
            holder = hasHolderWaited ? findResult(HOLDER) : ClaimState.UNKNOWN;
        }
        finishWorkflow();
        if (held == null) {
            return Optional.empty();
        }
        if (rival == ClaimState.WAITING
                && ExperimentAttempt.findNoise(cellRecords.get(), cell.getStallThreshold(), startNs)
                        .isPresent()) {
            rival = ClaimState.UNKNOWN;
        }
        ClaimRaced race = new ClaimRaced(
                cell.getSender(HOLDER), held.shape(), holdsRequest, rival, holder, countRequests(held.shape()));
        cell.getRecorder().recordEvent(race);
        return Optional.of(race);
    }

    @Override
    public synchronized void onClaimEntry(Sender sender, int step, Runnable release) {
        boolean isRaced = isRacing && step == workflow.getDeclaration().firstStep();
        if (!isRaced || parkedEntries.putIfAbsent(sender.host(), release) != null) {
            release.run();
        }
        notifyAll();
    }

    @Override
    public synchronized void onGateEntry(Sender sender, int step, String executionId, PendingResponse response) {
        if (!workflow.getDeclaration().containsStep(step)) {
            response.sendResponse();
            return;
        }
        lastExecutor = sender.host();
        executorShapes.add(recentShapes.getOrDefault(lastExecutor, List.of()));
        recentShapes.clear();
        var _ = workflow.holdGate(workflow.toStepIndex(step), sender, response);
        workflow.openGates(_ -> !isRacing);
    }

    @Override
    public synchronized void onAttemptStored(Attempt attempt, PendingResponse ack) {
        if (workflow.getDeclaration().containsStep(attempt.step())) {
            var _ = workflow.addEffect(workflow.toStepIndex(attempt.step()));
        }
        ack.sendResponse();
    }

    @Override
    public synchronized Decision interceptMessage(Message message) {
        holds.noteMessage(message);
        if (message.kind() == Message.Kind.REQUEST) {
            noteRequest(message);
        } else {
            rivalWaits.remove(message.exchangeId());
        }
        boolean isSelected = isRacing
                && heldMessage == null
                && requestIndex < holderRequests.size()
                && message.exchangeId() == holderRequests.get(requestIndex).exchangeId()
                && holdsRequest == (message.kind() == Message.Kind.REQUEST);
        if (!isSelected) {
            return Decision.PASS;
        }
        heldMessage = message;
        notifyAll();
        return holds.holdMessage(message);
    }

    private void noteRequest(Message request) {
        recentShapes.computeIfAbsent(request.host(), _ -> new ArrayList<>()).add(request.shape());
        if (stepNames.stream().noneMatch(request::containsText)) {
            return;
        }
        if (request.host() == HOLDER) {
            holderRequests.add(request);
        } else if (request.host() == RIVAL) {
            rivalWaits.put(request.exchangeId(), new Stopwatch(cell.getRecorder()));
        }
    }

    /** The rival is parked first, so that the hold lasts no longer than its claim. */
    private synchronized @Nullable Message awaitHeldMessage() {
        waitUntil(
                () -> {
                    advanceSubmission();
                    return !parkedEntries.isEmpty();
                },
                times.getExpiryTime());
        var _ = cell.dispatchWorkflow(workflow.getDeclaration(), RIVAL);
        waitUntil(() -> parkedEntries.containsKey(RIVAL), times.getReactionTime());
        if (parkedEntries.keySet().containsAll(List.of(HOLDER, RIVAL))) {
            stepNames.add(workflow.getDeclaration().id());
            streamClaims(ClaimEntered.class).forEach(entry -> stepNames.add(entry.logicalId()));
            releaseEntry(HOLDER);
            waitUntil(() -> heldMessage != null || findResult(HOLDER) != ClaimState.UNKNOWN, times.getSettleTime());
        }
        isRacing = heldMessage != null;
        return heldMessage;
    }

    private synchronized ClaimState awaitRival() {
        releaseEntry(RIVAL);
        waitUntil(() -> findResult(RIVAL) != ClaimState.UNKNOWN, times.getBriefHold());
        ClaimState result = findResult(RIVAL);
        boolean isWaiting = rivalWaits.values().stream()
                .anyMatch(age -> age.hasReached(times.getBriefHold().dividedBy(2)));
        return result == ClaimState.UNKNOWN && isWaiting ? ClaimState.WAITING : result;
    }

    /** A holder that goes on did not need the message, which then belongs to other work of its host. */
    private synchronized boolean isHolderWaiting() {
        return holderRequests.size() == requestIndex + 1 && findResult(HOLDER) == ClaimState.UNKNOWN;
    }

    private synchronized void finishWorkflow() {
        isRacing = false;
        List.copyOf(parkedEntries.keySet()).forEach(this::releaseEntry);
        workflow.openGates(_ -> true);
        Stopwatch age = new Stopwatch(cell.getRecorder());
        waitUntil(
                () -> {
                    advanceSubmission();
                    if (workflow.hasLastEffect() || age.hasReached(times.getExpiryTime())) {
                        workflow.pollStatus(_ -> false);
                    }
                    return workflow.isCompleted();
                },
                times.getHoldTimeout());
        executorShapes.add(List.copyOf(recentShapes.getOrDefault(lastExecutor, List.of())));
    }

    /** Further dispatches would add requests of the claim's shape, so they wait until the step needs recovery. */
    private void advanceSubmission() {
        workflow.advanceSubmission(HOLDER, times.getExpiryTime());
    }

    private void releaseEntry(int host) {
        Optional.ofNullable(parkedEntries.remove(host)).ifPresent(Runnable::run);
    }

    private synchronized List<Integer> countRequests(String shape) {
        return executorShapes.stream()
                .map(shapes -> Collections.frequency(shapes, shape))
                .toList();
    }

    private ClaimState findResult(int host) {
        return streamClaims(ClaimReported.class)
                .filter(result -> result.sender().host() == host)
                .findFirst()
                .map(result -> result.won() ? ClaimState.WON : ClaimState.LOST)
                .orElse(ClaimState.UNKNOWN);
    }

    private <T extends ClaimEvent> Stream<T> streamClaims(Class<T> type) {
        return cellRecords.get().stream()
                .map(EvidenceRecord::event)
                .filter(type::isInstance)
                .map(type::cast)
                .filter(event -> event.step() == workflow.getDeclaration().firstStep());
    }

    private void waitUntil(BooleanSupplier condition, Duration timeout) {
        Stopwatch age = new Stopwatch(cell.getRecorder());
        Waits.runBlocking(() -> awaitCondition(() -> condition.getAsBoolean() || age.hasReached(timeout)));
    }

    private synchronized void awaitCondition(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            wait(TICK_MS);
        }
    }
}
