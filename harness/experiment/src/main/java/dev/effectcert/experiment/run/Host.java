package dev.effectcert.experiment.run;

import dev.effectcert.evidence.PreviousBuild;
import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.HostEvent.HostUpgraded;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.monitor.HostMonitor;
import dev.effectcert.gateway.DeploymentGateway;
import dev.effectcert.gateway.GatewayListener;
import dev.effectcert.plan.topology.Topology;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.manifest.HostSpec;
import dev.effectcert.protocol.secret.ManifestSecrets;
import dev.effectcert.proxy.HostLinks;
import dev.effectcert.supervisor.engine.EngineCommand;
import dev.effectcert.supervisor.engine.EngineLauncher;
import dev.effectcert.supervisor.engine.HostClient;
import dev.effectcert.supervisor.engine.Incarnation;
import dev.effectcert.supervisor.engine.IsolatedNode;
import dev.effectcert.supervisor.engine.Service;
import dev.effectcert.supervisor.engine.Supervisor;
import dev.effectcert.supervisor.task.Deadline;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One engine host. Its port, links and data directory are kept across restarts. */
public final class Host extends Supervisor {
    private static final Duration REMOTE_SERVICE_RETRY_DELAY = Duration.ofSeconds(5);

    private final int index;
    private final boolean hasRemoteServices;
    private final DeploymentContext context;
    private final DeploymentGateway gateway;
    private final Recorder recorder;
    /** Null unless the host has a network namespace of its own. */
    private final @Nullable GatewayListener gatewayListener;

    private final HostLinks links;
    private final HostClient client;
    private final HostMonitor monitor;

    /** The build of the next incarnation, if that is not the run's own. */
    private volatile @Nullable PreviousBuild previousBuild;

    /** That of the latest incarnation. */
    private volatile boolean runsPreviousBuild;

    Host(
            int index,
            DeploymentContext context,
            EngineLauncher launcher,
            HostLinks links,
            List<Service> services,
            Topology topology,
            @Nullable IsolatedNode node,
            @Nullable PreviousBuild previousBuild) {
        super(launcher, context.tasks(), context.manifest().host().startTimeout(), services, node);
        this.index = index;
        this.previousBuild = previousBuild;
        hasRemoteServices = services.isEmpty() && !context.manifest().services().isEmpty();
        this.links = links;
        this.context = context;
        gateway = context.gateway();
        gatewayListener = node == null ? null : gateway.openListener(getNetwork(), topology.getGatewayPort());
        recorder = gateway.getRecorder();
        client = new HostClient(
                context.vertx(),
                node == null ? null : getNetwork(),
                getPort(),
                context.requestTimeout(),
                ManifestSecrets.fromManifest(context.manifest()).createRedactor());
        monitor = new HostMonitor(
                links,
                client,
                context.tasks(),
                recorder,
                context.stallThreshold(),
                context.serviceDelayThreshold(),
                context.manifest().hasConnectionOwnership(),
                context.starvationListener());
    }

    public int getIndex() {
        return index;
    }

    public Sender getSender() {
        return new Sender(index, getIncarnation().getNumber());
    }

    public HostClient getClient() {
        return client;
    }

    public HostMonitor getMonitor() {
        return monitor;
    }

    public HostLinks getLinks() {
        return links;
    }

    /** Takes effect at the next start. */
    public void deployNewBuild() {
        previousBuild = null;
    }

    /** Records a stall and the waits for services that have not ended, which a seal would otherwise leave out. */
    public void recordCurrentStall() {
        monitor.recordOpenIntervals();
    }

    @Override
    public void close() {
        client.close();
        if (gatewayListener != null) {
            gatewayListener.close();
        }
        super.close();
    }

    @Override
    protected EngineCommand prepareStart(int incarnation) {
        Sender sender = new Sender(index, incarnation);
        Map<String, String> variables = new HashMap<>(links.getEnvironment());
        variables.putAll(createNetworkVariables());
        variables.put(EnvironmentVariables.HOST_ID, Integer.toString(index));
        variables.put(EnvironmentVariables.INCARNATION, Integer.toString(incarnation));
        variables.put(
                EnvironmentVariables.GATEWAY_URL,
                gatewayListener == null ? gateway.getUrl() : gatewayListener.getUrl());
        variables.put(EnvironmentVariables.GATEWAY_TOKEN, gateway.issueCredential(sender));
        recorder.recordEvent(new HostStarting(sender));
        monitor.observeLinks(sender);
        PreviousBuild build = previousBuild;
        if (runsPreviousBuild && build == null) {
            recorder.recordEvent(new HostUpgraded(sender));
        }
        runsPreviousBuild = build != null;
        HostSpec spec = build == null ? context.manifest().host() : build.host();
        return new EngineCommand(
                context.namePrefix() + "host-" + index,
                spec.image(),
                spec.command(),
                spec.environment(),
                variables,
                build == null ? "" : build.directory());
    }

    /** This agent cannot see whether the services of another are restarting, and a host may exit while they are down. */
    @Override
    protected Duration getStartRetryDelay() {
        return hasRemoteServices ? REMOTE_SERVICE_RETRY_DELAY : super.getStartRetryDelay();
    }

    @Override
    protected boolean checkReadiness(Deadline deadline) {
        return client.checkHealth() == HostClient.Health.HEALTHY;
    }

    @Override
    protected void onReady(Incarnation incarnation) {
        Sender sender = new Sender(index, incarnation.getNumber());
        recorder.recordEvent(new HostReady(sender));
        monitor.startHealthChecks(incarnation, sender, this::listProcessDirectories);
    }

    @Override
    protected void onExit(int incarnation, int exitCode, boolean requested) {
        monitor.stopMonitoring();
        recorder.recordEvent(new HostExited(new Sender(index, incarnation), exitCode, requested));
    }
}
