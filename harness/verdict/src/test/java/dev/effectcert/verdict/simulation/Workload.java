package dev.effectcert.verdict.simulation;

import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Fault.Anchor;
import dev.effectcert.plan.Fault.Kind;
import dev.effectcert.plan.Fault.Role;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Partition;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.PlannedWorkflow.Purpose;
import dev.effectcert.plan.Schedule;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.verdict.simulation.EngineDesign.LeaseScope;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Draws a small schedule: a control workflow for each host, and a few short workflows with several faults. */
final class Workload {
    /** The index of a group is also that of its agent. */
    static final List<HostGroup> GROUPS = List.of(new HostGroup(0, 0, 3), new HostGroup(1, 3, 2));

    static final int HOST_COUNT = 5;

    private final RandomSource random;
    private final EngineDesign design;
    private final List<PlannedWorkflow> workflows = new ArrayList<>();
    private final SortedSet<Integer> gatedSteps = new TreeSet<>();
    private final List<Fault> faults = new ArrayList<>();

    record GatedSchedule(Schedule schedule, SortedSet<Integer> gatedSteps) {}

    private Workload(RandomSource random, EngineDesign design) {
        this.random = random;
        this.design = design;
    }

    static GatedSchedule drawSchedule(RandomSource random, EngineDesign design, boolean hasFaults) {
        return new Workload(random, design).createSchedule(hasFaults);
    }

    static int getAgent(int host) {
        return GROUPS.getFirst().containsHost(host) ? 0 : 1;
    }

    static int drawHost(RandomSource random, int group) {
        HostGroup hosts = GROUPS.get(group);
        return hosts.firstHost() + random.drawInteger(0, hosts.hostCount() - 1);
    }

    private GatedSchedule createSchedule(boolean hasFaults) {
        for (int host = 0; host < HOST_COUNT; host++) {
            workflows.add(new PlannedWorkflow(host, Purpose.CONTROL, getAgent(host), host, host, 1, false, false));
        }
        for (int count = random.drawInteger(1, 3); count > 0; count--) {
            addWorkflow();
        }
        var schedule = new Schedule(GROUPS, hasFaults ? faults : List.of(), workflows);
        gatedSteps.addAll(schedule.collectAnchoredSteps());
        return new GatedSchedule(schedule, gatedSteps);
    }

    private void addWorkflow() {
        PlannedWorkflow previous = workflows.getLast();
        int host = random.drawInteger(0, HOST_COUNT - 1);
        WaitKind waitKind = random.drawBoolean(design.mutation().needsWait() ? 0.9 : 0.25)
                ? random.drawConstant(WaitKind.class)
                : null;
        boolean branched = waitKind == null && design.leaseScope() != LeaseScope.WORKFLOW && random.drawBoolean(0.15);
        var workflow = new PlannedWorkflow(
                workflows.size(),
                Purpose.LOAD,
                getAgent(host),
                host,
                previous.firstStep() + previous.stepCount(),
                branched ? 4 : random.drawInteger(waitKind == null ? 1 : 2, 4),
                waitKind == null && random.drawBoolean(0.5),
                branched,
                waitKind,
                null);
        workflows.add(workflow);
        int step = workflow.firstStep();
        if (random.drawBoolean(0.25)) {
            gatedSteps.add(step);
        }
        if (waitKind != null && random.drawBoolean(0.5)) {
            gatedSteps.add(step + Steps.WAITING_INDEX);
        }
        for (int count = random.drawInteger(0, 5); count > 0; count--) {
            if (random.drawBoolean(0.4)) {
                step = workflow.firstStep() + random.drawInteger(0, workflow.stepCount() - 1);
            }
            faults.add(drawFault(workflow, step));
        }
    }

    private Fault drawFault(PlannedWorkflow workflow, int step) {
        if (design.architecture().countMembers() > 1 && random.drawBoolean(0.4)) {
            return Fault.createForMembers(
                    faults.size(),
                    random.drawElement(List.of(Kind.CRASH, Kind.PAUSE)),
                    Role.MEMBER,
                    0,
                    step,
                    random.drawNs(0, 3 * design.takeoverTimeoutNs()) / RandomSource.MILLISECOND_NS);
        }
        Role role = random.drawBoolean(0.7)
                ? Role.EXECUTOR
                : random.drawElement(List.of(Role.EXECUTOR, Role.HOST_SET, Role.SERVICES));
        Kind kind = role == Role.SERVICES ? Kind.CRASH : random.drawConstant(Kind.class);
        if (role != Role.SERVICES && random.drawBoolean(0.5)) {
            kind = design.mutation().findTrigger().orElse(kind);
            if (design.hasMutation(Mutation.STARTUP_ADOPTION)) {
                // The defect shows when a host other than the owner restarts.
                role = Role.HOST_SET;
            }
        }
        if (kind == Kind.WITHHELD_ACK) {
            role = Role.EXECUTOR;
        }
        // Agent 0 runs the services.
        int group = role == Role.SERVICES ? 0 : random.drawBoolean(0.8) ? workflow.group() : 1 - workflow.group();
        List<Anchor> anchors = new ArrayList<>(List.of(Anchor.AFTER_CLAIM, Anchor.EFFECT_STORED, Anchor.AFTER_ACK));
        if (step == workflow.firstStep() && workflow.awaitsDispatch()) {
            anchors.add(Anchor.CLAIM_ENTRY);
        }
        if (role != Role.EXECUTOR) {
            anchors.add(Anchor.WORKFLOW_STARTED);
        }
        long overrunNs = Math.max(design.takeoverTimeoutNs(), design.ackTimeoutNs()) * 3 / 2;
        long holdNs =
                random.drawBoolean(0.2) ? random.drawDelayNs(1, 1000) : random.drawNs(overrunNs / 4, 2 * overrunNs);
        return new Fault(
                faults.size(),
                kind,
                kind == Kind.WITHHELD_ACK ? Anchor.EFFECT_STORED : random.drawElement(anchors),
                role,
                group,
                step,
                role == Role.HOST_SET ? List.of(drawHost(random, group)) : List.of(),
                kind == Kind.PARTITION
                        ? new Partition(
                                random.drawConstant(Partition.Target.class),
                                random.drawConstant(Partition.Direction.class))
                        : null,
                holdNs / RandomSource.MILLISECOND_NS);
    }
}
