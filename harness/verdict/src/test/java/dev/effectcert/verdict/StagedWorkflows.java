package dev.effectcert.verdict;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Partition;
import dev.effectcert.plan.Partition.Direction;
import dev.effectcert.plan.Partition.Target;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.Schedule;
import dev.effectcert.plan.ScheduleBuilder;
import dev.effectcert.plan.ScheduleDraft;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.history.RunHistory;
import java.util.EnumSet;
import java.util.List;
import java.util.SortedSet;
import java.util.stream.Stream;

/**
 * Gives a {@link History} the gated workflows and the faults that a run has in its cells. The judge's rules treat all deployments
 * alike, so a test can script them beside the load.
 */
record StagedWorkflows(History history) {
    /** Leaves the low incarnations to the tests' own senders, which no fault here may hit. */
    static final Sender OWNER = new Sender(2, 10);

    static final Sender RIVAL = new Sender(3, 10);

    /** Enough for a test to inject one kind of fault repeatedly. */
    private static final int SPARE_ROUNDS = 4;

    private static final long INTERVAL_MS = 15_000;

    /** The workflows, in their order. */
    enum Role {
        CRASH,
        PAUSE,
        PARTITION,
        BRANCHES,
        SLOW_STEP,
        SPARE_FAULTS
    }

    static Plan createPlan(RunDescription run, List<Scenario> scenarios, int closingCount) {
        Schedule schedule = new ScheduleBuilder(run.seed(), run.profile(), run.manifest())
                .buildSchedule(scenarios, StagedWorkflows::addWorkflows, /* crashesServices= */ false, closingCount);
        SortedSet<Integer> gatedSteps = schedule.collectAnchoredSteps();
        schedule.races().forEach(race -> gatedSteps.add(race.step()));
        Stream.of(Role.values()).forEach(role -> gatedSteps.add(getStep(schedule, role)));
        return Plan.fromSchedule(
                run.seed(),
                run.profile(),
                run.manifest(),
                schedule,
                gatedSteps,
                plan -> Sha256.digestBytes(plan.encodeSchedule()));
    }

    static int getStep(Schedule schedule, Role role) {
        PlannedWorkflow workflow = schedule.workflows().stream()
                .filter(planned -> planned.purpose() == PlannedWorkflow.Purpose.SCENARIO)
                .toList()
                .get(List.of(Role.values()).indexOf(role));
        return workflow.firstStep() + (workflow.branched() ? 1 : 0);
    }

    private static void addWorkflows(List<HostGroup> groups, ScheduleDraft draft) {
        for (Role role : Role.values()) {
            int step = draft.addWorkflow(
                            PlannedWorkflow.Purpose.SCENARIO,
                            groups.getFirst(),
                            OWNER.host(),
                            4,
                            true,
                            role == Role.BRANCHES)
                    .firstStep();
            switch (role) {
                case CRASH -> addFault(draft, Fault.Kind.CRASH, null, 0, step);
                case PAUSE -> addFault(draft, Fault.Kind.PAUSE, null, 0, step);
                case PARTITION ->
                    addFault(draft, Fault.Kind.PARTITION, new Partition(Target.SERVICES, Direction.BOTH), 0, step);
                case SPARE_FAULTS -> groups.forEach(group -> addSpareFaults(draft, group.index(), step));
                case BRANCHES, SLOW_STEP -> {}
            }
        }
    }

    private static void addSpareFaults(ScheduleDraft draft, int group, int step) {
        draft.addFault(id -> new Fault(
                id,
                Fault.Kind.STOP,
                Fault.Anchor.AFTER_CLAIM,
                Fault.Role.HOST_SET,
                group,
                step,
                List.of(RIVAL.host()),
                null,
                0));
        for (Fault.Anchor anchor :
                List.of(Fault.Anchor.CLAIM_ENTRY, Fault.Anchor.EFFECT_STORED, Fault.Anchor.AFTER_ACK)) {
            for (Fault.Kind kind : List.of(Fault.Kind.CRASH, Fault.Kind.LOST_REPLY, Fault.Kind.PARTITION)) {
                Partition partition =
                        kind == Fault.Kind.PARTITION ? new Partition(Target.SERVICES, Direction.FROM_HOST) : null;
                draft.addFault(
                        id -> new Fault(id, kind, anchor, Fault.Role.EXECUTOR, group, step, List.of(), partition, 0));
            }
        }
        for (int round = 0; round < SPARE_ROUNDS; round++) {
            EnumSet.complementOf(EnumSet.of(Fault.Kind.PARTITION))
                    .forEach(kind -> addFault(draft, kind, null, group, step));
            Stream.of(
                            new Partition(Target.PEERS, Direction.BOTH),
                            new Partition(Target.ALL, Direction.BOTH),
                            new Partition(Target.WITNESS, Direction.FROM_HOST),
                            new Partition(Target.ALL, Direction.TO_HOST),
                            new Partition(Target.SERVICES, Direction.BOTH))
                    .forEach(partition -> addFault(draft, Fault.Kind.PARTITION, partition, group, step));

            draft.addFault(id -> new Fault(
                    id,
                    Fault.Kind.CRASH,
                    Fault.Anchor.AFTER_CLAIM,
                    Fault.Role.SERVICES,
                    group,
                    step,
                    List.of(),
                    null,
                    0));
        }
    }

    private static void addFault(ScheduleDraft draft, Fault.Kind kind, Partition partition, int group, int step) {
        draft.addFault(id -> new Fault(
                id, kind, Fault.Anchor.AFTER_CLAIM, Fault.Role.EXECUTOR, group, step, List.of(), partition, 0));
    }

    /** Writes the records of a correct engine. They end before any other workflow is submitted, so their faults explain nothing in it. */
    void addEvents() {
        long startMs = 2 * History.SETUP_MS;
        for (Role role : Role.values()) {
            addWorkflow(role, getStep(history.plan.getSchedule(), role), startMs);
            startMs += INTERVAL_MS;
        }
    }

    private void addWorkflow(Role role, int step, long startMs) {
        PlannedWorkflow workflow = history.plan.getWorkflowOfStep(step);
        Manifest manifest = history.run.manifest();
        history.addEvents(startMs, 0, new WorkflowSubmitted(workflow.index(), OWNER.host()));
        boolean hasTakeover = manifest.timings().takeoverTimeout() != null;
        Sender executor = switch (role) {
            case CRASH -> hasTakeover ? RIVAL : new Sender(OWNER.host(), OWNER.incarnation() + 1);
            case PAUSE, PARTITION -> hasTakeover && !manifest.hasConnectionOwnership() ? RIVAL : OWNER;
            case BRANCHES, SLOW_STEP, SPARE_FAULTS -> OWNER;
        };
        String heldExecution = (executor.equals(OWNER) ? "first" : "held") + step;
        history.addEvents(startMs + 10, 0, new GateEntered(step, OWNER, heldExecution))
                .addEvents(startMs + 30, 0, new GateOpened(step, OWNER, heldExecution));
        if (role == Role.BRANCHES) {
            history.addEvents(startMs + 2, 0, new GateEntered(step + 1, OWNER, "first" + (step + 1)))
                    .addEvents(startMs + 15, 0, new GateOpened(step + 1, OWNER, "first" + (step + 1)));
        }
        if (!executor.equals(OWNER)) {
            history.addEvents(startMs + 2199, 0, new GateEntered(step, executor, "first" + step));
        }
        for (Fault fault : history.plan.getFaults()) {
            if (fault.step() == step && role == Role.SPARE_FAULTS) {
                history.addEvents(
                        History.SETUP_MS, fault.group(), new FaultSkipped(fault.id(), SkipReason.ANCHOR_NOT_REACHED));
            } else if (fault.step() == step) {
                history.addEvents(
                                startMs + 20,
                                0,
                                new FaultStarted(fault.id(), List.of(OWNER)),
                                new FaultLanded(fault.id(), true))
                        .addEvents(startMs + 2190, 0, new FaultHealed(fault.id()));
            }
        }
        RunHistory.streamSteps(workflow).forEach(other -> {
            boolean isIndependent = workflow.branched() && Math.abs(other - step) == 1;
            history.addEvents(
                    startMs + (isIndependent ? (other < step ? 1 : 20) : 2200) + other - step,
                    0,
                    new PassingRun(history).createAttempt(other, executor, "first"));
        });
        history.addEvents(startMs + 2250, 0, new WorkflowCompleted(workflow.index(), List.of()));
    }
}
