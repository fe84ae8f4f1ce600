package dev.effectcert.agent;

import dev.effectcert.agent.api.task.Progress;
import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.HeldRequestsExcluded;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.RunEvent.RemainingWorkSkipped;
import dev.effectcert.evidence.event.RunEvent.ServiceLatencyMonitored;
import dev.effectcert.experiment.cell.CellCapacity;
import dev.effectcert.experiment.fault.Breakpoints;
import dev.effectcert.experiment.fault.FaultInjector;
import dev.effectcert.experiment.fault.FaultLog;
import dev.effectcert.experiment.race.Races;
import dev.effectcert.experiment.run.Deployment;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.experiment.workflow.ProgressMonitor;
import dev.effectcert.experiment.workflow.WorkflowDriver;
import dev.effectcert.experiment.workload.LoadRunner;
import dev.effectcert.experiment.workload.LoadService;
import dev.effectcert.experiment.workload.RunComponents;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.proxy.LinkProxy;
import dev.effectcert.supervisor.task.Waits;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The work of each phase for this agent's groups. Phases run one at a time, each on the calling thread. */
final class PhaseRunner {
    private final RunContext context;
    private final Deployment deployment;
    private final LinkProxy proxy;
    private final FaultLog faultLog;
    private final CellCapacity capacity;
    private final ProgressMonitor progress;
    private final WorkflowDriver workflows;
    private final Races races;

    private final LoadRunner load;
    private int closingRoundCount;

    PhaseRunner(
            RunContext context,
            Deployment deployment,
            LinkProxy proxy,
            FaultLog faultLog,
            RunHooks hooks,
            CellCapacity capacity,
            Function<RunComponents, LoadService> loadServiceFactory) {
        this.context = context;
        this.deployment = deployment;
        this.proxy = proxy;
        this.faultLog = faultLog;
        this.capacity = capacity;
        Recorder recorder = context.gateway().getRecorder();
        progress = new ProgressMonitor(
                recorder::getTimeNs,
                () -> context.gateway().getCounters().deliveredStepCount(),
                this::hasActiveFault,
                context.plan().getProgressTimeout());
        workflows = new WorkflowDriver(context, deployment, progress, this::dispatchStep);
        races = new Races(context.plan(), proxy, recorder, workflows);
        RunComponents components = new RunComponents(
                context,
                workflows,
                progress,
                races,
                new Breakpoints(recorder),
                new FaultInjector(context, deployment, faultLog));

        load = new LoadRunner(components, loadServiceFactory.apply(components));
        hooks.bindComponents(components);
    }

    void runPhase(Phase phase) {
        context.recordEvent(new PhaseStarted(phase));
        switch (phase) {
            case SERVICES -> {
                if (context.share().runsServices()) {
                    deployment.startServices(proxy);
                }
            }
            case HOSTS -> {
                recordMonitoring(context);
                deployment.startHosts(proxy, context.listOwnHosts(), capacity.computeMaxHostStartCount());
            }
            case CONTROLS -> runControls();
            case RACES -> runUnlessAbandoned(phase, this::runIdleRaces);
            // Cells run them, and the coordinator withholds the load meanwhile.
            case SCENARIOS -> {}
            case SERVICE_RESTARTS, QUIET -> throw new IllegalArgumentException("phase " + phase + " has no work");
            case LOAD -> {
                runUnlessAbandoned(phase, load::runLoad);
            }
            case HEALING -> {
                load.awaitFaultsHealed();
                faultLog.skipRemainingFaults();
                workflows.finishWorkflows();
                workflows.resubmitOldestWorkflows();
            }
        }
    }

    /** Follows the controls, and returns whether the later phases will be abandoned. */
    boolean hasFailedControls() {
        progress.startPhase();
        return progress.findAbandonCause().isPresent();
    }

    /** Thread-safe. */
    boolean isStartingWorkflows() {
        return load.isStartingWorkflows();
    }

    /** Idempotent. */
    void skipRemainingWork() {
        if (!progress.isWorkSkipped()) {
            context.recordEvent(new RemainingWorkSkipped());
            progress.skipRemainingWork();
        }
    }

    /** Tells the judge what the harness observes of each host. It precedes the first host of any task. */
    static void recordMonitoring(RunContext context) {
        context.recordEvent(new ServiceLatencyMonitored());
        context.recordEvent(new HeldRequestsExcluded());
    }

    /** If the planned workflows run out, the judge finds that none followed the last window. */
    void runClosingWorkflows() {
        List<PlannedWorkflow> planned = context.listOwnWorkflows(PlannedWorkflow.Purpose.CLOSING);
        closingRoundCount++;
        progress.startPhase();
        // The stall that restarted the window may have expired the wait for an earlier one.
        context.tasks()
                .runInParallel(
                        planned.subList(0, Math.min(closingRoundCount, planned.size())),
                        workflow -> workflows.runWorkflow(workflow.index()));
    }

    Progress.Counts getCounts() {
        return new Progress.Counts(
                deployment.countReadyHosts(),
                context.gateway().getCounters().deliveredStepCount(),
                races.getProvenCount(),
                faultLog.getLandedCount(),
                progress.getCompletedCount());
    }

    private boolean hasActiveFault() {
        return faultLog.hasActiveFault() || load.hasServiceFault();
    }

    private void dispatchStep(int workflow, int host) {
        Waits.runBlocking(() -> races.dispatchStep(workflow, host));
    }

    private void runUnlessAbandoned(Phase phase, Supplier<Optional<String>> work) {
        if (progress.isWorkSkipped()) {
            return;
        }
        progress.startPhase();
        progress.findAbandonCause().or(work).ifPresent(cause -> context.recordEvent(new PhaseAbandoned(phase, cause)));
    }

    private void runControls() {
        Waits.awaitResult(context.gateway().startCanaries());
        CompletableFuture<?> controlRaces = context.tasks().forkTask(this::runControlRaces);
        progress.startPhase();
        context.tasks()
                .runInParallel(
                        context.listOwnWorkflows(PlannedWorkflow.Purpose.CONTROL),
                        workflow -> workflows.runWorkflow(workflow.index()));
        Waits.awaitResult(controlRaces);
    }

    private void runControlRaces() {
        StepTokens tokens = context.share().stepTokens();
        context.tasks()
                .runInParallel(
                        context.listOwnGroups(),
                        group -> Waits.runBlocking(() -> races.runControlRaces(group, context.gateway(), tokens)));
    }

    private Optional<String> runIdleRaces() {
        AtomicReference<@Nullable String> abandonCause = new AtomicReference<>();
        context.tasks()
                .runInParallel(
                        context.listOwnGroups(),
                        group -> Waits.callBlocking(() -> races.runIdleRaces(group))
                                .ifPresent(abandonCause::set));
        return Optional.ofNullable(abandonCause.get());
    }
}
