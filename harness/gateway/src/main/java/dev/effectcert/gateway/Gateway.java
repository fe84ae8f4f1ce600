package dev.effectcert.gateway;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.Event;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The witness's HTTP endpoint for the hosts of one task on one agent. Methods are thread-safe and never block. */
public interface Gateway extends DeploymentGateway {
    /**
     * Adds the cell numbered {@code cell}. {@code listener} gets, in order, what
     * {@link dev.effectcert.evidence.cell.CellEvidence} will hold. It runs under a lock, and must not block or record.
     */
    DeploymentGateway openCell(int cell, Consumer<EvidenceRecord> listener);

    /** {@code listener} gets each later event outside the cells. It runs under a lock, and must not block or record. */
    void setEventListener(Consumer<Event> listener);

    GatewayCounters getCounters();

    /** Returns the cause in the first {@code HarnessFailed} record. */
    Optional<String> findHarnessFailure();

    /** Returns the time of the last record of a stall of the agent, its tunnels, its disk or the witness. */
    long getLastStallNs();

    /** Records the gateway's own stalls, and completes with a time before which no wait for an ack or for a read is still open. */
    CompletableFuture<Long> findCompleteNs();

    /** Plants canaries from now until the seal, and completes once one has passed through every shard. Idempotent. */
    CompletableFuture<Void> startCanaries();

    /**
     * Returns the quiet that the judge will accept, derived from the recorded events: attempts, invalid requests,
     * canaries, hosts, faults and the drain deadline. It accrues from the start of the quiet phase, and stays at the quiet window
     * until {@link #endClosing}. The seal needs {@link dev.effectcert.plan.Plan#getTotalQuiet}.
     */
    Duration getAccruedQuiet();

    /** Returns true once for each full quiet window. The caller must then run the closing workflows. */
    boolean startClosing();

    /** Has no effect if the window has restarted since {@link #startClosing}. */
    void endClosing();

    /** Counts the long stalls, and the events that restart the quiet window or belong to a closing workflow, held ones included. */
    long getActivityCount();

    /** Returns what the clock of the records read when {@link System#nanoTime} read {@code nanoTime}. */
    long convertNanoTime(long nanoTime);

    /** Returns whether no canary has passed for so long that no quiet accrues. */
    boolean hasCanaryLapsed();

    /** Counts the stalls of the lab whose time accrues no quiet. */
    long getDeductedStallCount();

    /**
     * Drains the sockets and stores every record. Idempotent.
     *
     * @return whether the whole quiet window has still accrued, and so the seal is prepared; true once sealed
     */
    CompletableFuture<Boolean> prepareSeal();

    /** Returns whether the seal is committed or confirmed, or is prepared and nothing has restarted the quiet window since. */
    boolean isSealPrepared();

    /**
     * If the seal is still prepared, stores {@code SealConfirmed}, after which nothing restarts the window. Later requests wait: an
     * abort records them, and a commit answers them with 410. Idempotent.
     *
     * @return whether the seal is committed, or is confirmed and no attempt is waiting
     */
    CompletableFuture<Boolean> confirmSeal();

    /** Cancels a prepared or confirmed seal. It has no effect on a committed one. */
    void abortSeal();

    /**
     * Calls {@link #forceSeal} if {@link #isSealPrepared}, atomically. Idempotent.
     *
     * @return empty if the seal was aborted, in which case the gateway keeps recording
     */
    CompletableFuture<Optional<List<StreamSeal>>> commitSeal();

    /**
     * Records {@code Sealed}, with or without quiet, and closes every stream. Later requests get 410. Idempotent. It
     * completes only when every shard has a majority, so the caller sets a timeout.
     */
    CompletableFuture<List<StreamSeal>> forceSeal();

    /** Releases the sockets and threads, sealed or not. */
    CompletableFuture<Void> close();
}
