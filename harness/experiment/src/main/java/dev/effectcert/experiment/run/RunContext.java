package dev.effectcert.experiment.run;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.gateway.DeploymentGateway;
import dev.effectcert.gateway.Gateway;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.protocol.secret.ManifestSecrets;
import dev.effectcert.proxy.LinkSettings;
import dev.effectcert.proxy.RunProxy;
import dev.effectcert.supervisor.engine.EngineLauncher;
import dev.effectcert.supervisor.engine.RunDirectory;
import dev.effectcert.supervisor.sandbox.Sandbox;
import dev.effectcert.supervisor.task.StartPolicy;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.transport.JsonClient;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What every part of an agent's run needs.
 *
 * @param starvationListener is run, also on event loops, when a host has waited for a processor for too much of its stall threshold
 */
public record RunContext(
        RunShare share,
        Plan plan,
        Gateway gateway,
        TaskScope tasks,
        Vertx vertx,
        StartPolicy startPolicy,
        Runnable starvationListener) {
    public void recordEvent(Event event) {
        gateway.getRecorder().recordEvent(event);
    }

    /** Creates this agent's part of the main deployment, and starts no process. */
    public Deployment createMainDeployment(RunDirectory directory, Sandbox sandbox) {
        return createMainDeployment(directory, sandbox, plan.getProfile().hosts());
    }

    /** {@code hostCount} is the size of the deployment that its processes are told. */
    public Deployment createMainDeployment(RunDirectory directory, Sandbox sandbox, int hostCount) {
        return new Deployment(
                describeDeployment("", gateway, tasks),
                createLauncher(directory, sandbox, hostCount),
                new RemoteRoutes(share, plan.getGroups()));
    }

    public RunProxy openProxy(Deployment mainDeployment, JsonClient tunnelClient, Duration outageTimeout) {
        return new RunProxy(
                new LinkSettings(
                        plan.getManifest(), plan.getProfile().hosts(), plan.getStallThreshold(), outageTimeout),
                share.run().runId(),
                mainDeployment,
                tunnelClient,
                gateway.getRecorder());
    }

    public EngineLauncher createLauncher(RunDirectory directory, Sandbox sandbox, int hostCount) {
        EngineLauncher launcher = new EngineLauncher(
                share.buildDirectory(),
                directory,
                sandbox,
                hostCount,
                () -> ManifestSecrets.fromManifest(plan.getManifest()));
        launcher.setStartPolicy(startPolicy);
        return launcher;
    }

    public DeploymentContext describeDeployment(
            String namePrefix, DeploymentGateway deploymentGateway, TaskScope deploymentTasks) {
        return new DeploymentContext(
                namePrefix,
                plan.getManifest(),
                share.run().sharedNetworkCause() != null,
                plan.getProfile().windows().barrierTimeout(),
                plan.getStallThreshold(),
                plan.getServiceDelayThreshold(),
                deploymentGateway,
                deploymentTasks,
                vertx,
                starvationListener);
    }

    public List<Integer> listOwnHosts() {
        return listOwnGroups().stream()
                .flatMap(group -> IntStream.range(group.firstHost(), group.firstHost() + group.hostCount())
                        .boxed())
                .toList();
    }

    public List<HostGroup> listOwnGroups() {
        return plan.getGroups().stream()
                .filter(group -> share.ownsGroup(group.index()))
                .toList();
    }

    public List<PlannedWorkflow> listOwnWorkflows(PlannedWorkflow.Purpose purpose) {
        return plan.getWorkflows().stream()
                .filter(workflow -> workflow.purpose() == purpose && share.ownsGroup(workflow.group()))
                .toList();
    }

    public List<Fault> listOwnFaults() {
        return plan.getFaults().stream()
                .filter(fault -> share.run().getAgentOfFault(fault) == share.agentIndex())
                .toList();
    }
}
