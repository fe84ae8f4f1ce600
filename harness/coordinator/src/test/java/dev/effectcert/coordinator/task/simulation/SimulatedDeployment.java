package dev.effectcert.coordinator.task.simulation;

import dev.effectcert.agent.api.task.TaskOrder;
import dev.effectcert.agent.api.task.TaskStatus;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.agent.task.TaskDeployment;
import dev.effectcert.coordinator.task.HostPlacement;
import dev.effectcert.coordinator.task.ScheduledRun;
import dev.effectcert.coordinator.task.WorkResult;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.experiment.cell.CellCapacity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** One member of a task: its engine processes and its gateway. */
final class SimulatedDeployment implements TaskDeployment {
    private static final long CELL_START_NS = 3 * World.SECOND_NS;
    private static final long MAX_RESEND_DELAY_NS = 6 * World.SECOND_NS;
    private static final long TICK_NS = World.SECOND_NS / 2;
    private static final long OUTAGE_TIMEOUT_NS = 20 * World.SECOND_NS;
    private static final int MAIN_PHASE_COUNT = Phase.SEQUENCE.indexOf(Phase.QUIET);
    private static final int LOAD_INDEX = Phase.SEQUENCE.indexOf(Phase.LOAD);

    private final Simulation simulation;
    private final World world;
    private final SimulatedAgent agent;
    private final World.Node process;
    private final TaskOrder order;
    private final SimulatedEngine engine;
    private final SimulatedWitness.TaskHistory history;
    private final List<WorkItem> items = new ArrayList<>();
    private final List<WorkReport> reports = new ArrayList<>();
    private final Queue<Runnable> waitingRequests = new ArrayDeque<>();
    private TaskStatus.Stage stage = TaskStatus.Stage.ACTIVE;
    private int phaseLimit;
    private int phaseCount;
    private long phaseEndNs = -1;
    private long activityCount;
    private long quietStartNs;
    private long lastTickNs;
    private long lastAckNs;
    private long preparedNs;
    private boolean isDisturbed;
    private boolean skipsWork;
    private boolean isDraining;
    private boolean isCommitted;
    private final long readyNs;
    private final int hostCount;
    final Workload workload;
    boolean isStopped;
    boolean isHung;
    /** Null in a cell. */
    final SimulatedLoad load;

    SimulatedDeployment(Simulation simulation, SimulatedAgent agent, TaskOrder order) {
        this.simulation = simulation;
        this.agent = agent;
        this.order = order;
        world = simulation.world;
        process = agent.process;
        engine = simulation.engines.get(order.id().runId());
        workload = engine.workload();
        readyNs = world.nowNs + (simulation.modelsProcessors ? CELL_START_NS : 0);
        hostCount = HostPlacement.countHosts(
                workload.groupSizes(), order.memberIndex(), order.members().size(), order.hasServiceAgent());
        history = simulation.witness.getHistory(order.id(), order.members().size());
        load = order.items().getFirst().needsMachines() ? new SimulatedLoad(world, process, order, history) : null;
        boolean isFirstWriter = history.writers.put(order.memberIndex(), this) == null;
        world.checkProperty(Property.P1, isFirstWriter, order.id(), "has a stream with two writers");
        lastTickNs = world.nowNs;
        lastAckNs = world.nowNs;
        process.scheduleAction(TICK_NS, this::runTick);
    }

    @Override
    public void addItem(WorkItem item) {
        world.checkProperty(
                Property.SEALED_WORK_NOT_REPEATED,
                history.isFenced
                        || simulation.witness.getHistories(engine.runId()).values().stream()
                                .noneMatch(other -> other.hasPassed(item)),
                order.id(),
                "repeats " + item);
        world.checkProperty(
                Property.MAIN_WORK_ISOLATED,
                item.needsMachines()
                        || agent.deployments.stream()
                                .noneMatch(
                                        other -> other.hasServices() && other.hasExclusiveLoad() && other.isLoading()),
                order.id(),
                "gets an item on the machine of a load's services");
        items.add(item);
    }

    @Override
    public void allowPhases(int newPhaseLimit) {
        phaseLimit = world.mutation == Mutation.PHASE_LIMIT_IGNORED ? MAIN_PHASE_COUNT : newPhaseLimit;
    }

    @Override
    public void skipWork() {
        skipsWork = true;
    }

    @Override
    public void startQuietWindow() {
        isDraining = true;
        noteActivity();
    }

    @Override
    public void prepareSeal() {
        // Like the gateway, it first reads what has reached its sockets.
        if (waitingRequests.isEmpty() && getStatus().stage() == TaskStatus.Stage.QUIET) {
            stage = TaskStatus.Stage.PREPARED;
            preparedNs = world.nowNs;
        }
    }

    @Override
    public void abortSeal() {
        world.checkProperty(Property.P3, !isCommitted, order.id(), "aborts a committed seal");
        stage = TaskStatus.Stage.ACTIVE;
    }

    @Override
    public void commitSeal() {
        isCommitted = true;
        if (load != null && !skipsWork) {
            load.checkCompleteness();
        }
        world.checkProperty(
                Property.P3,
                history.isFenced || preparedNs - history.lastActivityNs >= workload.getQuietWindowNs(),
                order.id(),
                "is sealed without a quiet window");
    }

    /** The model has no record of an abort, so it leaves the stream unclosed, which gives no coverage either. */
    @Override
    public void abortTask() {
        stage = TaskStatus.Stage.SEALED;
    }

    @Override
    public TaskStatus getStatus() {
        noteStall();
        boolean isQuiet = stage == TaskStatus.Stage.ACTIVE
                && isDraining
                && !isHung
                && world.nowNs - quietStartNs >= workload.getQuietWindowNs();
        List<WorkReport> reported = new ArrayList<>(reports);
        if (world.mutation == Mutation.ITEM_REPORTED_EARLY && isWorking()) {
            reported.add(new WorkReport(false, false, List.of()));
        }
        return new TaskStatus(
                order.id(),
                isQuiet ? TaskStatus.Stage.QUIET : stage,
                phaseCount,
                world.mutation == Mutation.ACTIVITY_NOT_REPORTED ? 0 : activityCount,
                reported);
    }

    @Override
    public void stopDeployment() {
        isStopped = true;
        if (load != null) {
            load.stopLoad();
        }
        agent.deployments.remove(this);
    }

    boolean isWorking() {
        return reports.size() < items.size();
    }

    boolean hasMainWork() {
        return items.getFirst().needsMachines();
    }

    boolean hasExclusiveLoad() {
        return workload.loadPolicy() == ScheduledRun.LoadPolicy.EXCLUSIVE;
    }

    boolean hasServices() {
        return order.memberIndex() == 0;
    }

    /** Is false while main work waits for the other members or for the scheduler. */
    boolean isInPhase() {
        return phaseEndNs >= 0;
    }

    int countHosts() {
        return hostCount;
    }

    CellCapacity.State getCellState() {
        if (world.nowNs < readyNs) {
            return CellCapacity.State.STARTING;
        }
        return isWorking() ? CellCapacity.State.WORKING : CellCapacity.State.IDLE;
    }

    private void noteActivity() {
        activityCount++;
        quietStartNs = world.nowNs;
    }

    private void noteStall() {
        if (stage == TaskStatus.Stage.ACTIVE && !isHung && world.nowNs - lastAckNs > 3 * TICK_NS) {
            isDisturbed = true;
            noteActivity();
        }
    }

    private void runTick() {
        if (isStopped || stage == TaskStatus.Stage.SEALED || isHung) {
            return;
        }
        noteStall();
        boolean isConnected = world.isConnected(process.name, simulation.witness.process.name);
        if (agent.hasBrokenDisk || (isConnected ? history.isFenced : lastTickNs - lastAckNs > OUTAGE_TIMEOUT_NS)) {
            stage = TaskStatus.Stage.FAILED;
            return;
        }
        lastTickNs = world.nowNs;
        if (isConnected) {
            lastAckNs = world.nowNs;
            writeRecords();
        }
        process.scheduleAction(TICK_NS, this::runTick);
    }

    private void writeRecords() {
        if (isCommitted) {
            history.closedStreams.add(order.memberIndex());
            stage = TaskStatus.Stage.SEALED;
        } else if (stage == TaskStatus.Stage.ACTIVE) {
            while (!waitingRequests.isEmpty()) {
                waitingRequests.remove().run();
            }
            if (isWorking() && world.nowNs >= readyNs) {
                advanceItem(items.get(reports.size()));
            }
        }
    }

    private void advanceItem(WorkItem item) {
        if (phaseEndNs < 0 && (!hasMainWork() || phaseCount < phaseLimit)) {
            startPhase();
        } else if (phaseEndNs >= 0
                && (skipsWork || (world.nowNs >= phaseEndNs && (phaseCount != LOAD_INDEX || load.isFinished)))) {
            phaseEndNs = -1;
            if (!hasMainWork() || ++phaseCount == MAIN_PHASE_COUNT) {
                finishItem(item);
            }
        }
    }

    boolean isLoading() {
        return isWorking()
                && hasMainWork()
                && !skipsWork
                && (phaseCount > LOAD_INDEX || (phaseCount == LOAD_INDEX && phaseEndNs >= 0));
    }

    /** Main work may share a machine that has room for the hosts of both. */
    private boolean disturbsLoad(SimulatedDeployment other) {
        return isWorking()
                && hasMainWork()
                && other.hasExclusiveLoad()
                && other.isLoading()
                && !simulation.modelsProcessors;
    }

    private void startPhase() {
        Workload.Range seconds = !hasMainWork()
                ? workload.itemSeconds()
                : phaseCount == LOAD_INDEX ? workload.loadSeconds() : workload.phaseSeconds();
        phaseEndNs = world.nowNs + world.drawDurationNs(seconds.min(), seconds.max());
        world.checkProperty(
                Property.MAIN_WORK_ISOLATED,
                agent.deployments.stream()
                        .noneMatch(other -> other != this && (disturbsLoad(other) || other.disturbsLoad(this))),
                order.id(),
                "shares a machine with a load");
        history.werePhasesSeparate |= phaseCount > 0
                && (history.writers.size() < order.members().size()
                        || history.writers.values().stream().anyMatch(member -> member.phaseCount < phaseCount));
        isDisturbed &= phaseCount > 0;
        if (phaseCount == LOAD_INDEX) {
            load.startLoad();
        }

        noteActivity();
    }

    private void finishItem(WorkItem item) {
        int index = reports.size();
        WorkResult result = isDisturbed || skipsWork ? WorkResult.INCONCLUSIVE : WorkResult.PASSED;
        boolean isDefective = result == WorkResult.PASSED
                && order.memberIndex() == 0
                && item.id().equals(engine.defectiveItemId());
        SimulatedEngine.Kind kind = isDefective ? engine.kind() : SimulatedEngine.Kind.CORRECT;
        boolean isFirst = isDefective && simulation.exposedRunIds.add(engine.runId());
        if (kind == SimulatedEngine.Kind.DUPLICATES || (kind == SimulatedEngine.Kind.DUPLICATES_ONCE && isFirst)) {
            appendEntry(new SimulatedWitness.Entry(index, item, WorkResult.VIOLATED));
        } else if (kind == SimulatedEngine.Kind.ALWAYS_FAILS || (kind == SimulatedEngine.Kind.FAILS_ONCE && isFirst)) {
            result = WorkResult.PROCESS_FAILED;
        }
        appendEntry(new SimulatedWitness.Entry(index, item, result));
        boolean isLate = kind == SimulatedEngine.Kind.DUPLICATES_LATE;
        scheduleResends(
                new SimulatedWitness.Entry(index, item, isLate ? WorkResult.VIOLATED : null),
                world.random.nextInt(4) + (isLate ? 1 : 0));
        boolean hasFollowUps = result != WorkResult.INCONCLUSIVE && world.mutation != Mutation.FOLLOW_UPS_DROPPED;
        reports.add(new WorkReport(
                result != WorkResult.PASSED,
                result == WorkResult.PROCESS_FAILED,
                hasFollowUps ? engine.listFollowUps(item) : List.of()));
    }

    /** Each resend reaches any member, less than a quiet window after the previous one. */
    private void scheduleResends(SimulatedWitness.Entry last, int count) {
        if (count == 0) {
            return;
        }
        SimulatedDeployment member = world.drawElement(List.copyOf(history.writers.values()));
        SimulatedWitness.Entry entry =
                count == 1 ? last : new SimulatedWitness.Entry(last.itemIndex(), last.item(), null);
        member.process.scheduleAction(
                world.random.nextLong(MAX_RESEND_DELAY_NS / 2, MAX_RESEND_DELAY_NS - TICK_NS),
                () -> member.waitingRequests.add(() -> {
                    member.appendEntry(entry);
                    member.scheduleResends(last, count - 1);
                }));
    }

    private void appendEntry(SimulatedWitness.Entry entry) {
        history.streams.get(order.memberIndex()).add(entry);
        history.lastActivityNs = world.nowNs;
        noteActivity();
    }
}
