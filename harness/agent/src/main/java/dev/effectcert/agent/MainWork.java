package dev.effectcert.agent;

import dev.effectcert.agent.api.task.Progress;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.experiment.cell.CellCapacity;
import dev.effectcert.experiment.fault.FaultLog;
import dev.effectcert.experiment.run.Deployment;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.experiment.run.RunShare;
import dev.effectcert.experiment.workload.LoadService;
import dev.effectcert.experiment.workload.LocalLoadService;
import dev.effectcert.experiment.workload.RunComponents;
import dev.effectcert.proxy.RunProxy;
import dev.effectcert.proxy.TunnelServer;
import dev.effectcert.supervisor.engine.PowerLossProbe;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.List;

/** This agent's part of a main deployment, which takes the phases in step with the task's other members. Thread-safe. */
final class MainWork implements TaskWork {
    private static final List<Phase> PHASES = Phase.SEQUENCE.subList(0, Phase.SEQUENCE.indexOf(Phase.QUIET));

    private final RunContext context;
    private final Workspace workspace;
    private final TunnelServer tunnels;
    private final LoadServer loads;
    private final CellCapacity.MainTask usage;
    private final Deployment deployment;
    private final RunProxy proxy;
    private final FaultLog faultLog;
    private final PhaseRunner runner;
    private int phaseLimit;
    private volatile int phaseCount;

    MainWork(RunContext context, RunHooks hooks, Workspace workspace, AgentServices agent, Duration outageTimeout) {
        this.context = context;
        this.workspace = workspace;
        tunnels = agent.tunnels();
        loads = agent.loads();
        deployment = context.createMainDeployment(workspace.getDirectory(), workspace.getSandbox());
        proxy = context.openProxy(deployment, agent.client(), outageTimeout);
        faultLog = new FaultLog(context.gateway().getRecorder(), context.listOwnFaults());
        runner = new PhaseRunner(
                context,
                deployment,
                proxy,
                faultLog,
                hooks,
                agent.capacity(),
                components -> openLoadService(components, agent, outageTimeout));
        tunnels.register(proxy);
        usage = agent.capacity().addMainTask();
        usage.setLoad(context.listOwnHosts().size(), context.share().runsServices(), runner::isStartingWorkflows);
    }

    @Override
    public WorkReport runItem(WorkItem item) {
        requirePowerLossSupport();
        boolean isAbandoned = false;
        for (Phase phase : PHASES) {
            // A single member has no other to wait for. The coordinator still says when its machine is free for the
            // load.
            if (!isAbandoned && (context.share().agents().size() > 1 || phase == Phase.LOAD)) {
                Waits.runBlocking(this::awaitPermission);
            }
            if (phase == Phase.SCENARIOS && context.plan().hasOnlyScenarios()) {
                usage.setAwaitingScenarios(true);
            } else if (phase == Phase.LOAD) {
                usage.setAwaitingScenarios(false);
            }
            runner.runPhase(phase);
            isAbandoned |= phase == Phase.CONTROLS && runner.hasFailedControls();
            // Cells start after the controls. If those have failed, the report must come first, and no later phase has
            // work.
            if (!isAbandoned) {
                setPhaseCount(PHASES.indexOf(phase) + 1);
            }
        }
        usage.close();
        setPhaseCount(PHASES.size());
        return new WorkReport(false, true, List.of(), isAbandoned);
    }

    @Override
    public void runClosingWorkflows() {
        runner.runClosingWorkflows();
    }

    @Override
    public synchronized void allowPhases(int limit) {
        phaseLimit = limit;
        notifyAll();
    }

    @Override
    public int getPhaseCount() {
        return phaseCount;
    }

    @Override
    public void skipRemainingWork() {
        runner.skipRemainingWork();
    }

    @Override
    public void recordAbort(Progress.Failure failure) {
        if (failure.kind() == Progress.Failure.Kind.ENGINE_START) {
            context.recordEvent(new PhaseAbandoned(Phase.SEQUENCE.get(phaseCount), failure.message()));
        }
        faultLog.skipRemainingFaults();
    }

    @Override
    public List<Host> listHosts() {
        return List.copyOf(deployment.getHosts());
    }

    @Override
    public Progress.Counts getCounts() {
        return runner.getCounts();
    }

    @Override
    public void close() {
        usage.close();
        tunnels.unregister(context.share().run().runId());
        loads.removeService(context.share().run().runId());
        try (proxy) {
            deployment.close();
        }
    }

    private static LoadService openLoadService(RunComponents components, AgentServices agent, Duration outageTimeout) {
        RunShare share = components.context().share();
        if (!share.runsServices()) {
            return new RemoteLoadService(
                    agent.client(),
                    share.agents().get(RunDescription.SERVICE_AGENT),
                    share.run().runId(),
                    outageTimeout);
        }
        LoadService service = new LocalLoadService(components);
        agent.loads().addService(share.run().runId(), service);
        return service;
    }

    /** The judge would end such a run as {@code runner_blocked}, after all its work. */
    private void requirePowerLossSupport() {
        if (context.plan().isCertifying()) {
            workspace.findPowerLossFailure().ifPresent(failure -> {
                throw new IllegalStateException(
                        "a certifying run needs a loss of power, which this agent cannot stage: %s. %s"
                                .formatted(failure, PowerLossProbe.REQUIREMENTS));
            });
        }
    }

    private synchronized void awaitPermission() throws InterruptedException {
        while (phaseLimit <= phaseCount) {
            wait();
        }
    }

    private synchronized void setPhaseCount(int count) {
        phaseCount = count;
    }
}
