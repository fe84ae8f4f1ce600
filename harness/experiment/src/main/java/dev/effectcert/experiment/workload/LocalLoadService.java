package dev.effectcert.experiment.workload;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.experiment.fault.FaultInjector;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.experiment.workflow.ProgressMonitor;
import dev.effectcert.plan.Fault;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.supervisor.task.Waits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** The queue of the load and the faults of its services, on the agent of those services. Thread-safe. */
public final class LocalLoadService implements LoadService {
    // A member then asks for at least 2,000 workflows a second at a round trip of 4 ms.
    private static final int REMOTE_BATCH_SIZE = 8;

    // Members that are equally fast stay within these, so their workflows keep the planned hosts.
    private static final int LAG_PERCENT = 2;
    private static final int LAG_BATCHES_PER_MEMBER = 4;

    private final RunContext context;
    private final FaultInjector faults;
    private final LoadQueue queue;
    /** A store need not survive the faults of two members at once. */
    private final Semaphore permit = new Semaphore(1, /* fair= */ true);

    private final List<Fault> deferredFaults = new ArrayList<>();
    // These three are guarded by this.
    private final Map<Integer, List<Fault>> armedFaultsByStep = new HashMap<>();
    private final List<CompletableFuture<?>> faultTasks = new ArrayList<>();
    private boolean isFinished;
    private final ProgressMonitor progress;
    private volatile boolean hasLoadStarted;

    public LocalLoadService(RunComponents components) {
        context = components.context();
        faults = components.faults();
        progress = components.progress();
        RunDescription task = context.share().run();
        List<LoadQueue.Entry> entries = new StartOrder(context.plan()).listEntries(task);
        int batchSize = task.agentCount() == 1 ? 1 : REMOTE_BATCH_SIZE;
        queue = new LoadQueue(
                entries,
                task.agentCount(),
                batchSize,
                Math.max(entries.size() * LAG_PERCENT / 100, LAG_BATCHES_PER_MEMBER * batchSize * task.agentCount()));
        for (Fault fault : context.listOwnFaults()) {
            // Under the other guarantees, an outage would excuse a repeat or a loss of every step in flight.
            if (fault.role() == Fault.Role.SERVICES
                    && context.plan().getManifest().guarantee() != Guarantee.EXACTLY_ONCE) {
                deferredFaults.add(fault);
            } else if (fault.role().targetsServices()) {
                armedFaultsByStep
                        .computeIfAbsent(fault.step(), _ -> new ArrayList<>())
                        .add(fault);
            }
        }
    }

    @Override
    public List<Integer> takeBatch(int member, int requestIndex) {
        hasLoadStarted = true;
        return queue.takeBatch(member, requestIndex);
    }

    @Override
    public synchronized void signalAnchor(AnchorSignal signal) {
        List<Fault> anchoredFaults = armedFaultsByStep.remove(signal.step());
        if (anchoredFaults != null) {
            faults.deployment()
                    .getMembers()
                    .monitor()
                    .adoptServingMembers(
                            signal.servingMembers(),
                            context.plan().getWorkflowOfStep(signal.step()).host(),
                            signal.memberOfHost());
            anchoredFaults.forEach(fault -> faultTasks.add(context.tasks().forkTask(() -> runFault(fault))));
        }
    }

    @Override
    public synchronized FaultState getFaultState() {
        if (isFinished) {
            return FaultState.FINISHED;
        }
        return faultTasks.stream().allMatch(CompletableFuture::isDone) ? FaultState.IDLE : FaultState.ACTIVE;
    }

    @Override
    public void awaitFaultsFinished() {
        disarmFaults().forEach(Waits::awaitResult);
        if (hasLoadStarted && !progress.isWorkSkipped()) {
            deferredFaults.forEach(this::runFault);
        }
        synchronized (this) {
            isFinished = true;
        }
    }

    /** Returns the tasks of the faults whose anchors have occurred. */
    private synchronized List<CompletableFuture<?>> disarmFaults() {
        armedFaultsByStep.clear();
        return List.copyOf(faultTasks);
    }

    private void runFault(Fault fault) {
        Waits.acquirePermit(permit);
        faults.injectServiceFault(fault).ifPresent(active -> LoadRunner.healAfterHold(fault, active));
        permit.release();
    }
}
