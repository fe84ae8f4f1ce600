package dev.effectcert.experiment.workload;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.fault.ActiveFault;
import dev.effectcert.experiment.fault.Breakpoint;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Fault.Anchor;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.Race;
import dev.effectcert.proxy.monitor.MemberMonitor;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs this agent's share of the load, with its races and faults. The task that runs the phases owns it. */
public final class LoadRunner {
    private static final Duration FAULT_POLL_INTERVAL = Duration.ofMillis(100);

    private final RunComponents components;
    private final RunContext context;
    private final NoiseMeter noise;
    private final List<Breakpoint> anchors = new ArrayList<>();
    private final List<CompletableFuture<?>> faultTasks = new ArrayList<>();
    private final LoadService service;
    private final Set<Integer> serviceAnchorSteps;
    private boolean hasRunLoad;
    private int movedCount;
    private volatile boolean isStartingWorkflows;
    private volatile boolean hasServiceFault;

    public LoadRunner(RunComponents components, LoadService service) {
        this.components = components;
        this.service = service;
        context = components.context();
        serviceAnchorSteps = context.plan().getFaults().stream()
                .filter(fault -> fault.role().targetsServices())
                .map(Fault::step)
                .collect(Collectors.toSet());
        noise = new NoiseMeter(context.listOwnHosts());
        context.gateway().setEventListener(noise::observeEvent);
    }

    /** Returns once every started workflow has completed or timed out, with the cause if some were not started. */
    public Optional<String> runLoad() {
        hasRunLoad = true;
        if (context.listOwnGroups().isEmpty()) {
            return Optional.empty();
        }
        armFaults();
        CompletableFuture<Boolean> loadEnd = new CompletableFuture<>();
        context.tasks().startTask(() -> followServiceFaults(loadEnd));
        noise.startLoad();
        LoadPacer pacer = new LoadPacer(
                context.listOwnHosts().size(),
                context.plan().getProfile().load().workflowsInFlightPerHost(),
                context.plan().getManifest().guarantee(),
                context.plan().getServiceDelayThreshold(),
                noise::pollNoisyShare,
                System::nanoTime);
        components.workflows().setCallListener(pacer);
        isStartingWorkflows = true;
        Optional<String> abandonCause = startWorkflows(pacer);
        isStartingWorkflows = false;
        pacer.awaitAllReleased();
        loadEnd.complete(true);
        anchors.forEach(Breakpoint::disarmBreakpoint);
        return abandonCause;
    }

    /** Returns whether the load is running and has workflows left to start. Thread-safe. */
    public boolean isStartingWorkflows() {
        return isStartingWorkflows;
    }

    /** Returns whether a fault of the services is active during the load, on whichever agent. */
    public boolean hasServiceFault() {
        return hasServiceFault;
    }

    /** Also awaits the faults of the services that follow the load, if that has run. */
    public void awaitFaultsHealed() {
        faultTasks.forEach(Waits::awaitResult);
        // A member whose controls have failed passes no phase barrier, at which the first member may be waiting.
        if (hasRunLoad || context.share().runsServices()) {
            service.awaitFaultsFinished();
        }
    }

    private Optional<String> startWorkflows(LoadPacer pacer) {
        Plan plan = context.plan();
        Map<Integer, Race> races = plan.getRaces().stream().collect(Collectors.toMap(Race::workflow, race -> race));
        StartOrder order = new StartOrder(plan);
        Deque<Integer> barriers = new ArrayDeque<>(order.listBarriers());
        long startNs = System.nanoTime();
        for (int requestIndex = 0; ; requestIndex++) {
            List<Integer> batch = service.takeBatch(context.share().agentIndex(), requestIndex);
            if (batch.isEmpty()) {
                return Optional.empty();
            }
            for (int position : batch) {
                if (barriers.removeIf(barrier -> barrier <= position)) {
                    awaitServiceFault();
                }
                Waits.sleepFor(Duration.ofNanos(startNs + order.getDueNs(position) - System.nanoTime()));
                pacer.acquireSlot();
                Optional<String> abandonCause = components.progress().findAbandonCause();
                if (abandonCause.isPresent() || components.progress().isWorkSkipped()) {
                    pacer.releaseSlot();
                    return abandonCause;
                }
                PlannedWorkflow workflow = order.getWorkflow(position);
                if (!context.share().ownsGroup(workflow.group())) {
                    moveWorkflow(workflow);
                }
                context.tasks().startTask(() -> {
                    runWorkflow(workflow, races.get(workflow.index()));
                    pacer.releaseSlot();
                });
            }
        }
    }

    /** The new host has the rank of the planned one in its group, so the load keeps its skew. */
    private void moveWorkflow(PlannedWorkflow workflow) {
        List<HostGroup> groups = context.listOwnGroups();
        HostGroup group = groups.get(movedCount++ % groups.size());
        int rank = workflow.host()
                - context.plan().getGroups().get(workflow.group()).firstHost();
        components.workflows().moveWorkflow(workflow.index(), group.firstHost() + rank % group.hostCount());
    }

    private void awaitServiceFault() {
        while (service.getFaultState() == LoadService.FaultState.ACTIVE) {
            Waits.sleepFor(FAULT_POLL_INTERVAL);
        }
    }

    private void followServiceFaults(CompletableFuture<?> loadEnd) {
        while (!Waits.awaitCompletion(loadEnd, FAULT_POLL_INTERVAL)) {
            hasServiceFault = service.getFaultState() == LoadService.FaultState.ACTIVE;
        }
        hasServiceFault = false;
    }

    private void runWorkflow(PlannedWorkflow workflow, @Nullable Race race) {
        if (!components.workflows().startWorkflow(workflow.index())) {
            return;
        }
        // The harness itself reaches a progress mark, and the fault names its own targets.
        components.breakpoints().signalAnchor(Anchor.WORKFLOW_STARTED, workflow.firstStep(), Sender.CANARY);
        if (serviceAnchorSteps.contains(workflow.firstStep())) {
            MemberMonitor monitor =
                    components.faults().deployment().getMembers().monitor();
            service.signalAnchor(new LoadService.AnchorSignal(
                    workflow.firstStep(),
                    monitor.listServingMembers(),
                    monitor.findServingMember(workflow.host()).orElse(null)));
        }
        if (race != null) {
            Waits.runBlocking(() -> components.races().runLoadRace(race));
        }
        components.workflows().awaitCompletion(workflow.index());
    }

    private void armFaults() {
        for (Fault fault : context.listOwnFaults()) {
            if (!fault.role().targetsServices()) {
                Breakpoint anchor = components.breakpoints().addBreakpoint(fault.anchor(), fault.step());
                anchors.add(anchor);
                faultTasks.add(context.tasks().forkTask(() -> runFault(fault, anchor)));
            }
        }
    }

    private void runFault(Fault fault, Breakpoint anchor) {
        Optional<ActiveFault> active =
                anchor.awaitHit().flatMap(executor -> components.faults().injectFault(fault, anchor, executor));
        anchor.releaseRequest();
        active.ifPresent(applied -> healAfterHold(fault, applied));
    }

    static void healAfterHold(Fault fault, ActiveFault applied) {
        Waits.sleepFor(Duration.ofMillis(fault.holdMs()));
        applied.healFault();
    }
}
