package dev.effectcert.experiment.cell.api;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.experiment.Backend;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.WorkflowStatus;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.proxy.MemberLockstep;
import dev.effectcert.proxy.message.Interception;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A small deployment with its own services, data and links, on which one experiment runs at a time. Its hosts,
 * workflows, steps and faults are numbered from 0.
 *
 * <p>Every method is thread-safe, returns without blocking, and records what it does. Futures complete on any thread.
 * They fail only if the cell does, as when a process does not start again.
 */
public interface Cell {
    Manifest getManifest();

    /** Returns {@link dev.effectcert.plan.Plan#getStallThreshold}: a hold far below it ends no lease. */
    Duration getStallThreshold();

    int getHostCount();

    /** Returns the recorder of this cell's evidence, and so its clock. */
    Recorder getRecorder();

    /** Returns the messages of all hosts. The caller records what it does to them. */
    Interception getInterception();

    /** Replaces the listener. The initial one answers every request at once. */
    void setListener(CellListener listener);

    /** Adds a workflow to the cell's plan, without submitting it. */
    CellWorkflow declareWorkflow(WorkflowSpec spec);

    /** Sends one start request, even if {@code workflow} has started. Completes with whether {@code host} accepted it. */
    CompletableFuture<Boolean> submitWorkflow(CellWorkflow workflow, int host);

    /** Sends one dispatch request. Completes with whether {@code host} accepted it. */
    CompletableFuture<Boolean> dispatchWorkflow(CellWorkflow workflow, int host);

    /** Sends the signal for step 1 once. Completes with whether {@code host} accepted it. */
    CompletableFuture<Boolean> signalWorkflow(CellWorkflow workflow, int host);

    /** Sends one request to delete a workflow that is a schedule. Completes with whether {@code host} accepted it. */
    CompletableFuture<Boolean> deleteSchedule(CellWorkflow workflow, int host);

    /**
     * Sends one status request, and records the first completion. Completes empty if the request fails. Like the
     * requests above, it fails at once if {@code host} is down or under a fault.
     */
    CompletableFuture<Optional<WorkflowStatus>> queryStatus(CellWorkflow workflow, int host);

    /** Returns the latest incarnation of {@code host}, which may have exited. */
    Sender getSender(int host);

    /** Returns whether {@code host} is ready and under no fault. */
    boolean isHostAvailable(int host);

    /** A withheld ack and a reset have their own methods. */
    CellFault injectFault(HostFault fault);

    /** Starts to hold the traffic of {@code workflow} between the members. The caller records what it does with it. */
    MemberLockstep startMemberLockstep(CellWorkflow workflow);

    /** Makes the next incarnation of {@code host} run the new build, in a cell that started with the previous one. */
    void deployNewBuild(int host);

    /** Sends SIGKILL to every service. Healing restarts them. */
    CellFault crashServices(int step);

    /** Only a cell whose crashes are losses of power can do this. */
    SyncHold holdServiceSyncs();

    /** Returns the member whose link with {@code host} last carried a workflow's id. */
    NodeId getServingMember(int host);

    /** Returns the member of {@code backend} that got the latest workflow id from another service. */
    NodeId getServingMember(Backend backend);

    /** Returns whether any member has ever connected to another. */
    boolean hasMemberLinks();

    /** Crashes, pauses or isolates {@code member}. If it is null, a partition holds the links between all members. */
    CellFault injectMemberFault(Fault.Kind kind, @Nullable NodeId member, @Nullable Backend backend, int step);

    /** Withholds {@code ack}, from {@link CellListener#onAttemptStored}. Healing closes its connection. */
    CellFault withholdAck(Sender sender, int step, PendingResponse ack);

    /** Sets the wall clock of {@code host} to the machine's plus {@code offset}. Completes with whether the host saw that. */
    CompletableFuture<Boolean> shiftHostClock(int host, Duration offset);

    /** Does the same for every host and service, after {@code delay}. */
    CompletableFuture<Boolean> shiftAllClocks(Duration offset, Duration delay);

    /** Resets every proxied connection of {@code host}, and completes with their number. The caller records it. */
    CompletableFuture<Integer> resetConnections(int host);
}
