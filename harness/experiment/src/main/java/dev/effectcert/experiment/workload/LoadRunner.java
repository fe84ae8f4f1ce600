package dev.effectcert.experiment.workload;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.fault.ActiveFault;
import dev.effectcert.experiment.fault.Breakpoint;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Fault.Anchor;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.PlannedWorkflow.Purpose;
import dev.effectcert.plan.Race;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs this agent's share of the load, with its races and faults. The task that runs the phases owns it. */
public final class LoadRunner {
    private static final double MAX_ADVANCE_SHARE = 0.5;

    private final RunComponents components;
    private final RunContext context;
    private final NoiseMeter noise;
    private final List<Breakpoint> anchors = new ArrayList<>();
    private final List<CompletableFuture<?>> faultTasks = new ArrayList<>();
    private final List<Fault> deferredFaults = new ArrayList<>();
    private final List<PlannedWorkflow> startOrder;
    private final ServiceFaultQueue serviceFaults;
    private volatile boolean isStartingWorkflows;

    public LoadRunner(RunComponents components) {
        this.components = components;
        context = components.context();
        startOrder = listInStartOrder(context.plan());
        serviceFaults = new ServiceFaultQueue(context.listOwnFaults(), startOrder);
        noise = new NoiseMeter(context.listOwnHosts());
        context.gateway().setEventListener(noise::observeEvent);
    }

    /** Returns once every started workflow has completed or timed out, with the cause if some were not started. */
    public Optional<String> runLoad() {
        armFaults();
        noise.startLoad();
        LoadPacer pacer = new LoadPacer(
                context.listOwnHosts().size(),
                context.plan().getProfile().load().workflowsInFlightPerHost(),
                context.plan().getServiceDelayThreshold(),
                noise::pollNoisyShare,
                System::nanoTime);
        components.workflows().setCallListener(pacer);
        isStartingWorkflows = true;
        Optional<String> abandonCause = startWorkflows(pacer);
        isStartingWorkflows = false;
        pacer.awaitAllReleased();
        anchors.forEach(Breakpoint::disarmBreakpoint);
        return abandonCause;
    }

    /** Returns whether the load is running and has workflows left to start. Thread-safe. */
    public boolean isStartingWorkflows() {
        return isStartingWorkflows;
    }

    /** Also applies and heals the faults that follow the load, if it has run. */
    public void awaitFaultsHealed() {
        faultTasks.forEach(Waits::awaitResult);
        if (!components.progress().isWorkSkipped()) {
            deferredFaults.forEach(fault ->
                    components.faults().crashServices(fault).ifPresent(applied -> healAfterHold(fault, applied)));
        }
        deferredFaults.clear();
    }

    private Optional<String> startWorkflows(LoadPacer pacer) {
        Plan plan = context.plan();
        Map<Integer, Race> races = plan.getRaces().stream().collect(Collectors.toMap(Race::workflow, race -> race));
        long startNs = System.nanoTime();
        long offeredStepCount = 0;
        for (PlannedWorkflow workflow : startOrder) {
            serviceFaults.awaitTurn(workflow);
            if (context.share().ownsGroup(workflow.group())) {
                // Start times come from the plan alone, so a slow start delays no later one.
                long dueNs = startNs
                        + TimeUnit.SECONDS.toNanos(offeredStepCount)
                                / plan.getProfile().load().offeredRate();
                Waits.sleepFor(Duration.ofNanos(dueNs - System.nanoTime()));
                pacer.acquireSlot();
                Optional<String> abandonCause = components.progress().findAbandonCause();
                if (abandonCause.isPresent() || components.progress().isWorkSkipped()) {
                    pacer.releaseSlot();
                    return abandonCause;
                }
                context.tasks().startTask(() -> {
                    runWorkflow(workflow, races.get(workflow.index()));
                    pacer.releaseSlot();
                });
            }
            offeredStepCount += workflow.stepCount();
        }
        return Optional.empty();
    }

    /**
     * Moves each workflow earlier by the share of the load's duration that its sequential steps take. In index order, the
     * load would end with a few long workflows on an otherwise idle engine.
     */
    private static List<PlannedWorkflow> listInStartOrder(Plan plan) {
        double sharePerStep = (double) plan.getProfile().hosts()
                * plan.getProfile().load().workflowsInFlightPerHost()
                / plan.getStepCount();
        return plan.getWorkflows().stream()
                .filter(workflow -> workflow.purpose() == Purpose.LOAD)
                .sorted(Comparator.comparingDouble(workflow ->
                        workflow.index() * (1 - Math.min(MAX_ADVANCE_SHARE, workflow.stepCount() * sharePerStep))))
                .toList();
    }

    private void runWorkflow(PlannedWorkflow workflow, @Nullable Race race) {
        if (!components.workflows().startWorkflow(workflow.index())) {
            return;
        }
        // The harness itself reaches a progress mark, and the fault names its own targets.
        components.breakpoints().signalAnchor(Anchor.WORKFLOW_STARTED, workflow.firstStep(), Sender.CANARY);
        if (race != null) {
            Waits.runBlocking(() -> components.races().runLoadRace(race));
        }
        components.workflows().awaitCompletion(workflow.index());
    }

    private void armFaults() {
        for (Fault fault : context.listOwnFaults()) {
            // Under the other guarantees, an outage would excuse a repeat or a loss of every step in flight.
            if (fault.role() == Fault.Role.SERVICES
                    && context.plan().getManifest().guarantee() != Guarantee.EXACTLY_ONCE) {
                deferredFaults.add(fault);
                continue;
            }

            Breakpoint anchor = components.breakpoints().addBreakpoint(fault.anchor(), fault.step());
            anchors.add(anchor);
            faultTasks.add(context.tasks().forkTask(() -> runFault(fault, anchor)));
        }
    }

    private void runFault(Fault fault, Breakpoint anchor) {
        Optional<Sender> hit = anchor.awaitHit();
        Runnable task = () -> {
            Optional<ActiveFault> active =
                    hit.flatMap(executor -> components.faults().injectFault(fault, anchor, executor));
            anchor.releaseRequest();
            active.ifPresent(applied -> healAfterHold(fault, applied));
        };
        if (fault.role().targetsServices()) {
            serviceFaults.runFault(task);
        } else {
            task.run();
        }
    }

    private static void healAfterHold(Fault fault, ActiveFault applied) {
        Waits.sleepFor(Duration.ofMillis(fault.holdMs()));
        applied.healFault();
    }
}
