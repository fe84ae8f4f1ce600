package dev.effectcert.verdict.simulation;

import static dev.effectcert.verdict.simulation.Mutation.HEARTBEATS_STOP_ON_DRAIN;
import static dev.effectcert.verdict.simulation.Mutation.NO_HEARTBEAT;
import static dev.effectcert.verdict.simulation.Mutation.RACY_RECOVERY;
import static dev.effectcert.verdict.simulation.Mutation.READ_THEN_WRITE_CLAIM;
import static dev.effectcert.verdict.simulation.Mutation.STARTUP_ADOPTION;

import dev.effectcert.verdict.simulation.EngineDesign.Shutdown;
import dev.effectcert.verdict.simulation.Grant.Delivery;
import dev.effectcert.verdict.simulation.StoreClient.IdempotentTransaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The engine's code in one host process: polls, dispatches, heartbeats and shutdown. */
final class Worker {
    private record Candidate(int step, boolean hasOwner) {}

    final HostProcess process;
    final StoreClient store;
    final StepTable table;
    final Gateway gateway;
    final HostNetwork network;
    final List<Delivery> outbox;

    /** The steps that a defect has already started a second time. */
    final Set<Integer> doubledSteps = new HashSet<>();

    private final Context context;
    private final EngineDesign design;
    private final List<StepRun> runs = new ArrayList<>();
    private boolean isStopping;

    Worker(
            Context context,
            HostProcess process,
            HostNetwork network,
            StoreServer server,
            Gateway gateway,
            List<Delivery> outbox) {
        this.context = context;
        this.process = process;
        this.network = network;
        this.gateway = gateway;
        this.outbox = outbox;
        design = context.design();
        store = new StoreClient(
                context,
                process,
                network,
                server,
                () -> runs.stream().map(run -> run.grant.step).toList());
        table = server.table;
    }

    void startWorker() {
        if (design.hasMutation(STARTUP_ADOPTION)) {
            sendUpdate("adopt", table::releaseRunningSteps, () -> {});
        }
        List.copyOf(outbox).forEach(this::resendDelivery);
        if (design.sendsHeartbeats() && design.architecture() != Architecture.OPEN_CALLS) {
            sendHeartbeat();
        }
        if (!design.architecture().pushesSteps()) {
            pollStore();
        }
    }

    private void resendDelivery(Delivery delivery) {
        gateway.sendAttempt(process, network, delivery, isAcked -> {
            if (isAcked) {
                outbox.remove(delivery);
            } else {
                store.scheduleRetry(() -> resendDelivery(delivery));
            }
        });
    }

    /** Retries a transaction that has no result until it is answered. */
    void sendUpdate(String shape, Runnable transaction, Runnable onReply) {
        store.retryRequest(
                shape,
                () -> {
                    transaction.run();
                    return true;
                },
                _ -> onReply.run());
    }

    private void sendHeartbeat() {
        List<Lease> leases = design.hasHostLease()
                ? List.of(process.hostLease)
                : runs.stream().map(run -> run.grant.lease).toList();
        long dueNs = context.getTimeNs() + design.heartbeatIntervalNs();
        Runnable scheduleNext =
                () -> process.scheduleAction(Math.max(0, dueNs - context.getTimeNs()), this::sendHeartbeat);
        if (leases.isEmpty()) {
            scheduleNext.run();
            return;
        }
        boolean isOmitted =
                design.hasMutation(NO_HEARTBEAT) || (isStopping && design.hasMutation(HEARTBEATS_STOP_ON_DRAIN));
        Supplier<Boolean> renewLeases = () -> {
            for (Lease lease : leases) {
                if (lease.correctExpiryNs <= context.getTimeNs()) {
                    lease.lateRenewalNs = context.getTimeNs();
                }
                lease.correctExpiryNs = context.getTimeNs() + design.getLeaseDurationNs();
                if (!isOmitted) {
                    lease.expiryNs = lease.correctExpiryNs;
                }
            }
            return true;
        };
        store.sendRequest("heartbeat", renewLeases, _ -> scheduleNext.run(), scheduleNext);
    }

    private void pollStore() {
        if (isStopping) {
            return;
        }
        Consumer<Optional<Grant>> onResult = grant -> {
            grant.ifPresent(this::startRun);
            process.scheduleAction(
                    grant.isPresent() || design.usesLongPolls() ? 0 : design.pollIntervalNs(), this::pollStore);
        };
        Supplier<Optional<Integer>> query = () -> table.findClaimableStep(process);
        if (design.usesLongPolls()) {
            sendLongPoll(query, new IdempotentTransaction<>(() -> takeStep(query)), onResult);
        } else {
            claimStep(query, onResult);
        }
    }

    private void sendLongPoll(
            Supplier<Optional<Integer>> query,
            IdempotentTransaction<Optional<Grant>> claim,
            Consumer<Optional<Grant>> onResult) {
        store.sendLongPoll(
                mayWait -> mayWait && !claim.hasRun() && query.get().isEmpty()
                        ? Optional.empty()
                        : Optional.of(claim.get()),
                onResult,
                () -> retryClaim(onResult, () -> sendLongPoll(query, claim, onResult)));
    }

    void acceptDispatch(int step, int dispatch) {
        if (design.architecture().pushesSteps()) {
            Consumer<Boolean> reportRelease = won -> gateway.reportClaim(process, step, dispatch, won, () -> {});
            gateway.enterClaim(
                    process,
                    step,
                    dispatch,
                    () -> store.retryRequest("claim", () -> table.releaseDispatch(step), reportRelease));
            return;
        }
        Consumer<Optional<Grant>> reportResult = grant ->
                gateway.reportClaim(process, step, dispatch, grant.isPresent(), () -> grant.ifPresent(this::startRun));
        gateway.enterClaim(
                process, step, dispatch, () -> claimStep(() -> table.findDispatchedStep(step, process), reportResult));
    }

    private void claimStep(Supplier<Optional<Integer>> query, Consumer<Optional<Grant>> onResult) {
        if (!design.hasMutation(READ_THEN_WRITE_CLAIM) && !design.hasMutation(RACY_RECOVERY)) {
            sendClaim(new IdempotentTransaction<>(() -> takeStep(query)), onResult);
            return;
        }
        store.retryRequest(
                "select",
                () -> query.get().map(step -> new Candidate(step, table.hasOwner(step))),
                selection -> selection.ifPresentOrElse(
                        candidate -> sendClaim(new IdempotentTransaction<>(() -> writeOwner(candidate)), onResult),
                        () -> onResult.accept(Optional.empty())));
    }

    private Optional<Grant> writeOwner(Candidate candidate) {
        return design.hasMutation(READ_THEN_WRITE_CLAIM)
                        || candidate.hasOwner()
                        || table.isClaimable(candidate.step(), process)
                ? table.takeStep(candidate.step(), process)
                : Optional.empty();
    }

    private Optional<Grant> takeStep(Supplier<Optional<Integer>> query) {
        return query.get().flatMap(step -> table.takeStep(step, process));
    }

    private void sendClaim(Supplier<Optional<Grant>> claim, Consumer<Optional<Grant>> onResult) {
        store.sendRequest("claim", claim, onResult, () -> retryClaim(onResult, () -> sendClaim(claim, onResult)));
    }

    /** A claim with an unknown outcome can be dropped only if the step would have a lease of its own. */
    private void retryClaim(Consumer<Optional<Grant>> onResult, Runnable retry) {
        store.scheduleRetry(
                design.hasTakeover() && !design.hasHostLease() ? () -> onResult.accept(Optional.empty()) : retry);
    }

    void startRun(Grant grant) {
        if (!isStopping || design.shutdown() == Shutdown.DRAIN) {
            var run = new StepRun(context, this, grant);
            runs.add(run);
            store.watchStep(() -> design.watchesSteps() && runs.contains(run));
            if (grant.wasDue) {
                run.runStep();
            } else {
                run.awaitStep();
            }
        }
    }

    boolean isRunning(Grant grant) {
        return runs.stream().anyMatch(run -> run.grant.equals(grant));
    }

    void removeRun(StepRun run) {
        runs.remove(run);
        exitIfDrained();
    }

    boolean isStopping() {
        return isStopping;
    }

    void handleSigterm() {
        isStopping = true;
        runs.stream().map(run -> run.grant).filter(context.truth()::isWitnessed).forEach(context.guard()::noteFailure);
        switch (design.shutdown()) {
            case EXIT -> process.exitProcess();
            case DRAIN -> {}
            case RELEASE -> List.copyOf(runs).forEach(StepRun::cancelStep);
        }
        exitIfDrained();
    }

    private void exitIfDrained() {
        if (isStopping && runs.isEmpty()) {
            process.scheduleAction(context.random().drawDelayNs(1, 300), () -> {
                if (runs.isEmpty()) {
                    process.exitProcess();
                }
            });
        }
    }
}
