package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.PreviousBuild;
import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.CellEvent.CellStarted;
import dev.effectcert.evidence.event.CellEvent.CellStopped;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.cell.api.CellFault;
import dev.effectcert.experiment.cell.api.CellListener;
import dev.effectcert.experiment.cell.api.CellWorkflow;
import dev.effectcert.experiment.cell.api.HostFault;
import dev.effectcert.experiment.cell.api.SyncHold;
import dev.effectcert.experiment.cell.api.WorkflowSpec;
import dev.effectcert.experiment.fault.AppliedFault;
import dev.effectcert.experiment.run.Deployment;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.experiment.workflow.WorkflowFactory;
import dev.effectcert.gateway.DeploymentGateway;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.experiment.Backend;
import dev.effectcert.plan.experiment.ClockMode;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.WorkflowStatus;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.proxy.CellProxy;
import dev.effectcert.proxy.MemberLockstep;
import dev.effectcert.proxy.RunProxy;
import dev.effectcert.proxy.message.Interception;
import dev.effectcert.supervisor.disk.VolatileDisks;
import dev.effectcert.supervisor.engine.EngineLauncher;
import dev.effectcert.supervisor.engine.Supervisor;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@link Cell} of real processes, and its life cycle. Thread-safe. */
final class ProcessCell implements Cell, AutoCloseable {
    static final int HOST_COUNT = Experiment.HOST_COUNT;

    private final Plan plan;
    private final TaskScope tasks;
    private final EngineLauncher launcher;
    private final DeploymentGateway gateway;
    private final CellHooks hooks;
    private final Deployment deployment;
    private final CellProxy proxy;
    private final CellWorkflows workflows;
    private final CellFaults faults;
    private final @Nullable PreviousBuild previousBuild;
    private final Queue<EvidenceRecord> records = new ConcurrentLinkedQueue<>();

    private volatile CellClocks clocks;
    private volatile @Nullable VolatileDisks disks;
    private volatile @Nullable CompletableFuture<Boolean> clockJump;

    /** Starts no process. The cell owns {@code launcher} and {@code tasks}. */
    ProcessCell(int number, RunContext context, RunProxy runProxy, EngineLauncher launcher, TaskScope tasks) {
        this.tasks = tasks;
        this.launcher = launcher;
        plan = context.plan();
        previousBuild = context.share().run().upgradeFrom();
        gateway = context.gateway().openCell(number, record -> {
            // These two are most of an agent's records, and say nothing about an experiment.
            if (!(record.event() instanceof ClockMarker || record.event() instanceof CanaryPlanted)) {
                records.add(record);
            }
        });
        Recorder recorder = gateway.getRecorder();
        recorder.recordEvent(new CellStarted(HOST_COUNT));

        hooks = new CellHooks(recorder);
        gateway.setHooks(hooks);
        deployment =
                new Deployment(context.describeDeployment("cell-" + number + "-", gateway, tasks), launcher, _ -> null);
        proxy = runProxy.openCellProxy(HOST_COUNT, deployment, recorder);
        int agent = context.share().agentIndex();
        StepTokens tokens = context.share().stepTokens();
        Plan emptyPlan = plan.createCellPlan(
                new HostGroup(agent, 0, HOST_COUNT), List.of(), List.of(), Collections.emptySortedSet());
        workflows = new CellWorkflows(
                recorder,
                hooks,
                agent,
                WorkflowFactory.gatesEveryStep(plan.getManifest()),
                step -> tokens.mintCellToken(number, step),
                emptyPlan::getPayload);
        clocks = new CellClocks(null, recorder);
        faults = new CellFaults(recorder, deployment, tasks, agent);
    }

    /** Must precede {@link #startProcesses}. */
    void enableClockShifts(Path library, ClockMode mode) {
        clocks = new CellClocks(
                launcher.enableClockShifts(
                        library,
                        mode == ClockMode.WALL_AND_MONOTONIC,
                        processName -> mode != ClockMode.HOST_WALL || !isService(processName)),
                getRecorder());
    }

    private boolean isService(String processName) {
        return deployment.getServices().stream().map(Supervisor::getProcessName).anyMatch(processName::equals);
    }

    /** Makes the hosts start as the run's previous build. Must precede {@link #startProcesses}. */
    void enableUpgrades() {
        deployment.setPreviousBuild(Objects.requireNonNull(previousBuild));
    }

    /** Must precede {@link #startProcesses}. */
    void enablePowerLoss() {
        disks = launcher.enablePowerLoss(
                failure -> getRecorder().recordEvent(new HarnessFailed(String.valueOf(failure.getMessage()))));
    }

    /** Blocks. No later loss of power reaches back to the engine's set-up, or to an earlier experiment. */
    void syncDisks() {
        if (disks != null) {
            disks.syncWrites();
        }
    }

    @Override
    public SyncHold holdServiceSyncs() {
        return new ServiceSyncHold(
                Objects.requireNonNull(disks, "the cell has no volatile disks"),
                deployment.getServices(),
                getRecorder(),
                tasks);
    }

    /** Blocks until the services and the hosts are ready. */
    void startProcesses() {
        deployment.startServices(proxy);
        deployment.startHosts(proxy, IntStream.range(0, HOST_COUNT).boxed().toList());
    }

    CellCleaner createCleaner() {
        return new CellCleaner(this, deployment, workflows, faults);
    }

    Deployment getDeployment() {
        return deployment;
    }

    /** Lists the cell's records so far, with those of its agent's stalls and phases. */
    List<EvidenceRecord> listRecords() {
        return List.copyOf(records);
    }

    /** Blocks, unless the clocks have jumped. That can hang a correct engine, so the seal does not wait for it. */
    void runClosingWorkflow() {
        Runnable closing = () -> workflows.runClosingWorkflow(
                List.copyOf(deployment.getHosts()), Deadline.fromTimeout(plan.getProgressTimeout()));
        CompletableFuture<Boolean> jump = clockJump;
        if (jump == null) {
            closing.run();
        } else if (Waits.awaitResult(jump)) {
            // After a jump that some process missed, the clocks disagree, and the engine gets no request.
            tasks.startTask(closing);
        }
    }

    /** Kills the processes ahead of the seal. */
    void stopCell(String cause) {
        getRecorder().recordEvent(new CellStopped(cause));
        // No exit is recorded from here on, so nothing else would end a stall that can excuse a repeat.
        deployment.getHosts().forEach(Host::recordCurrentStall);
        close();
        // A partition would keep its attempts out of the evidence, and prevent the seal.
        deployment.getHosts().forEach(host -> Waits.awaitResult(gateway.healHost(host.getIndex())));
    }

    @Override
    public void close() {
        // The tasks end first, so that none restarts a process.
        tasks.close();
        deployment.close();
        proxy.close();
    }

    @Override
    public Manifest getManifest() {
        return plan.getManifest();
    }

    @Override
    public Duration getStallThreshold() {
        return plan.getStallThreshold();
    }

    @Override
    public int getHostCount() {
        return HOST_COUNT;
    }

    @Override
    public Recorder getRecorder() {
        return gateway.getRecorder();
    }

    @Override
    public Interception getInterception() {
        return proxy.getInterception();
    }

    @Override
    public void setListener(CellListener listener) {
        hooks.setListener(listener);
    }

    @Override
    public CellWorkflow declareWorkflow(WorkflowSpec spec) {
        return workflows.declareWorkflow(spec, PlannedWorkflow.Purpose.SCENARIO);
    }

    @Override
    public CompletableFuture<Boolean> submitWorkflow(CellWorkflow workflow, int host) {
        return tasks.forkCall(() -> workflows.submitWorkflow(workflow, deployment.getHost(host)));
    }

    @Override
    public CompletableFuture<Boolean> dispatchWorkflow(CellWorkflow workflow, int host) {
        return tasks.forkCall(() -> workflows.dispatchWorkflow(workflow, deployment.getHost(host)));
    }

    @Override
    public CompletableFuture<Boolean> signalWorkflow(CellWorkflow workflow, int host) {
        return tasks.forkCall(() -> workflows.signalWorkflow(workflow, deployment.getHost(host)));
    }

    @Override
    public CompletableFuture<Boolean> deleteSchedule(CellWorkflow workflow, int host) {
        return tasks.forkCall(() -> workflows.deleteSchedule(workflow, deployment.getHost(host)));
    }

    @Override
    public CompletableFuture<Optional<WorkflowStatus>> queryStatus(CellWorkflow workflow, int host) {
        return tasks.forkCall(() -> workflows.queryStatus(workflow, deployment.getHost(host)));
    }

    @Override
    public Sender getSender(int host) {
        return deployment.getHost(host).getSender();
    }

    @Override
    public boolean isHostAvailable(int host) {
        return deployment.getHost(host).isAvailable();
    }

    @Override
    public CellFault injectFault(HostFault fault) {
        return faults.applyHostFault(
                fault, (declared, host) -> AppliedFault.applyToHost(declared, host, plan, gateway));
    }

    @Override
    public void deployNewBuild(int host) {
        deployment.getHost(host).deployNewBuild();
    }

    @Override
    public CellFault crashServices(int step) {
        return faults.crashServices(step);
    }

    @Override
    public NodeId getServingMember(int host) {
        return deployment.getMembers().chooseServingMember(host);
    }

    @Override
    public NodeId getServingMember(Backend backend) {
        return deployment
                .getMembers()
                .monitor()
                .findServingMember(backend.service())
                .orElse(NodeId.ofMember(backend.service(), 0));
    }

    @Override
    public MemberLockstep startMemberLockstep(CellWorkflow workflow) {
        return deployment.getMembers().links().startLockstep(workflow.id());
    }

    @Override
    public boolean hasMemberLinks() {
        return deployment.getMembers().links().hasLinkedMembers();
    }

    @Override
    public CellFault injectMemberFault(Fault.Kind kind, @Nullable NodeId member, @Nullable Backend backend, int step) {
        return faults.applyMemberFault(kind, member, backend, step);
    }

    @Override
    public CellFault withholdAck(Sender sender, int step, PendingResponse ack) {
        boolean wasSenderWaiting = ack.isConnectionOpen();
        CompletableFuture<Boolean> withheld = new CompletableFuture<>();
        CellFault fault = faults.applyHostFault(
                new HostFault(Fault.Kind.WITHHELD_ACK, sender.host(), Fault.Anchor.EFFECT_STORED, step, null),
                (_, _) -> new AppliedFault(withheld, () -> {
                    ack.closeConnection();
                    withheld.complete(wasSenderWaiting);
                }));
        var _ = fault.getApplication().thenAccept(isApplied -> {
            if (!isApplied) {
                ack.sendResponse();
            }
        });
        return fault;
    }

    @Override
    public CompletableFuture<Boolean> shiftHostClock(int host, Duration offset) {
        return tasks.forkCall(() -> clocks.shiftClocks(List.of(deployment.getHost(host)), host, offset));
    }

    @Override
    public CompletableFuture<Boolean> shiftAllClocks(Duration offset, Duration delay) {
        List<Supervisor> processes = new ArrayList<>(deployment.getServices());
        processes.addAll(deployment.getHosts());
        CompletableFuture<Boolean> jump = tasks.forkCall(() -> {
            Waits.sleepFor(delay);
            return clocks.shiftClocks(processes, -1, offset);
        });
        // An ordinary cell only records that it cannot shift its clocks.
        if (clocks.clocks() != null) {
            clockJump = jump;
        }
        return jump;
    }

    @Override
    public CompletableFuture<Integer> resetConnections(int host) {
        return deployment.getHost(host).getLinks().resetConnections();
    }
}
