package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.ExperimentEvent.RequestsObserved;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.cell.api.CellListener;
import dev.effectcert.experiment.interpreter.state.BackgroundWorkflows;
import dev.effectcert.experiment.interpreter.state.MessageHolds;
import dev.effectcert.experiment.trace.IdleTraffic;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.experiment.BatchKey;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * Runs experiments with one {@link BatchKey} at once, each in its own {@link Interpreter}. They meet at a {@link Rendezvous} for each
 * shared injection. Like an interpreter, it reads time only from the cell's recorder, and every call takes its lock.
 */
final class Round implements CellListener, MessageInterceptor {
    private static final long PARKING_TICK_MS = 4;

    private final HoldTimes times;
    private final BackgroundWorkflows background;
    private final RivalHold rivals;
    private final List<Member> members = new ArrayList<>();
    private final List<Rendezvous> rendezvousList = new ArrayList<>();
    private boolean awaitsBackground;

    private final class Member implements Siblings {
        final int batchIndex;
        final Experiment experiment;
        final Interpreter interpreter;
        final Map<Integer, Participant> participantsByInjection = new HashMap<>();

        Member(int batchIndex, Experiment experiment, Cell cell, MessageHolds holds) {
            this.batchIndex = batchIndex;
            this.experiment = experiment;
            interpreter = new Interpreter(
                    cell, times, holds.shareHolds(batchIndex), background, this, experiment, /* isTraced= */ false);
        }

        @Override
        public Integer getBatchIndex() {
            return batchIndex;
        }

        @Override
        public Optional<Participant> findParticipant(int injectionIndex) {
            return Optional.ofNullable(participantsByInjection.get(injectionIndex));
        }

        @Override
        public boolean hasActiveFault() {
            return members.stream().anyMatch(member -> member.interpreter.hasUnhealedFault());
        }

        @Override
        public boolean affectsHost(int host) {
            // A private action leaves its host free for the requests of other workflows.
            return !rendezvousList.isEmpty()
                    && members.stream().anyMatch(member -> member.interpreter.affectsHost(host));
        }
    }

    /** Declares the workflows of {@code experiments}, in their order. */
    Round(
            Cell cell,
            HoldTimes times,
            IdleTraffic idleTraffic,
            List<Experiment> experiments,
            BiFunction<WorkflowShape, Point, Approach> approaches) {
        this.times = times;
        background = new BackgroundWorkflows(cell);
        MessageHolds holds = new MessageHolds(cell, idleTraffic);
        rivals = new RivalHold(holds, times.getParkingTime(), cell.getRecorder());
        experiments.forEach(experiment -> members.add(new Member(members.size(), experiment, cell, holds)));
        awaitsBackground = experiments.getFirst().precondition() == Precondition.SECOND_WORKFLOW;
        Duration waitTime = experiments.stream()
                .map(experiment -> times.getLongestWait(experiment.workflow().waitKind()))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        List<Injection> injections = experiments.getFirst().injections();
        for (int index = 0; index < injections.size(); index++) {
            if (BatchKey.isShared(injections.get(index))) {
                List<Participant> participants = new ArrayList<>();
                for (Member member : members) {
                    Approach approach = approaches.apply(
                            member.experiment.workflow(),
                            member.experiment.injections().get(index).point());
                    participants.add(new Participant(
                            member.interpreter, member.experiment, index, approach, cell.getRecorder()));
                    member.participantsByInjection.put(index, participants.getLast());
                }
                rendezvousList.add(
                        new Rendezvous(participants, times, waitTime, rivals, index == 0, cell.getRecorder()));
            }
        }
    }

    /** Blocks until every experiment has ended. */
    synchronized void runInRealTime() throws InterruptedException {
        while (!advanceRound()) {
            wait(chooseTickMs());
        }
    }

    private long chooseTickMs() {
        if (rendezvousList.stream().anyMatch(Rendezvous::isParking)) {
            return PARKING_TICK_MS;
        }
        return rivals.isActive()
                        || rendezvousList.stream().anyMatch(Rendezvous::awaitsHeartbeat)
                        || members.stream().anyMatch(member -> member.interpreter.isTimeCritical())
                ? Interpreter.PROMPT_TICK_MS
                : Interpreter.TICK_MS;
    }

    /** Does whatever is due, and returns whether the round has ended. It then holds nothing. */
    synchronized boolean advanceRound() {
        if (awaitsBackground) {
            background.retrySubmissions();
            awaitsBackground = !background.occupyEveryHost(times.getExpiryTime());
            if (awaitsBackground) {
                return false;
            }
            rendezvousList.forEach(Rendezvous::restartTimeout);
        }
        rivals.releaseIfDue();
        var _ = advanceRendezvous();
        boolean hasEnded;
        do {
            hasEnded = true;
            for (Member member : members) {
                hasEnded &= member.interpreter.advanceExperiment();
            }
        } while (advanceRendezvous());
        if (hasEnded) {
            rivals.releasePolls();
            background.openGates();
        }
        return hasEnded;
    }

    private boolean advanceRendezvous() {
        for (Rendezvous rendezvous : rendezvousList) {
            if (rendezvous.advanceRendezvous()) {
                return true;
            }
            if (!rendezvous.isApplied()) {
                break;
            }
        }
        return false;
    }

    synchronized List<RequestsObserved> listRequests() {
        return members.stream()
                .map(member -> member.interpreter.describeRequests())
                .toList();
    }

    @Override
    public synchronized Decision interceptMessage(Message message) {
        boolean isHeld = false;
        for (Member member : members) {
            // No action of a batch rejects or resets a message on its arrival.
            isHeld |= member.interpreter.interceptMessage(message) == Decision.HOLD;
        }
        if (isHeld) {
            notifyAll();
            return Decision.HOLD;
        }
        return rivals.interceptMessage(message);
    }

    @Override
    public synchronized void onGateEntry(Sender sender, int step, String executionId, PendingResponse response) {
        findInterpreter(step).onGateEntry(sender, step, executionId, response);
        notifyAll();
    }

    @Override
    public synchronized Optional<Refusal> chooseRefusal(Attempt attempt) {
        notifyAll();
        return findInterpreter(attempt.step()).chooseRefusal(attempt);
    }

    @Override
    public synchronized void onAttemptStored(Attempt attempt, PendingResponse ack) {
        findInterpreter(attempt.step()).onAttemptStored(attempt, ack);
        notifyAll();
    }

    /** Every interpreter treats the steps of other workflows alike. */
    Interpreter findInterpreter(int step) {
        return members.stream()
                .map(member -> member.interpreter)
                .filter(interpreter -> interpreter.getWorkflow().containsStep(step))
                .findFirst()
                .orElse(members.getFirst().interpreter);
    }
}
