package dev.effectcert.verdict.simulation;

import static dev.effectcert.verdict.simulation.RandomSource.MILLISECOND_NS;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.RequestsProfiled;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.ServiceReady;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.evidence.event.RunEvent.ServiceLatencyMonitored;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.PlannedWorkflow.Purpose;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** One run of a simulated engine under a simulated harness, which is a pure function of its seed. */
final class Simulation {
    /**
     * What a run varies beside its seed. Only {@code architecture} changes what the engine does.
     *
     * @param isTwin whether the mutant runs under a {@link LossGuard}
     * @param claimsAhead the manifest's declaration, or null
     * @param storeClosesConnections whether the store, under no fault, ends the connections that the harness would reset
     * @param holdsSuccessors whether a step's next executions wait at their gates too, and meet noise there
     */
    record Options(
            boolean isTwin,
            Boolean claimsAhead,
            boolean storeClosesConnections,
            boolean holdsSuccessors,
            Architecture architecture) {
        Options(boolean isTwin, Boolean claimsAhead, boolean storeClosesConnections, boolean holdsSuccessors) {
            this(isTwin, claimsAhead, storeClosesConnections, holdsSuccessors, Architecture.PLAIN);
        }

        static final Options DEFAULT = new Options(false, null, false, false);
    }

    private static final long TIME_LIMIT_NS = 600_000 * MILLISECOND_NS;

    final Options options;
    final Context context;
    final SimulatedEvidence evidence;

    /** Whether noise is aimed at the executors, in place of planned faults. */
    final boolean hasOnlyNoise;

    private final EventLoop loop = new EventLoop();
    private final StoreServer server;
    private final Gateway gateway;
    private final List<Host> hosts;
    private final FaultInjector faults;
    private final UnplannedFaults unplannedFaults;
    private int nextDispatch;
    private int nextCanaryStep;

    private Simulation(long seed, Options options) {
        this.options = options;
        var random = new RandomSource(seed);
        EngineDesign design = EngineDesign.drawDesign(random, options.architecture());
        // Beside a fault, the oracle cannot tell what the judge made of noise.
        hasOnlyNoise = random.drawBoolean(0.3);
        var log = new EvidenceLog(loop, random);
        evidence = new SimulatedEvidence(
                seed,
                design.createManifest(options.claimsAhead()),
                Workload.drawSchedule(random, design, !hasOnlyNoise),
                log);
        var truth = new Truth(loop, design, Boolean.TRUE.equals(options.claimsAhead()));
        context = new Context(
                loop,
                random,
                design,
                evidence.getPlan(),
                log,
                truth,
                new LossGuard(options.isTwin(), loop, truth),
                Workload.GROUPS.stream().map(_ -> new HoldQueue()).toList());
        server = new StoreServer(context);
        gateway = new Gateway(context);
        hosts = IntStream.range(0, Workload.HOST_COUNT)
                .mapToObj(index -> new Host(context, index, server, gateway))
                .toList();
        faults = new FaultInjector(context, hosts, server);
        unplannedFaults = new UnplannedFaults(context, hosts, server, gateway, options.storeClosesConnections());
        gateway.setAnchorListener(hit -> {
            if (hasOnlyNoise) {
                unplannedFaults.disturbExecutor(hit.process().sender.host(), hit.step());
            } else if (hit.step() >= Workload.HOST_COUNT && random.drawBoolean(0.05)) {
                unplannedFaults.holdMessage(hit.process().sender.host());
            }
            return faults.holdRequest(hit);
        });
        if (options.holdsSuccessors()) {
            gateway.holdSuccessors(unplannedFaults::scheduleNoise);
        }
        nextCanaryStep = context.plan().getFirstCanaryStep();
    }

    static Simulation runSimulation(long seed) {
        return runSimulation(seed, Options.DEFAULT);
    }

    /** Runs the mutant of {@code seed} under a {@link LossGuard}. */
    static Simulation runTwin(long seed) {
        return runSimulation(seed, new Options(true, null, false, false));
    }

    static Simulation runSimulation(long seed, Options options) {
        var simulation = new Simulation(seed, options);
        simulation.runPhases();
        return simulation;
    }

    /** Deletes each noise record with a probability of {@code share}. */
    void deleteNoise(double share) {
        context.log()
                .deleteEvents(event -> context.random().drawBoolean(share)
                        && switch (event) {
                            case AgentStalled stall ->
                                stall.durationNs() < context.design().getFreezeThresholdNs();
                            case HostStalled _, StatusDelayed _ -> true;
                            case ServiceDelayed delay ->
                                !StoreClient.LONG_POLL_SHAPES.contains(delay.request())
                                        && delay.longestWaitNs()
                                                < context.design().takeoverTimeoutNs();
                            default -> false;
                        });
    }

    Set<UnplannedFaults.Kind> getUnplannedFaultKinds() {
        return unplannedFaults.getAppliedKinds();
    }

    private void runPhases() {
        recordOnAllAgents(new ServiceLatencyMonitored());
        recordOnAllAgents(new PhaseStarted(Phase.SERVICES));
        context.recordServiceEvents(ServiceReady::new);
        Workload.GROUPS.forEach(group ->
                loop.repeatAction(1000 * MILLISECOND_NS, () -> context.log().recordClockMarker(group.index())));
        recordOnAllAgents(new PhaseStarted(Phase.HOSTS));
        hosts.forEach(host -> host.startProcess(() -> {}));
        runUntil(this::areHostsReady);
        if (options.architecture().pushesSteps()) {
            new StepPusher(context, hosts, server).startPushing();
        }

        runWorkflows(Phase.CONTROLS, Purpose.CONTROL);
        for (int control = 0; control < 2; control++) {
            context.log()
                    .recordEvent(
                            0,
                            new RequestsProfiled(
                                    new Sender(control, 1),
                                    control,
                                    List.of("heartbeat", "claim"),
                                    List.of(StoreClient.WATCH_SHAPE)));
        }
        runWorkflows(Phase.LOAD, Purpose.LOAD);
        recordOnAllAgents(new PhaseStarted(Phase.HEALING));
        faults.skipPendingFaults();
        runUntil(() -> faults.isIdle() && unplannedFaults.isIdle() && server.isUp() && areHostsReady());

        recordOnAllAgents(new PhaseStarted(Phase.QUIET));
        loop.repeatAction(context.plan().getProfile().windows().canaryLapse().toNanos() / 2, this::plantCanaries);
        long quietStartNs = loop.getTimeNs();
        long windowNs = context.plan().getQuietWindow().toNanos() + 10 * MILLISECOND_NS;
        runUntil(() -> loop.getTimeNs() > Math.max(quietStartNs, gateway.getLastRequestNs()) + windowNs);
        recordOnAllAgents(new Sealed());
    }

    private void runWorkflows(Phase phase, Purpose purpose) {
        recordOnAllAgents(new PhaseStarted(phase));
        List<WorkflowDriver> drivers = context.plan().getWorkflows().stream()
                .filter(workflow -> workflow.purpose() == purpose)
                .map(workflow -> {
                    var driver = new WorkflowDriver(context, hosts, workflow, () -> nextDispatch++);
                    loop.scheduleAction(context.random().drawDelayNs(1, purpose == Purpose.LOAD ? 6000 : 10), () -> {
                        driver.startWorkflow(server.table);
                        if (purpose == Purpose.LOAD) {
                            faults.noteWorkflowStart(workflow.index());
                            unplannedFaults.scheduleFaults();
                        }
                    });
                    return driver;
                })
                .toList();
        runUntil(() -> drivers.stream().allMatch(WorkflowDriver::isComplete));
    }

    private boolean areHostsReady() {
        return hosts.stream().allMatch(Host::isReady);
    }

    private void runUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            if (loop.getTimeNs() > TIME_LIMIT_NS) {
                throw new IllegalStateException("seed %s of %s did not end within %s ns of simulated time"
                        .formatted(evidence.getRun().seed(), context.design(), TIME_LIMIT_NS));
            }
            loop.runFor(50 * MILLISECOND_NS);
        }
    }

    private void plantCanaries() {
        for (HostGroup group : Workload.GROUPS) {
            int step = nextCanaryStep++;
            for (String execution : List.of("first", "first", "second")) {
                context.log()
                        .recordEvent(
                                group.index(),
                                new Attempt(
                                        step, Sender.CANARY, "step" + step, execution + step, execution + step, ""));
            }
            context.log().recordEvent(group.index(), new CanaryPlanted(step, 0, 2, 3));
        }
    }

    private void recordOnAllAgents(Event event) {
        Workload.GROUPS.forEach(group -> context.log().recordEvent(group.index(), event));
    }
}
