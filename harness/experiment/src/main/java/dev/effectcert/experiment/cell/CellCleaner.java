package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.event.MemberEvent.FailoverSuspected;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.cell.api.CellListener;
import dev.effectcert.experiment.run.Deployment;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.Waits;
import java.util.List;
import java.util.Set;

/** Returns a {@link ProcessCell} to a known state between experiments, and runs its controls. Thread-safe. */
record CellCleaner(ProcessCell cell, Deployment deployment, CellWorkflows workflows, CellFaults faults) {
    /** Ends every fault and hold, and gives each unfinished workflow {@code recoveryDeadline} to complete. */
    void finishWorkflows() {
        cell.setListener(new CellListener() {});
        Waits.awaitResult(cell.getInterception().releaseAllMessages());
        faults.healAllFaults();
        workflows.awaitWorkflows(
                List.copyOf(deployment.getHosts()),
                Deadline.fromTimeout(cell.getManifest().timings().recoveryDeadline()));
    }

    /** Returns whether an exit could excuse a repeat of an unfinished workflow, or resume one that the engine has lost. */
    boolean isRestartBlocked() {
        return workflows.hasUnfinishedWorkflow()
                && !listStaleHosts(HostRenewal.NONE).isEmpty();
    }

    /** Blocks, and returns whether the faults of members since the last call have led to a failover. Follows a workflow. */
    boolean detectFailover() {
        Deadline deadline = Deadline.fromTimeout(cell.getManifest().timings().recoveryDeadline());
        boolean hasFailedOver = faults.pollFailoverDetector()
                .filter(detector -> detector.detectFailover(deadline))
                .isPresent();
        if (hasFailedOver) {
            cell.getRecorder().recordEvent(new FailoverSuspected());
        }
        return hasFailedOver;
    }

    /** Blocks, and returns whether a host was restarted. Follows {@link #finishWorkflows}. */
    boolean restartStaleHosts(HostRenewal renewal) {
        List<Host> hosts = workflows.hasUnfinishedWorkflow() ? List.of() : listStaleHosts(renewal);
        faults.restartHosts(hosts);
        return !hosts.isEmpty();
    }

    private List<Host> listStaleHosts(HostRenewal renewal) {
        Set<Sender> senders = StaleIncarnations.findSenders(cell.listRecords(), cell.getStallThreshold());
        List<Host> hosts = List.copyOf(deployment.getHosts());
        List<Host> staleHosts = hosts.stream()
                .filter(host -> senders.contains(host.getSender()) || renewal.includesSender(host.getSender()))
                .toList();
        // The exit of a host would end idle connections of its peers.
        return !staleHosts.isEmpty() && cell.getManifest().capabilities().contains(Capability.PEER_LINKS)
                ? hosts
                : staleHosts;
    }

    void runControls() {
        CellControls controls = new CellControls();
        cell.setListener(controls);
        controls.runControls(workflows, deployment, cell.getManifest().timings(), this::finishWorkflows);
    }
}
