package dev.effectcert.experiment.check;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.experiment.race.RaceDriver;
import dev.effectcert.experiment.race.Races;
import dev.effectcert.experiment.run.Deployment;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.experiment.run.RunShare;
import dev.effectcert.gateway.Gateway;
import dev.effectcert.gateway.GatewayConfig;
import dev.effectcert.gateway.HttpGateway;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.topology.Topology;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.proxy.LinkProxy;
import dev.effectcert.supervisor.engine.HostClient;
import dev.effectcert.supervisor.engine.RunDirectory;
import dev.effectcert.supervisor.engine.Supervisor;
import dev.effectcert.supervisor.sandbox.Sandbox;
import dev.effectcert.supervisor.task.StartPolicy;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** An engine's services and two hosts, behind the gateway and the link proxy that a run uses. Thread-safe. */
final class CheckDeployment implements AutoCloseable {
    static final List<Integer> HOSTS = List.of(0, 1);

    private final Vertx vertx;
    private final Credentials credentials = Credentials.generateRandom();
    private final RunContext context;
    private final Deployment deployment;
    private final LinkProxy proxy;
    private final LinkLog linkLog;
    private volatile @Nullable Throwable taskFailure;

    CheckDeployment(
            Manifest manifest,
            Path buildDirectory,
            RunDirectory directory,
            Sandbox sandbox,
            @Nullable String sharedNetworkCause,
            CheckHooks hooks,
            EventLog log) {
        vertx = VertxRuntime.createVertxForAliases(1);
        RunDescription run = new RunDescription("check", "", "", 0, manifest, Profiles.load(Profiles.QUICK), 1, 1, 1)
                .withSharedNetwork(sharedNetworkCause);
        Plan plan = run.createPlan();
        RunShare share = new RunShare(
                run, 0, buildDirectory, new StepTokens(StepTokens.generateKey()), List.of(Address.ofLoopback(0)));
        Gateway gateway = new HttpGateway(
                new GatewayConfig(run, plan, 0, share.stepTokens(), List.of(List.of()), credentials),
                hooks,
                (eventLoop, _) -> log.openWriter(eventLoop));
        context = new RunContext(
                share,
                plan,
                gateway,
                new TaskScope(failure -> taskFailure = failure),
                vertx,
                StartPolicy.SINGLE_ROUND,
                () -> {});
        deployment = context.createMainDeployment(directory, sandbox, HOSTS.size());
        proxy = context.openProxy(deployment, new JsonClient(vertx, credentials), Duration.ZERO);
        linkLog = new LinkLog(new Topology(manifest, HOSTS.size()));
        proxy.setLinkListener(linkLog::addLink);
    }

    RunContext getContext() {
        return context;
    }

    Races createRaces(RaceDriver driver) {
        return new Races(context.plan(), proxy, context.gateway().getRecorder(), driver);
    }

    Host getHost(int index) {
        return deployment.getHost(index);
    }

    HostClient getClient(int host) {
        return deployment.getHost(host).getClient();
    }

    void startServices() {
        deployment.startServices(proxy);
    }

    /** It stays empty unless the processes have network namespaces of their own. */
    LinkLog getLinkLog() {
        return linkLog;
    }

    void startHosts() {
        deployment.startHosts(proxy, HOSTS);
    }

    void restartHosts() {
        restartProcesses(List.copyOf(deployment.getHosts()));
    }

    void restartServices() {
        deployment.getServices().forEach(service -> restartProcesses(List.of(service)));
    }

    /** Runs {@code action}, and throws the failure of a background task, such as a host's supervisor, if there is one. */
    void runSupervised(Runnable action) {
        try {
            action.run();
        } catch (CancellationException | ContractViolationException e) {
            throwTaskFailure();
            throw e;
        }
        throwTaskFailure();
    }

    @Override
    public void close() {
        context.tasks().close();
        deployment.close();
        proxy.close();
        context.gateway().close().join();
        var _ = vertx.close();
    }

    private void throwTaskFailure() {
        if (taskFailure != null) {
            throw taskFailure instanceof RuntimeException failure ? failure : new IllegalStateException(taskFailure);
        }
    }

    private void restartProcesses(List<Supervisor> supervisors) {
        for (Supervisor supervisor : supervisors) {
            ContractViolationException.requireCondition(
                    supervisor.tryReserve(), "A process exited by itself. Read its output.");
            supervisor.getIncarnation().ensureExited();
        }
        context.tasks().runInParallel(supervisors, supervisor -> {
            supervisor.restoreReadiness();
            supervisor.releaseReservation();
        });
    }
}
