package dev.effectcert.verdict.simulation;

import static dev.effectcert.verdict.simulation.Mutation.COMPLETION_LOST;
import static dev.effectcert.verdict.simulation.Mutation.DISPLACED_OWNER_CONTINUES;
import static dev.effectcert.verdict.simulation.Mutation.DOUBLE_RECOVERY;
import static dev.effectcert.verdict.simulation.Mutation.RETRY_STARTS_TWICE;
import static dev.effectcert.verdict.simulation.Mutation.STORED_DELIVERY_IGNORED;
import static dev.effectcert.verdict.simulation.Mutation.UNCHECKED_RERUN;
import static dev.effectcert.verdict.simulation.Mutation.UNFENCED_WAIT;
import static dev.effectcert.verdict.simulation.Mutation.WAIT_ENDS_TWICE;

import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.simulation.EngineDesign.FailurePolicy;
import dev.effectcert.verdict.simulation.Grant.Delivery;
import dev.effectcert.verdict.simulation.StoreClient.IdempotentTransaction;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What a worker does with one grant: the body, the attempts and the commit. A displaced owner finishes its step. */
final class StepRun {
    private record CommitResult(boolean wasOwner, Optional<Grant> nextGrant) {}

    private record WaitResult(boolean isDue, boolean isOwner) {}

    final Grant grant;

    private final Context context;
    private final EngineDesign design;
    private final Worker worker;
    private final IdempotentTransaction<CommitResult> commit;
    private boolean isCancelled;
    private boolean hasFailedAttempt;

    StepRun(Context context, Worker worker, Grant grant) {
        this.context = context;
        this.worker = worker;
        this.grant = grant;
        design = context.design();
        commit = new IdempotentTransaction<>(
                () -> new CommitResult(worker.table.isCurrent(grant), worker.table.commitStep(grant)));
    }

    /** An owner that got its grant before the step was due asks the store until it is. */
    void awaitStep() {
        if (isCancelled) {
            return;
        }
        worker.store.retryRequest(
                "await",
                () -> new WaitResult(worker.table.isDue(grant.step), worker.table.isCurrent(grant)),
                result -> {
                    if (!result.isDue()) {
                        worker.store.scheduleRetry(this::awaitStep);
                    } else if (result.isOwner()) {
                        runStep();
                    } else if (design.hasMutation(UNFENCED_WAIT)) {
                        finishRun(Optional.of(
                                context.guard().isEnabled
                                        ? createLocalGrant(
                                                grant.step,
                                                execution -> context.truth().noteClaimAhead(grant, execution))
                                        : createUnclaimedGrant(grant.step)));
                    } else if (!design.fencesCommits()) {
                        // It claimed the step ahead, and finishes it as any displaced owner may.
                        runStep();
                    } else {
                        finishRun(Optional.empty());
                    }
                });
    }

    void runStep() {
        if (grant.storedDelivery != null && !design.hasMutation(STORED_DELIVERY_IGNORED)) {
            sendDelivery(grant.storedDelivery);
            return;
        }
        String executionId = Long.toHexString(context.random().drawNs(0, Long.MAX_VALUE - 1));
        String deliveryId = design.derivesDeliveryIdFromStep() ? "step" + grant.step : executionId;
        Runnable produceEffect = () -> worker.process.scheduleAction(
                context.random().drawDelayNs(0.1, 20),
                () -> saveDelivery(new Delivery(grant, deliveryId, executionId)));
        if (context.plan().isGated(grant.step)) {
            worker.gateway.enterGate(worker.process, grant.step, executionId, produceEffect, this::retryBody);
        } else {
            produceEffect.run();
        }
    }

    private void retryBody() {
        if (!isCancelled) {
            handleFailure(design.attemptFailurePolicy(), this::runStep);
        }
    }

    private void saveDelivery(Delivery delivery) {
        if (isCancelled) {
            return;
        }
        if (design.guarantee() == Guarantee.EXACTLY_ONCE) {
            worker.store.retryRequest("store delivery", () -> worker.table.storeDelivery(delivery), isStored -> {
                if (isStored) {
                    sendDelivery(delivery);
                } else {
                    finishRun(Optional.empty());
                }
            });
        } else if (design.hasLocalOutbox()) {
            worker.outbox.add(delivery);
            worker.process.scheduleAction(context.random().drawDelayNs(0.5, 30), () -> sendDelivery(delivery));
        } else {
            sendDelivery(delivery);
        }
    }

    private void sendDelivery(Delivery delivery) {
        if (isCancelled) {
            return;
        }
        worker.gateway.sendAttempt(worker.process, worker.network, delivery, isAcked -> {
            if (isAcked || design.attemptFailurePolicy() != FailurePolicy.RETRY_REQUEST) {
                worker.outbox.remove(delivery);
            }
            if (isCancelled) {
                return;
            }
            if (!isAcked || worker.isStopping()) {
                context.guard().noteFailure(grant);
            } else {
                context.guard().noteAck(grant);
            }
            if (!isAcked) {
                hasFailedAttempt = true;
                handleFailure(design.attemptFailurePolicy(), () -> sendDelivery(delivery));
            } else if (hasFailedAttempt && design.hasMutation(Mutation.STALE_ATTEMPT_ERROR)) {
                finishRun(Optional.of(createUnclaimedGrant(grant.step)));
            } else if (design.enqueuesFromBody()) {
                worker.sendUpdate("enqueue", () -> worker.table.enableDependents(grant.step), this::completeStep);
            } else {
                completeStep();
            }
        });
    }

    private void completeStep() {
        if (design.hasMutation(COMPLETION_LOST) && context.random().drawBoolean(0.15) && permitReplacement()) {
            context.truth().noteDrop(grant);
            finishRun(Optional.empty());
        } else if (((design.hasMutation(DOUBLE_RECOVERY) && grant.followsExit)
                        || (isStartedTwice() && worker.doubledSteps.add(grant.step)))
                && permitReplacement()) {
            finishRun(Optional.of(createUnclaimedGrant(grant.step)));
        } else {
            sendCommit();
        }
    }

    private boolean permitReplacement() {
        // A twin can ask the store about a grant, but not about an execution that it started itself.
        if (context.guard().isEnabled && !worker.table.isLatest(grant)) {
            return false;
        }
        long namingNs = worker.process.getFirstNamingNs(
                context.plan().getWorkflowOfStep(grant.step).index());
        return context.guard().permitReplacement(grant)
                || (design.expiry() == EngineDesign.Expiry.STEP_TIMEOUT
                        && context.guard()
                                .permitPrefetchTimeout(
                                        grant,
                                        Math.max(namingNs, worker.table.findReadyNs(grant.step)),
                                        design.getLeaseDurationNs()));
    }

    private boolean isStartedTwice() {
        return (design.hasMutation(WAIT_ENDS_TWICE) && Steps.hasWait(context.plan(), grant.step))
                || (design.hasMutation(RETRY_STARTS_TWICE) && worker.gateway.hasFailedBody(grant.step));
    }

    private void sendCommit() {
        worker.store.sendRequest("commit", commit, this::continueWorkflow, () -> {
            if (design.hasMutation(UNCHECKED_RERUN)) {
                context.truth().noteFailure(grant);
                worker.process.scheduleAction(context.random().drawDelayNs(100, 5000), () -> {
                    if (permitReplacement()) {
                        finishRun(Optional.of(createUnclaimedGrant(grant.step)));
                    } else {
                        sendCommit();
                    }
                });
            } else {
                handleFailure(design.commitFailurePolicy(), this::sendCommit);
            }
        });
    }

    private void continueWorkflow(CommitResult result) {
        finishRun(
                !result.wasOwner() && design.hasMutation(DISPLACED_OWNER_CONTINUES)
                        ? Steps.findNextStep(context.plan(), grant.step).map(this::createUnclaimedGrant)
                        : result.nextGrant());
    }

    /** Starts an execution of which the store knows nothing. If the store still has this run's grant, it completes. */
    private Grant createUnclaimedGrant(int step) {
        return createLocalGrant(step, context.truth()::noteGrant);
    }

    private Grant createLocalGrant(int step, Consumer<Grant> listener) {
        var lease = new Lease();
        lease.extendUntil(Long.MAX_VALUE);
        var unclaimed =
                new Grant(step, worker.process, context.guard().isEnabled ? grant.lease : lease, null, false, true);
        listener.accept(unclaimed);
        worker.sendUpdate("commit", commit::get, () -> {});
        return unclaimed;
    }

    private void handleFailure(FailurePolicy policy, Runnable retry) {
        if (policy != FailurePolicy.RETRY_REQUEST) {
            context.truth().noteFailure(grant);
        }
        Supplier<Optional<Grant>> reclaim =
                () -> commit.hasRun() ? commit.get().nextGrant() : worker.table.reclaimStep(grant);
        switch (policy) {
            case RETRY_REQUEST -> worker.store.scheduleRetry(retry);
            case RERUN_BODY ->
                worker.store.scheduleRetry(() -> worker.store.retryRequest("reclaim", reclaim, this::finishRun));
            case RELEASE_STEP -> releaseStep();
            case LET_LEASE_EXPIRE -> finishRun(Optional.empty());
        }
    }

    void cancelStep() {
        isCancelled = true;
        context.truth().noteFailure(grant);
        releaseStep();
    }

    private void releaseStep() {
        worker.sendUpdate("release", () -> worker.table.releaseStep(grant), () -> finishRun(Optional.empty()));
    }

    private void finishRun(Optional<Grant> nextGrant) {
        nextGrant.ifPresent(worker::startRun);
        worker.removeRun(this);
    }
}
