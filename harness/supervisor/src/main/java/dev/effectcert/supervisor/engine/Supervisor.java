package dev.effectcert.supervisor.engine;

import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.supervisor.disk.DiskLoss;
import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import dev.effectcert.transport.Network;
import dev.effectcert.transport.PortReservation;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one host or service running, and restarts it a bounded number of times when it exits by itself.
 *
 * <p>Only the holder of the reservation (a fault, a restart or the shutdown) may signal or start the process.
 */
public abstract class Supervisor implements AutoCloseable {
    static final int MAX_START_ATTEMPTS = 3;
    static final int MAX_UNREQUESTED_EXITS = 20;
    private static final Duration START_RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration READINESS_INTERVAL = Duration.ofMillis(25);

    private final EngineLauncher launcher;
    private final TaskScope tasks;
    private final Duration startTimeout;
    private final List<Service> dependencies;
    private final @Nullable IsolatedNode node;
    /** Null for an isolated node, whose ports no other process can take. */
    private final @Nullable PortReservation port;

    private final List<InetSocketAddress> addresses;
    private final Semaphore reservation = new Semaphore(1);
    private final AtomicInteger unrequestedExitCount = new AtomicInteger();
    private volatile @Nullable Incarnation current;
    private volatile Consumer<DiskLoss> powerLossListener = _ -> {};
    private volatile boolean shutDown;

    protected Supervisor(EngineLauncher launcher, TaskScope tasks, Duration startTimeout, List<Service> dependencies) {
        this(launcher, tasks, startTimeout, dependencies, null);
    }

    /** Without {@code node}, the process shares the machine's network and gets a free port. */
    protected Supervisor(
            EngineLauncher launcher,
            TaskScope tasks,
            Duration startTimeout,
            List<Service> dependencies,
            @Nullable IsolatedNode node) {
        this.node = node;
        if (node == null) {
            port = PortReservation.reserve();
            addresses = List.of(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port.getPort()));
        } else {
            port = null;
            addresses = node.addresses();
        }
        this.launcher = launcher;
        this.tasks = tasks;
        this.startTimeout = startTimeout;
        this.dependencies = List.copyOf(dependencies);
    }

    /** Called just before each start of the process. */
    protected abstract EngineCommand prepareStart(int incarnation);

    protected abstract boolean checkReadiness(Deadline deadline);

    protected abstract void onReady(Incarnation incarnation);

    protected abstract void onExit(int incarnation, int exitCode, boolean requested);

    /** {@code listener} is called after each crash on a volatile disk, once the exit is recorded. */
    public void setPowerLossListener(Consumer<DiskLoss> listener) {
        powerLossListener = listener;
    }

    protected Duration getStartRetryDelay() {
        return START_RETRY_DELAY;
    }

    /** Restores each of {@code processes} after those that it may depend on. The members of a service start together. */
    public static void restoreInStartOrder(List<? extends Supervisor> processes, TaskScope tasks) {
        Map<Integer, List<Supervisor>> groups = processes.stream()
                .collect(Collectors.groupingBy(
                        (Supervisor process) -> process.dependencies.size(), TreeMap::new, Collectors.toList()));
        groups.values().forEach(group -> tasks.runInParallel(group, Supervisor::restoreReadiness));
    }

    /** Returns the lowest of the ports on which the process listens. */
    public int getPort() {
        return addresses.getFirst().getPort();
    }

    /** Returns the network in which the process listens. */
    public Network getNetwork() {
        return node == null ? Network.MACHINE : node.namespace().getNetwork();
    }

    protected List<InetSocketAddress> getAddresses() {
        return addresses;
    }

    /** Returns the variables that tell the process where to listen and, in a namespace of its own, where to connect. */
    protected Map<String, String> createNetworkVariables() {
        return node == null ? Map.of(EnvironmentVariables.PORT, Integer.toString(getPort())) : node.variables();
    }

    /** Says where the process was expected to listen, after it has missed its {@code startTimeout}. */
    protected String describeAddresses() {
        return "port " + getPort();
    }

    ProcessGroup launchProbe(EngineCommand command) {
        return launcher.launchProbe(command, node == null ? null : node.namespace());
    }

    /** Returns whether the process is ready and under no fault. */
    public boolean isAvailable() {
        return reservation.availablePermits() > 0 && isReady();
    }

    /** Reserves the process for a fault if it is available. */
    public boolean tryReserve() {
        return isReady() && reservation.tryAcquire();
    }

    public void releaseReservation() {
        reservation.release();
    }

    /** Starts the process, unless it is running or was shut down, and waits until it is ready. */
    public void ensureRunning() {
        Waits.acquirePermit(reservation);
        if (!shutDown && !isReady()) {
            restoreReadiness();
        }
        releaseReservation();
    }

    /**
     * Waits for a successful readiness check, and starts the process first if it has exited.
     *
     * @throws EngineStartException if the process keeps exiting, or is not ready within its {@code startTimeout}
     */
    public void restoreReadiness() {
        launcher.awaitImages();
        launcher.getStartPolicy()
                .runStart(this::startUntilReady, () -> getIncarnation().ensureExited());
    }

    private void startUntilReady() {
        Incarnation incarnation = current;
        for (int attempt = 1; ; attempt++) {
            if (incarnation == null || incarnation.hasExited()) {
                incarnation = launchIncarnation(incarnation == null ? 1 : incarnation.getNumber() + 1);
            }
            Incarnation starting = incarnation;
            if (launcher.trackStart(() -> awaitReadiness(starting))) {
                launcher.recordPrograms(incarnation);
                return;
            }
            if (attempt == MAX_START_ATTEMPTS) {
                throw launcher.createStartException(
                        incarnation.getCommand(),
                        incarnation.getOutputOffset(),
                        "exited with code %d before it was ready, in each of %d attempts"
                                .formatted(incarnation.awaitExit(), attempt));
            }
            Waits.sleepFor(getStartRetryDelay());
            awaitDependencies();
        }
    }

    public void resetExitCount() {
        unrequestedExitCount.set(0);
    }

    /** Returns the latest incarnation, which may have exited. */
    public Incarnation getIncarnation() {
        return Objects.requireNonNull(current, "the process was never started");
    }

    public String getProcessName() {
        return getIncarnation().getCommand().processName();
    }

    /** Lists the directories in /proc of the engine's own processes in the latest incarnation. */
    public List<Path> listProcessDirectories() {
        return launcher.listEngineProcesses(getIncarnation().getProcess());
    }

    /** Kills the process and prevents restarts. */
    public void shutDownProcess() {
        shutDown = true;
        Waits.acquirePermit(reservation);
        getIncarnation().ensureExited();
        releaseReservation();
    }

    @Override
    public void close() {
        if (port != null) {
            port.close();
        }
    }

    public boolean isReady() {
        Incarnation incarnation = current;
        return incarnation != null && incarnation.isReady();
    }

    private Incarnation launchIncarnation(int number) {
        EngineCommand command = prepareStart(number);
        long outputOffset = launcher.measureOutputBytes(command);
        ProcessGroup process = launcher.launchProcess(command, node == null ? null : node.namespace());
        Incarnation incarnation = new Incarnation(number, command, process, outputOffset, this::losePower);
        current = incarnation;
        tasks.startTask(() -> superviseIncarnation(incarnation));
        return incarnation;
    }

    private boolean losePower() {
        return launcher.findDisks()
                .map(disks -> {
                    Optional<DiskLoss> loss = disks.dropUnsyncedWrites(getProcessName());
                    loss.ifPresent(powerLossListener);
                    return loss.isPresent();
                })
                .orElse(true);
    }

    /** Many engines exit if their store is down when they start, so an injected outage would use up every attempt. */
    private void awaitDependencies() {
        Deadline deadline = Deadline.fromTimeout(startTimeout);
        while (!dependencies.stream().allMatch(Service::isReady) && !deadline.hasPassed()) {
            Waits.sleepFor(READINESS_INTERVAL);
        }
    }

    /** Returns false if the process exited first. */
    private boolean awaitReadiness(Incarnation incarnation) {
        Deadline deadline = Deadline.fromTimeout(startTimeout);
        while (!incarnation.hasExited()) {
            if (checkReadiness(deadline) && incarnation.markReady(() -> onReady(incarnation))) {
                return true;
            }
            if (deadline.hasPassed()) {
                if (incarnation.isExitRequested()) {
                    // No successor has been started, so the engine has not failed to start.
                    throw new IllegalStateException("the harness did not succeed in ending incarnation %s of %s"
                            .formatted(incarnation.getNumber(), getProcessName()));
                }
                throw launcher.createStartException(
                        incarnation.getCommand(),
                        incarnation.getOutputOffset(),
                        "was running, but not ready on %s within its startTimeout of %d s"
                                .formatted(describeAddresses(), startTimeout.toSeconds()));
            }
            Waits.sleepFor(READINESS_INTERVAL);
        }
        return false;
    }

    private void superviseIncarnation(Incarnation incarnation) {
        boolean needsRestart =
                incarnation.observeExit((exitCode, requested) -> onExit(incarnation.getNumber(), exitCode, requested));
        if (!needsRestart) {
            return;
        }
        if (unrequestedExitCount.incrementAndGet() > MAX_UNREQUESTED_EXITS) {
            throw launcher.createStartException(
                    incarnation.getCommand(),
                    incarnation.getOutputOffset(),
                    "exited by itself more than %d times, last with code %d"
                            .formatted(MAX_UNREQUESTED_EXITS, incarnation.awaitExit()));
        }
        ensureRunning();
    }
}
