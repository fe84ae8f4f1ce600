package dev.effectcert.bench.direct;

import dev.effectcert.bench.BenchmarkException;
import dev.effectcert.experiment.workflow.WorkflowFactory;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.supervisor.engine.HostCallException;
import dev.effectcert.supervisor.engine.HostClient;
import dev.effectcert.supervisor.task.Waits;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures an engine's own rate on the workflows of a profile's load: without the proxy, the witness, namespaces, races
 * and faults. See benchmarks/load/run-direct.
 */
public final class DirectLoadBenchmark {
    private static final long SEED = 7;
    private static final int EVENT_LOOP_COUNT = 8;
    private static final Duration STATUS_DELAY = Duration.ofMillis(40);
    private static final Duration WORKFLOW_TIMEOUT = Duration.ofMinutes(15);

    private final Plan plan;
    private final List<CompletableFuture<Boolean>> finalEffects;
    private final StubGateway gateway;

    private DirectLoadBenchmark(Plan plan) {
        this.plan = plan;
        finalEffects = Stream.generate(CompletableFuture<Boolean>::new)
                .limit(plan.getWorkflows().size())
                .toList();
        gateway = new StubGateway(plan.getStepCount(), this::noteEffect);
    }

    /** The arguments are the manifest, the profile, a new directory, and one or more numbers of workflows in flight. */
    public static void main(String[] arguments) throws IOException {
        Path manifestFile = Path.of(arguments[0]).toAbsolutePath();
        Manifest manifest = Manifests.load(manifestFile);
        Plan plan = Plan.create(SEED, Profiles.load(arguments[1]), manifest);
        Path outputDirectory = Files.createDirectory(Path.of(arguments[2]).toAbsolutePath());
        List<Integer> limits =
                Stream.of(arguments).skip(3).map(Integer::valueOf).toList();
        Vertx vertx = VertxRuntime.createVertx(EVENT_LOOP_COUNT);
        try (DirectDeployment deployment = new DirectDeployment(
                manifest,
                manifestFile.resolveSibling("."),
                outputDirectory,
                plan.getProfile().hosts())) {
            DirectLoadBenchmark benchmark = new DirectLoadBenchmark(plan);
            benchmark.runLoad(deployment.startProcesses(vertx, benchmark.gateway.startServer(vertx)), limits);
        } finally {
            VertxRuntime.awaitResult(vertx.close());
        }
    }

    /** Gives each of the ascending {@code limits} an equal part of the workflows. The drain after the last is not timed. */
    private void runLoad(List<HostClient> hosts, List<Integer> limits) {
        List<PlannedWorkflow> workflows = plan.getWorkflows().stream()
                .filter(workflow -> workflow.purpose() == PlannedWorkflow.Purpose.LOAD)
                .toList();
        List<Future<?>> results = new ArrayList<>();
        Semaphore slots = new Semaphore(0);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int part = 0; part < limits.size(); part++) {
                slots.release(limits.get(part) - (part == 0 ? 0 : limits.get(part - 1)));
                long startNs = System.nanoTime();
                int startCount = gateway.getEffectCount();
                for (PlannedWorkflow workflow :
                        workflows.subList(results.size(), workflows.size() * (part + 1) / limits.size())) {
                    Waits.acquirePermit(slots);
                    results.add(executor.submit(() -> runWorkflow(workflow, hosts.get(workflow.host()), slots)));
                }
                int endCount = gateway.getEffectCount();
                System.out.printf(
                        Locale.ROOT,
                        "load  effects %,d/%,d (%,.0f/s)  %d in flight%n",
                        endCount,
                        plan.getStepCount(),
                        (endCount - startCount) * 1e9 / (System.nanoTime() - startNs),
                        limits.get(part));
            }
            results.forEach(Waits::awaitResult);
        }
        System.out.println("every step has its effect; repeated steps: " + gateway.countRepeatedSteps());
    }

    private boolean runWorkflow(PlannedWorkflow workflow, HostClient host, Semaphore slots) throws HostCallException {
        String workflowId = WorkflowFactory.formatWorkflowId(workflow.index());
        try {
            host.startWorkflow(new Workflow(
                    workflowId,
                    false,
                    streamSteps(workflow).mapToObj(this::createStep).toList()));
            if (!Waits.awaitCompletion(finalEffects.get(workflow.index()), WORKFLOW_TIMEOUT)) {
                throw new BenchmarkException(workflowId + " had no final effect within " + WORKFLOW_TIMEOUT);
            }
            do {
                Waits.sleepFor(STATUS_DELAY);
            } while (!host.getStatus(workflowId, workflow.stepCount()).completed());
        } finally {
            slots.release();
        }
        if (!streamSteps(workflow).allMatch(gateway::hasEffect)) {
            throw new BenchmarkException(workflowId + " is complete, but a step has no effect");
        }
        return true;
    }

    private static IntStream streamSteps(PlannedWorkflow workflow) {
        return IntStream.range(workflow.firstStep(), workflow.firstStep() + workflow.stepCount());
    }

    private Step createStep(int step) {
        return new Step(StubGateway.formatToken(step), plan.getPayload(step), plan.getDependencies(step), false);
    }

    private void noteEffect(int step) {
        PlannedWorkflow workflow = plan.getWorkflowOfStep(step);
        if (step == workflow.firstStep() + workflow.stepCount() - 1) {
            finalEffects.get(workflow.index()).complete(true);
        }
    }
}
