package dev.effectcert.agent;

import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.workload.RunComponents;
import dev.effectcert.gateway.GatewayHooks;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.plan.Fault;
import dev.effectcert.protocol.ClaimEntry;
import dev.effectcert.protocol.ClaimResult;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Routes a gateway's requests to the breakpoints, the races and the workflow driver, on the gateway's event loops. */
final class RunHooks implements GatewayHooks {
    private volatile @Nullable RunComponents components;
    private final Consumer<LimitExceeded> limitHandler;
    private final ObjLongConsumer<StreamId> commitListener;

    RunHooks(Consumer<LimitExceeded> limitHandler, ObjLongConsumer<StreamId> commitListener) {
        this.commitListener = commitListener;
        this.limitHandler = limitHandler;
    }

    /** The parts need the gateway, which needs its hooks. They are bound before any credential is issued. */
    void bindComponents(RunComponents components) {
        this.components = components;
    }

    @Override
    public void onAttemptStored(Attempt attempt, PendingResponse ack) {
        getComponents().breakpoints().onAttemptStored(attempt, ack);
    }

    @Override
    public void onAttemptAcked(Attempt attempt) {
        if (attempt.sender().isEngineHost()) {
            getComponents().breakpoints().signalAnchor(Fault.Anchor.AFTER_ACK, attempt.step(), attempt.sender());
            getComponents().workflows().noteAck(attempt.step());
        }
    }

    @Override
    public void onBatchesStored(StreamId stream, long batchCount) {
        commitListener.accept(stream, batchCount);
    }

    @Override
    public void onClaimEntry(Sender sender, ClaimEntry entry, PendingResponse response) {
        getComponents().races().enterClaim(sender, entry, response);
    }

    @Override
    public void onClaimResult(Sender sender, ClaimResult result, PendingResponse response) {
        getComponents().races().reportClaim(sender, result, response);
    }

    @Override
    public void onGateEntry(Sender sender, int step, String executionId, PendingResponse response) {
        getComponents().breakpoints().onGateEntry(sender, step, executionId, response);
    }

    @Override
    public void onLimitExceeded(LimitExceeded event) {
        // The handler blocks until the engine's processes have exited.
        Thread.startVirtualThread(() -> limitHandler.accept(event));
    }

    private RunComponents getComponents() {
        return Objects.requireNonNull(components);
    }
}
