package dev.effectcert.coordinator;

import dev.effectcert.agent.api.AgentClient;
import dev.effectcert.agent.api.Assignment;
import dev.effectcert.agent.api.Progress;
import dev.effectcert.evidence.Phase;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.RunEvent;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** An agent whose phases finish on their second poll, and which records the calls that change its state. */
class FakeAgent implements AgentClient {
    final List<Phase> enteredPhases = new ArrayList<>();
    final Set<Integer> droppedAgents = new TreeSet<>();
    boolean isQuiet = true;
    boolean isQuietDelayed;
    boolean isQuietExtended;
    boolean isPrepared;
    boolean isConfirmed;
    boolean hasHeldAttempt;
    int storedAttemptCount;
    boolean isSealed;
    boolean isDrainDeadlinePassed;
    Phase phaseOfSkip;
    String harnessFailure;
    Progress.Failure failure;
    Duration phaseElapsed = Duration.ZERO;
    Duration witnessUnavailable = Duration.ZERO;
    RunEvent.ClockMarker lastMarker;

    private final int index;
    private int pollsInPhase;

    FakeAgent(int index) {
        this.index = index;
    }

    static AgentGroup createGroup(Duration timeout, FakeAgent... agents) {
        return new AgentGroup(
                Stream.of(agents)
                        .map(agent -> new AgentHandle(agent.index, agent, 7))
                        .toList(),
                timeout);
    }

    void receiveAttempt() {
        if (isConfirmed) {
            hasHeldAttempt = true;
        } else {
            isPrepared = false;
            storedAttemptCount++;
        }
    }

    StreamSeal getSeal() {
        return new StreamSeal(new StreamId(index, 0, 0), 1, "hash", true);
    }

    @Override
    public void enterPhase(Phase phase) {
        if (!enteredPhases.contains(phase)) {
            enteredPhases.add(phase);
            pollsInPhase = 0;
        }
    }

    @Override
    public Progress pollProgress(RunEvent.ClockMarker previousPoll) {
        lastMarker = previousPoll;
        pollsInPhase++;
        Phase phase = enteredPhases.isEmpty() ? null : enteredPhases.getLast();
        boolean isDone = phase == Phase.QUIET ? isQuiet : pollsInPhase >= 2;
        Duration quietAccrued = isQuiet ? Duration.ofHours(1) : Duration.ZERO;
        return new Progress(
                phase,
                isDone,
                phaseElapsed,
                42,
                new Progress.Counts(4, 100, 0, 0, 0),
                quietAccrued,
                isQuietDelayed,
                isQuietExtended,
                witnessUnavailable,
                failure);
    }

    @Override
    public List<Integer> dropAgents(List<Integer> agents) {
        if (!isSealed && droppedAgents.addAll(agents) && !isDrainDeadlinePassed && enteredPhases.remove(Phase.QUIET)) {
            pollsInPhase = 0;
        }
        return List.copyOf(droppedAgents);
    }

    @Override
    public void skipRemainingWork() {
        phaseOfSkip = enteredPhases.getLast();
    }

    @Override
    public void passDrainDeadline() {
        isDrainDeadlinePassed = true;
        isQuiet = true;
    }

    @Override
    public boolean prepareSeal() {
        isPrepared = isQuiet;
        return isPrepared || isSealed;
    }

    @Override
    public boolean confirmSeal() {
        isConfirmed = isPrepared && index > 0;
        return (isPrepared && !hasHeldAttempt) || isSealed;
    }

    @Override
    public void abortSeal() {
        isPrepared = false;
        isConfirmed = false;
        if (hasHeldAttempt && !isSealed) {
            hasHeldAttempt = false;
            receiveAttempt();
        }
    }

    @Override
    public Optional<List<StreamSeal>> commitSeal() {
        isSealed |= isPrepared;
        return isSealed ? Optional.of(List.of(getSeal())) : Optional.empty();
    }

    @Override
    public List<StreamSeal> forceSeal(String harnessFailure) {
        this.harnessFailure = harnessFailure;
        isSealed = true;
        return List.of(getSeal());
    }

    @Override
    public void assignRun(Assignment assignment) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void downloadLogs(Path directory) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void releaseRun() {
        throw new UnsupportedOperationException();
    }
}
