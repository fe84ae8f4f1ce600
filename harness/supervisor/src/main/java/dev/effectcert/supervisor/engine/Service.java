package dev.effectcert.supervisor.engine;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.HostEvent.ServiceReady;
import dev.effectcert.evidence.event.HostEvent.ServiceStarting;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.manifest.BuiltInService;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A process that all hosts share, such as the engine's database. */
public final class Service extends Supervisor {
    private static final int CONNECT_TIMEOUT_MS = 1000;
    private static final Duration READINESS_COMMAND_DELAY = Duration.ofMillis(100);

    private final String processName;
    private final ServiceSpec spec;
    private final List<String> startCommand;
    private final List<String> readinessCommand;
    private final EngineLauncher launcher;
    private final Recorder recorder;
    private final Map<String, String> variables = new HashMap<>();

    /** A service reaches {@code earlierServices} directly, since faults apply only to the links of hosts. */
    public Service(
            String namePrefix,
            ServiceSpec spec,
            List<Service> earlierServices,
            EngineLauncher launcher,
            TaskScope tasks,
            Recorder recorder) {
        super(launcher, tasks, spec.startTimeout(), earlierServices);
        processName = namePrefix + "service-" + spec.name();
        this.spec = spec;
        this.launcher = launcher;
        this.recorder = recorder;
        BuiltInService builtIn = spec.builtIn();
        if (builtIn == null) {
            startCommand = spec.command();
            readinessCommand = spec.readinessCommand();
        } else {
            variables.put(ServiceScripts.VARIABLE, ServiceScripts.loadScript(builtIn));
            startCommand = ServiceScripts.createCommand(builtIn, "start", spec.listArguments());
            readinessCommand = ServiceScripts.createCommand(builtIn, "check", spec.listArguments());
        }
        if (spec.maxConnections() != null) {
            variables.put(
                    ServiceScripts.MAX_CONNECTIONS_VARIABLE,
                    spec.maxConnections().toString());
        }
        variables.put(EnvironmentVariables.PORT, Integer.toString(getPort()));
        for (Service earlier : earlierServices) {
            String port = Integer.toString(earlier.getPort());
            variables.put(EnvironmentVariables.getServicePortName(earlier.getName()), port);
            if (earlier.spec.claimLink()) {
                variables.put(EnvironmentVariables.getClaimPortName(earlier.getName()), port);
            }
        }
    }

    public String getName() {
        return spec.name();
    }

    /**
     * Sends end of file on a new connection, and returns whether the service greets or closes it within {@code timeout}.
     * The kernel accepts a connection for a process that hangs, but does neither.
     */
    public boolean answersEmptyConnection(Duration timeout) {
        int timeoutMs = Math.toIntExact(timeout.toMillis());
        try (SocketChannel channel = launcher.getNetwork().openSocket()) {
            Socket socket = channel.socket();
            socket.connect(getAddress(), timeoutMs);
            socket.setSoTimeout(timeoutMs);
            try {
                socket.shutdownOutput();
                var _ = socket.getInputStream().read();
            } catch (SocketException _) {
                // Some servers close with a reset.
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    public boolean hasStoppedProcess() {
        return getIncarnation().getProcess().hasStoppedMember();
    }

    @Override
    protected EngineCommand prepareStart(int incarnation) {
        recorder.recordEvent(new ServiceStarting(getName()));
        return createCommand(startCommand);
    }

    @Override
    protected boolean checkReadiness(Deadline deadline) {
        if (readinessCommand.isEmpty()) {
            return acceptsConnection();
        }
        try (ProcessGroup probe = launcher.launchProcess(createCommand(readinessCommand))) {
            if (Waits.awaitCompletion(probe.onExit(), deadline.getRemainingTime())
                    && Waits.awaitResult(probe.onExit()) == 0) {
                return true;
            }
        }
        Waits.sleepFor(READINESS_COMMAND_DELAY);
        return false;
    }

    @Override
    protected void onReady(Incarnation incarnation) {
        recorder.recordEvent(new ServiceReady(getName()));
    }

    @Override
    protected void onExit(int incarnation, int exitCode, boolean requested) {
        if (!requested) {
            recorder.recordEvent(new ServiceExited(getName(), exitCode));
        }
    }

    private EngineCommand createCommand(List<String> command) {
        return new EngineCommand(processName, spec.image(), command, spec.environment(), variables);
    }

    private InetSocketAddress getAddress() {
        return new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), getPort());
    }

    private boolean acceptsConnection() {
        try (SocketChannel channel = launcher.getNetwork().openSocket()) {
            channel.socket().connect(getAddress(), CONNECT_TIMEOUT_MS);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
