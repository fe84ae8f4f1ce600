package dev.effectcert.agent;

import dev.effectcert.agent.api.RunAssignment;
import dev.effectcert.agent.api.task.TaskOrder;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.experiment.cell.CellCapacity;
import dev.effectcert.experiment.cell.CellLosses;
import dev.effectcert.experiment.run.RunShare;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.supervisor.sandbox.Sandbox;
import dev.effectcert.supervisor.task.Waits;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.HttpStatusException;
import java.nio.file.Path;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A run whose tasks this agent can take, and those that it has. Thread-safe. */
final class AssignedRun implements AutoCloseable {
    private final RunAssignment assignment;
    private final Plan plan;
    private final BuildInventory build;
    private final StepTokens stepTokens;
    private final TaskDirectories directories;
    private final AgentServices agent;
    private final CellLosses losses = new CellLosses();
    private final Set<AgentTask> tasks = ConcurrentHashMap.newKeySet();
    private final Set<Workspace> workspaces = ConcurrentHashMap.newKeySet();
    // Both are guarded by this.
    private final Map<CellWorkspace, Integer> cellCounts = new HashMap<>();
    private @Nullable CellWorkspace cellWorkspace;

    AssignedRun(RunAssignment assignment, BuildInventory build, TaskDirectories directories, AgentServices agent) {
        this.assignment = assignment;
        this.build = build;
        this.directories = directories;
        this.agent = agent;
        stepTokens = new StepTokens(assignment.tokenKey());
        plan = assignment.run().createPlan();
        String scheduleDigest = plan.computeScheduleDigest();
        if (!scheduleDigest.equals(assignment.scheduleDigest())) {
            throw new HttpStatusException(
                    422,
                    "the run has scheduleDigest %s, but this agent draws %s; their harness versions differ"
                            .formatted(assignment.scheduleDigest(), scheduleDigest));
        }
    }

    RunAssignment getAssignment() {
        return assignment;
    }

    Plan getPlan() {
        return plan;
    }

    BuildInventory getBuild() {
        return build;
    }

    CommitLedger getCommitLedger() {
        return agent.commits();
    }

    CellCapacity getCapacity() {
        return agent.capacity();
    }

    Credentials getCredentials() {
        return agent.credentials();
    }

    RunShare describeShare(TaskOrder order) {
        return new RunShare(
                assignment
                        .run()
                        .describeTask(
                                new RunDescription.Task(
                                        order.id().number(), hasMainWork(order), order.hasServiceAgent()),
                                order.members().size()),
                order.memberIndex(),
                build.directory(),
                stepTokens,
                order.members().stream()
                        .map(member -> Address.parse(member.agent()))
                        .toList());
    }

    /** Does not block. */
    AgentTask launchTask(TaskOrder order) {
        Deque<Runnable> cleanups = new ConcurrentLinkedDeque<>();
        Supplier<TaskSession> opener;
        if (hasMainWork(order)) {
            opener = () -> openMainSession(order, cleanups);
        } else {
            // The reply to this order must already count the cell.
            CellCapacity.CellTask usage = agent.capacity().addCellTask();
            cleanups.push(usage::close);
            opener = () -> openCellSession(order, usage, cleanups);
        }
        AgentTask task = new AgentTask(order.id(), opener, () -> cleanups.forEach(Runnable::run));
        tasks.add(task);
        var _ = task.getClosure().thenRun(() -> tasks.remove(task));
        return task;
    }

    void recordClockMarker(ClockMarker marker) {
        tasks.forEach(task -> task.sendCommand(session -> session.recordClockMarker(marker)));
    }

    void failTasks(String cause) {
        workspaces.forEach(workspace -> workspace.failTasks(cause));
    }

    /** Kills the processes of each sandbox, which could otherwise replace files with links while they are read. */
    void finalizeLogs() {
        tasks.stream().filter(AgentTask::isStopped).forEach(task -> Waits.awaitResult(task.getClosure()));
        workspaces.stream()
                .filter(workspace -> !workspace.getSandbox().equals(Sandbox.UNCONFINED))
                .forEach(workspace -> workspace.failTasks("the logs were collected before the seal"));
    }

    /** Blocks until every task has stopped. It keeps the logs, so that the agent can serve them after a restart. */
    @Override
    public void close() {
        List<AgentTask> openTasks = List.copyOf(tasks);
        openTasks.forEach(AgentTask::stopDeployment);
        openTasks.forEach(task -> Waits.awaitResult(task.getClosure()));
    }

    private static boolean hasMainWork(TaskOrder order) {
        return order.items().getFirst().needsMachines();
    }

    private TaskSession openMainSession(TaskOrder order, Deque<Runnable> cleanups) {
        RunShare share = describeShare(order);
        // The limits grow with the hosts, and services that have no hosts beside them serve all.
        int hostCount = plan.getGroups().stream()
                .filter(group -> share.ownsGroup(group.index()) || (order.hasServiceAgent() && share.runsServices()))
                .mapToInt(HostGroup::hostCount)
                .sum();
        Workspace workspace = openWorkspace(directories.claimMainTask(order.id().number()), hostCount);
        cleanups.push(() -> {
            workspace.close();
            workspaces.remove(workspace);
        });
        return new TaskSession(
                order,
                this,
                workspace,
                null,
                (context, hooks) -> new MainWork(context, hooks, workspace, agent, assignment.outageTimeout()));
    }

    private TaskSession openCellSession(TaskOrder order, CellCapacity.CellTask usage, Deque<Runnable> cleanups) {
        agent.capacity().requireMemory();
        CellWorkspace shared = acquireCellWorkspace(order.id().number());
        cleanups.push(() -> releaseCellWorkspace(shared));
        Workspace workspace = shared.getWorkspace();
        directories.claimCellTask(order.id().number(), workspace.getRoot());
        usage.setSandbox(workspace.getSandbox());
        return new TaskSession(
                order,
                this,
                workspace,
                shared.getGatewayVertx(),
                (context, _) -> new CellWork(context, shared, usage, losses));
    }

    private Workspace openWorkspace(Path root, int hostCount) {
        Workspace workspace = new Workspace(root, agent.isolation(), build.directory(), plan, hostCount);
        workspaces.add(workspace);
        return workspace;
    }

    private synchronized CellWorkspace acquireCellWorkspace(int taskNumber) {
        if (cellWorkspace == null || cellWorkspace.getWorkspace().hasFailed()) {
            // The default limits for one host suffice for the idle hosts and the services of a cell.
            Workspace workspace = openWorkspace(
                    directories.claimCellWorkspace(taskNumber),
                    plan.getProfile().hosts() + agent.capacity().getMaxCellCount());
            cellWorkspace = new CellWorkspace(workspace, assignment, plan, agent.client());
        }
        cellCounts.merge(cellWorkspace, 1, Integer::sum);
        return cellWorkspace;
    }

    private void releaseCellWorkspace(CellWorkspace shared) {
        synchronized (this) {
            if (cellCounts.merge(shared, -1, Integer::sum) > 0) {
                return;
            }
            cellCounts.remove(shared);
            if (shared.equals(cellWorkspace)) {
                cellWorkspace = null;
            }
        }
        shared.close();
        workspaces.remove(shared.getWorkspace());
    }
}
