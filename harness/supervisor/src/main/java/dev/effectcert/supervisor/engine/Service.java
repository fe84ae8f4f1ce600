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
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A process that all hosts share, such as the engine's database, or one member of a cluster. */
public final class Service extends Supervisor {
    private static final int CONNECT_TIMEOUT_MS = 1000;
    private static final Duration READINESS_COMMAND_DELAY = Duration.ofMillis(100);

    private final String name;
    private final String processName;
    private final ServiceSpec spec;
    private final List<String> startCommand;
    private final List<String> readinessCommand;
    private final Recorder recorder;
    private final Map<String, String> variables = new HashMap<>();

    /** Creates a service in the network of {@code launcher}, where it reaches {@code earlierServices} directly. */
    public Service(
            String namePrefix,
            ServiceSpec spec,
            List<Service> earlierServices,
            EngineLauncher launcher,
            TaskScope tasks,
            Recorder recorder) {
        this(namePrefix, spec, earlierServices, launcher, tasks, recorder, null);
    }

    /** With {@code node}, creates that member of the service. */
    public Service(
            String namePrefix,
            ServiceSpec spec,
            List<Service> earlierServices,
            EngineLauncher launcher,
            TaskScope tasks,
            Recorder recorder,
            @Nullable IsolatedNode node) {
        super(launcher, tasks, spec.startTimeout(), earlierServices, node);
        name = spec.formatMemberName(node == null ? 0 : node.index());
        processName = namePrefix + "service-" + name;
        this.spec = spec;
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
        variables.putAll(createNetworkVariables());
        for (Service earlier : node == null ? earlierServices : List.<Service>of()) {
            String port = Integer.toString(earlier.getPort());
            variables.put(EnvironmentVariables.getServicePortName(earlier.getName()), port);
            if (earlier.spec.claimLink()) {
                variables.put(EnvironmentVariables.getClaimPortName(earlier.getName()), port);
            }
        }
    }

    /** Returns the name of the service or, if it has several addresses, of this member. */
    public String getName() {
        return name;
    }

    @Override
    protected EngineCommand prepareStart(int incarnation) {
        recorder.recordEvent(new ServiceStarting(getName()));
        return createCommand(startCommand);
    }

    @Override
    protected boolean checkReadiness(Deadline deadline) {
        if (readinessCommand.isEmpty()) {
            return getAddresses().stream().allMatch(this::acceptsConnection);
        }
        try (ProcessGroup probe = launchProbe(createCommand(readinessCommand))) {
            if (Waits.awaitCompletion(probe.onExit(), deadline.getRemainingTime())
                    && Waits.awaitResult(probe.onExit()) == 0) {
                return true;
            }
        }
        Waits.sleepFor(READINESS_COMMAND_DELAY);
        return false;
    }

    @Override
    protected String describeAddresses() {
        if (!spec.hasMemberAddresses()) {
            return super.describeAddresses();
        }
        List<String> refusingAddresses = getAddresses().stream()
                .filter(address -> !acceptsConnection(address))
                .map(address -> address.getAddress().getHostAddress() + ":" + address.getPort())
                .toList();
        return refusingAddresses.isEmpty()
                ? "its readinessCommand"
                : String.join(" and ", refusingAddresses) + " (a member must listen at EFFECTCERT_IP or 0.0.0.0)";
    }

    @Override
    protected void onReady(Incarnation incarnation) {
        recorder.recordEvent(new ServiceReady(getName()));
    }

    /** Is known before the first start. */
    @Override
    public String getProcessName() {
        return processName;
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

    private boolean acceptsConnection(InetSocketAddress address) {
        try (SocketChannel channel = getNetwork().openSocket()) {
            channel.socket().connect(address, CONNECT_TIMEOUT_MS);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
