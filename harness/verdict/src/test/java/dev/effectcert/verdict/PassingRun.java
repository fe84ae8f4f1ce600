package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.QUIET_MS;
import static dev.effectcert.verdict.History.SEAL_MS;
import static dev.effectcert.verdict.History.SETUP_MS;

import dev.effectcert.evidence.event.ClaimEvent.BarrierReleased;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.LockstepRound;
import dev.effectcert.evidence.event.ClaimEvent.RacerState;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.evidence.event.RunEvent.ServiceLatencyMonitored;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.Race;
import dev.effectcert.verdict.history.RunHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Writes what a correct engine and harness record.  */
record PassingRun(History history) {

    void addEvents() {
        Plan plan = history.plan;
        if (history.run.task() != null && !history.run.hasMainDeployment()) {
            addAgent(new HostGroup(0, 0, 0));
            return;
        }
        plan.getGroups().forEach(this::addAgent);

        List<PlannedWorkflow> workflows = plan.getWorkflows().stream()
                .filter(workflow -> workflow.purpose() != PlannedWorkflow.Purpose.SCENARIO && !workflow.isClosing())
                .toList();
        workflows.forEach(workflow -> history.addEvents(
                SETUP_MS, workflow.group(), new WorkflowSubmitted(workflow.index(), workflow.host())));
        plan.getRaces().stream()
                .filter(race -> race.order() == Race.Order.LOCKSTEP)
                .forEach(this::addRace);
        for (Race race : plan.getControlRaces()) {
            addRace(race);
            race.hosts()
                    .forEach(host -> history.addEvents(
                            SETUP_MS, race.group(), createAttempt(race.step(), new Sender(host, 1), "racer" + host)));
        }
        new StagedWorkflows(history).addEvents();
        for (PlannedWorkflow workflow : workflows) {
            var sender = new Sender(workflow.host() ^ 1, 1);
            RunHistory.streamSteps(workflow)
                    .forEach(step ->
                            history.addEvents(SETUP_MS + 10, workflow.group(), createAttempt(step, sender, "first")));
            history.addEvents(SETUP_MS + 100, workflow.group(), new WorkflowCompleted(workflow.index(), List.of()));
        }
    }

    Attempt createAttempt(int step, Sender sender, String execution) {
        String payload = step < history.plan.getStepCount() ? history.plan.getPayload(step) : "";
        return new Attempt(step, sender, "step" + step, execution + step, execution + step, payload);
    }

    private void addAgent(HostGroup group) {
        int agent = group.index();
        for (int host = group.firstHost(); group.containsHost(host); host++) {
            history.addEvents(SETUP_MS, agent, new HostReady(new Sender(host, 1)));
        }
        for (long timeMs = 0; timeMs <= 20_000; timeMs += 1000) {
            history.addEvents(
                    timeMs,
                    agent,
                    new ClockMarker(
                            1, (timeMs - 5) * 1_000_000, History.readClockNs(agent, timeMs), (timeMs + 5) * 1_000_000));
        }
        for (int number = 0; number < 3; number++) {
            addCanary(agent, SEAL_MS - 5000 + 2000L * number, 2 * number + agent, number % 2);
        }
        history.addEvents(SETUP_MS - 1000, agent, new ServiceLatencyMonitored(), new PhaseStarted(Phase.CONTROLS))
                .addEvents(SETUP_MS, agent, new PhaseStarted(Phase.LOAD))
                .addEvents(QUIET_MS, agent, new PhaseStarted(Phase.QUIET))
                .addEvents(SEAL_MS, agent, new Sealed());
    }

    /** A closing workflow moves the start of the quiet window ahead by {@code redeliveryHorizon}. */
    void addEarlierCanaries(int agent) {
        for (int number = 0; number < 2; number++) {
            addCanary(agent, SEAL_MS - 9000 + 2000L * number, 12 + 2 * agent + number, number);
        }
    }

    void addCanary(int agent, long timeMs, int index, int shard) {
        int step = history.plan.getFirstCanaryStep() + index;
        Attempt first = createAttempt(step, Sender.CANARY, "first");
        history.addEvents(
                timeMs,
                agent,
                first,
                first,
                createAttempt(step, Sender.CANARY, "second"),
                new CanaryPlanted(step, shard, 2, 3));
    }

    /** Dispatch 0 wins. */
    void addRace(Race race) {
        Map<Integer, RacerState> states = new TreeMap<>();
        List<Event> results = new ArrayList<>();
        for (int dispatch = 0; dispatch < race.hosts().size(); dispatch++) {
            var sender = new Sender(race.hosts().get(dispatch), 1);
            history.addEvents(
                    SETUP_MS,
                    race.group(),
                    new Dispatched(race.step(), dispatch, sender.host(), race.id()),
                    new ClaimEntered(race.step(), dispatch, sender, "step" + race.step()));
            states.put(dispatch, RacerState.REPLY_HELD);
            results.add(new ClaimReported(race.step(), dispatch, sender, dispatch == 0, true));
        }
        history.addEvents(
                        SETUP_MS,
                        race.group(),
                        new BarrierReleased(race.step(), race.id(), List.copyOf(states.keySet()), false),
                        new LockstepRound(race.step(), race.id(), 1, states))
                .addEvents(SETUP_MS, race.group(), results.toArray(Event[]::new));
    }
}
