package dev.effectcert.gateway;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Partition;
import dev.effectcert.transport.Network;
import java.util.concurrent.CompletableFuture;

/** A cell's view of the gateway, whose sockets, order of records and seal all deployments share. */
record CellGateway(Tenant tenant, Gateway parent, SenderCredentials credentials, GatewayLoops loops)
        implements DeploymentGateway, Recorder {
    @Override
    public String getUrl() {
        return parent.getUrl();
    }

    @Override
    public GatewayListener openListener(Network network, int port) {
        return parent.openListener(network, port);
    }

    @Override
    public Recorder getRecorder() {
        return this;
    }

    @Override
    public void setHooks(GatewayHooks hooks) {
        tenant.setHooks(hooks);
    }

    @Override
    public String issueCredential(Sender sender) {
        return credentials.issueToken(new Principal(tenant, sender));
    }

    @Override
    public void partitionHost(int host, Partition.Direction direction, Runnable onHeld) {
        tenant.getPartitions().partitionHost(host, direction, onHeld);
    }

    @Override
    public CompletableFuture<Void> healHost(int host) {
        tenant.getPartitions().healHost(host);
        return loops.drainSockets();
    }

    @Override
    public void recordEvent(Event event) {
        loops.recordEvent(tenant.wrapEvent(event));
    }

    @Override
    public CompletableFuture<Void> flushRecords() {
        return loops.flushRecords();
    }

    @Override
    public long getTimeNs() {
        return loops.getTimeNs();
    }
}
