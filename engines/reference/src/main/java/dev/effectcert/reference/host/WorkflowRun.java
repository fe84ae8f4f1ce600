package dev.effectcert.reference.host;

import dev.effectcert.protocol.Step;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.Wait;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of a claimed workflow in dependency order. A sequence stays on one thread, each parallel branch gets
 * its own, and the last branch to reach a join continues.
 */
public final class WorkflowRun {
    private final Snapshot snapshot;
    private final StepRunner runner;
    private final List<List<Integer>> dependents = new ArrayList<>();
    private final List<Integer> rootSteps = new ArrayList<>();
    private final AtomicIntegerArray pendingDependencyCounts;
    private volatile @Nullable Wait pendingWait;

    public WorkflowRun(Snapshot snapshot, StepRunner runner) {
        this.snapshot = snapshot;
        this.runner = runner;
        List<Step> steps = snapshot.workflow().steps();
        pendingDependencyCounts = new AtomicIntegerArray(steps.size());
        for (int stepIndex = 0; stepIndex < steps.size(); stepIndex++) {
            List<Integer> dependencies = steps.get(stepIndex).dependsOn();
            pendingDependencyCounts.set(stepIndex, dependencies.size());
            for (int dependency : dependencies) {
                dependents.get(dependency).add(stepIndex);
            }
            dependents.add(new ArrayList<>());
            if (dependencies.isEmpty()) {
                rootSteps.add(stepIndex);
            }
        }
    }

    /** Returns empty once every effect is acknowledged, or else what a step waits for. It returns or throws only once every branch has ended. */
    public Optional<Wait> runSteps() {
        runBranches(rootSteps);
        return Optional.ofNullable(pendingWait);
    }

    private void runBranches(List<Integer> firstSteps) {
        List<Integer> readySteps = firstSteps;
        while (readySteps.size() == 1) {
            int stepIndex = readySteps.getFirst();
            Step step = snapshot.workflow().steps().get(stepIndex);
            if ((step.delayMs() > 0 || step.awaitsSignal()) && !snapshot.hasWaitedFor(stepIndex)) {
                pendingWait = new Wait(stepIndex, step.delayMs(), step.awaitsSignal());
                return;
            }
            finishStep(stepIndex);
            readySteps = releaseDependents(stepIndex);
        }
        CompletableFuture.allOf(readySteps.stream()
                        .map(step -> CompletableFuture.runAsync(
                                () -> runBranches(List.of(step)), Thread::startVirtualThread))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    /** A dependent's delivery or wait is committed only after this step's ack, so it is this step's completion record too. */
    private void finishStep(int stepIndex) {
        Delivery committed = snapshot.deliveries().get(stepIndex);
        if (committed == null) {
            runner.runStep(snapshot, stepIndex);
        } else if (dependents.get(stepIndex).stream()
                .noneMatch(dependent ->
                        snapshot.deliveries().containsKey(dependent) || snapshot.hasWaitedFor(dependent))) {
            runner.recoverStep(snapshot, stepIndex, committed);
        }
    }

    private List<Integer> releaseDependents(int stepIndex) {
        List<Integer> readySteps = new ArrayList<>();
        for (int dependent : dependents.get(stepIndex)) {
            if (pendingDependencyCounts.decrementAndGet(dependent) == 0) {
                readySteps.add(dependent);
            }
        }
        return readySteps;
    }
}
