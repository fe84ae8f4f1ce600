package dev.effectcert.verdict.simulation;

import static dev.effectcert.verdict.simulation.Mutation.ABANDONMENT_WITHOUT_CAUSE;
import static dev.effectcert.verdict.simulation.Mutation.COMPLETION_BEFORE_EFFECT;
import static dev.effectcert.verdict.simulation.Mutation.LEAKED_RUNNING_ENTRY;
import static dev.effectcert.verdict.simulation.Mutation.MISSING_FENCE;
import static dev.effectcert.verdict.simulation.Mutation.PREMATURE_TAKEOVER;
import static dev.effectcert.verdict.simulation.Mutation.RERUN_AFTER_COMPLETION;
import static dev.effectcert.verdict.simulation.Mutation.RERUN_INSTEAD_OF_ABANDONMENT;
import static dev.effectcert.verdict.simulation.Mutation.RESUBMISSION_RESETS;

import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.simulation.EngineDesign.LeaseScope;
import dev.effectcert.verdict.simulation.Grant.Delivery;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The durable state of the engine's store. Each method is one transaction. */
final class StepTable {
    private static final class Row {
        final int step;
        final List<Integer> dependencies;
        boolean isSubmitted;
        boolean awaitsDispatch;
        boolean enablesDependents;
        boolean isComplete;
        boolean isAbandoned;
        long delayNs;
        long dueNs;
        long submissionNs;
        Grant grant;
        Delivery delivery;

        Row(int step, List<Integer> dependencies) {
            this.step = step;
            this.dependencies = dependencies;
        }
    }

    private final Context context;
    private final EngineDesign design;
    private final List<Row> rows;

    StepTable(Context context) {
        this.context = context;
        design = context.design();
        rows = IntStream.range(0, context.plan().getStepCount())
                .mapToObj(step -> new Row(step, Steps.listDependencies(context.plan(), step)))
                .toList();
    }

    /** Makes {@code step} wait until {@code dueNs}. A signal is a wait without an end, until it arrives. */
    void setDueTime(int step, long dueNs) {
        rows.get(step).dueNs = Math.max(dueNs, context.getTimeNs());
    }

    /** Makes {@code step} wait for {@code delayNs} after its dependency. */
    void setTimer(int step, long delayNs) {
        rows.get(step).delayNs = delayNs;
    }

    boolean isDue(int step) {
        return rows.get(step).dueNs <= context.getTimeNs();
    }

    void submitWorkflow(PlannedWorkflow workflow) {
        if (!getRows(workflow).getFirst().isSubmitted) {
            getRows(workflow).forEach(row -> {
                row.isSubmitted = true;
                row.submissionNs = context.getTimeNs();
            });
            getRows(workflow).getFirst().awaitsDispatch = workflow.awaitsDispatch();
        } else if (design.hasMutation(RESUBMISSION_RESETS)) {
            getRows(workflow).stream().filter(this::permitReset).forEach(this::resetRow);
        }
    }

    /** Returns the abandoned steps if {@code workflow} is complete. */
    Optional<List<Integer>> readCompletion(PlannedWorkflow workflow) {
        if (getRows(workflow).stream().allMatch(row -> row.isComplete)) {
            getRows(workflow).forEach(row -> context.truth().noteStatusRead(row.step));
        }
        return Optional.of(getRows(workflow))
                .filter(steps -> steps.stream().allMatch(row -> row.isComplete))
                .map(steps -> steps.stream()
                        .filter(row -> row.isAbandoned)
                        .map(row -> row.step)
                        .toList());
    }

    Optional<Integer> findClaimableStep(HostProcess claimant) {
        for (Row row : rows) {
            if (!row.awaitsDispatch && isClaimable(row, claimant)) {
                return Optional.of(row.step);
            }
        }
        return Optional.empty();
    }

    /** Returns {@code step} if its dispatch may claim it. */
    Optional<Integer> findDispatchedStep(int step, HostProcess claimant) {
        Row row = rows.get(step);
        row.awaitsDispatch = false;
        if (row.isComplete && design.hasMutation(RERUN_AFTER_COMPLETION)) {
            resetRow(row);
        }
        return Optional.of(step).filter(_ -> isClaimable(row, claimant));
    }

    /** Lets the server push {@code step}, and returns whether this dispatch was the first to do so. */
    boolean releaseDispatch(int step) {
        boolean isFirst = rows.get(step).awaitsDispatch;
        rows.get(step).awaitsDispatch = false;
        return isFirst;
    }

    boolean hasOwner(int step) {
        return rows.get(step).grant != null;
    }

    boolean isClaimable(int step, HostProcess claimant) {
        return isClaimable(rows.get(step), claimant);
    }

    private boolean isClaimable(Row row, HostProcess claimant) {
        if (row.isComplete) {
            if (design.hasMutation(LEAKED_RUNNING_ENTRY)
                    && row.grant != null
                    && !row.grant.owner.isAlive()
                    && hasExpired(row.grant.lease)
                    && context.guard().permitReplacement(row.grant)) {
                resetRow(row);
            }
            return false;
        }
        if (!row.isSubmitted || !row.dependencies.stream().allMatch(step -> rows.get(step).enablesDependents)) {
            return false;
        }
        if (row.grant == null) {
            return isDue(row.step);
        }
        return (hasExpired(row.grant.lease) && permitTakeover(row.grant, claimant))
                || (design.resumesOwnSteps()
                        && row.grant.owner.sender.host() == claimant.sender.host()
                        && row.grant.owner.sender.incarnation() < claimant.sender.incarnation());
    }

    /** A twin ends a lease early only after a loss, and never in favor of the owner that still runs the step. */
    private boolean permitTakeover(Grant grant, HostProcess claimant) {
        return !context.guard().isEnabled
                || grant.lease.correctExpiryNs <= context.getTimeNs()
                || (!claimant.equals(grant.owner) && context.guard().permitReplacement(grant));
    }

    /** Returns when {@code step}, which must be due, became claimable. */
    long findReadyNs(int step) {
        Row row = rows.get(step);
        return row.dependencies.stream()
                .mapToLong(context.truth()::getFirstAttemptNs)
                .reduce(Math.max(row.submissionNs, row.dueNs), Math::max);
    }

    private boolean hasExpired(Lease lease) {
        long errorNs = design.hasMutation(PREMATURE_TAKEOVER) ? design.getLeaseDurationNs() * 4 / 5 : 0;
        return lease.expiryNs - errorNs <= context.getTimeNs();
    }

    /** Makes {@code claimant} the owner unconditionally. An at-most-once engine abandons a step that had an owner. */
    Optional<Grant> takeStep(int step, HostProcess claimant) {
        Row row = rows.get(step);
        boolean abandonsStep = row.grant == null
                ? design.hasMutation(ABANDONMENT_WITHOUT_CAUSE)
                        && context.random().drawBoolean(0.1)
                        && context.guard().permitAbandonment(step, findReadyNs(step))
                : design.isAtMostOnce()
                        && !design.hasMutation(RERUN_INSTEAD_OF_ABANDONMENT)
                        && isClaimable(row, claimant);
        if (abandonsStep) {
            context.truth().noteAbandonment(step);
            row.isAbandoned = true;
            completeRow(row);
            return Optional.empty();
        }
        Grant grant = grantRow(row, claimant, design.hasHostLease() ? claimant.hostLease : new Lease());
        if (design.hasMutation(COMPLETION_BEFORE_EFFECT)) {
            completeRow(row);
        }
        return Optional.of(grant);
    }

    private Grant grantRow(Row row, HostProcess owner, Lease lease) {
        // The predecessor's fate is decided first, because it can share the lease that this claim renews.
        var grant = new Grant(
                row.step, owner, lease, row.delivery, row.grant != null && !row.grant.owner.isAlive(), isDue(row.step));
        context.truth().noteGrant(grant);
        row.dependencies.forEach(context.truth()::noteDependentGrant);
        owner.noteWorkflowId(context.plan().getWorkflowOfStep(row.step).index());
        if (!design.hasTakeover()) {
            lease.extendUntil(Long.MAX_VALUE);
        } else if (design.renewsOnClaim() || hasExpired(lease)) {
            lease.extendUntil(context.getTimeNs() + design.getLeaseDurationNs());
        }
        row.grant = grant;
        return grant;
    }

    boolean isCurrent(Grant grant) {
        return isLatest(grant) && !rows.get(grant.step).isComplete;
    }

    boolean isLatest(Grant grant) {
        return grant.equals(rows.get(grant.step).grant);
    }

    Optional<Grant> reclaimStep(Grant grant) {
        return isCurrent(grant) ? takeStep(grant.step, grant.owner) : Optional.empty();
    }

    void releaseStep(Grant grant) {
        if (isCurrent(grant)) {
            rows.get(grant.step).grant = null;
        }
    }

    /** Returns whether the delivery is stored, and so may be sent. */
    boolean storeDelivery(Delivery delivery) {
        Row row = rows.get(delivery.grant().step);
        if (isCurrent(delivery.grant()) || design.hasMutation(MISSING_FENCE)) {
            row.delivery = delivery;
        }
        return delivery.equals(row.delivery);
    }

    void enableDependents(int step) {
        Row row = rows.get(step);
        if (!row.enablesDependents) {
            Steps.findNextStep(context.plan(), step)
                    .map(rows::get)
                    .filter(next -> next.delayNs > 0)
                    .ifPresent(next -> next.dueNs = context.getTimeNs() + next.delayNs);
        }
        row.enablesDependents = true;
    }

    /** Returns the grant of the next step, if the owner holds the workflow's lease. */
    Optional<Grant> commitStep(Grant grant) {
        boolean isOwner = isCurrent(grant);
        if (isOwner || !design.fencesCommits()) {
            completeRow(rows.get(grant.step));
        }
        return isOwner && design.leaseScope() == LeaseScope.WORKFLOW
                ? Steps.findNextStep(context.plan(), grant.step)
                        .filter(next -> isDue(next) || design.keepsLeaseInWait())
                        .map(next -> grantRow(rows.get(next), grant.owner, grant.lease))
                : Optional.empty();
    }

    void releaseRunningSteps() {
        rows.stream().filter(row -> !row.isComplete && permitReset(row)).forEach(this::revokeGrant);
    }

    void reopenCompletedWorkflows() {
        context.plan().getWorkflows().stream()
                .filter(workflow -> readCompletion(workflow).isPresent())
                .forEach(workflow -> resetRow(getRows(workflow).getLast()));
    }

    private void completeRow(Row row) {
        context.truth().noteCompletion(row.step);
        row.isComplete = true;
        enableDependents(row.step);
    }

    private boolean permitReset(Row row) {
        return row.grant == null ? !context.guard().isEnabled : context.guard().permitReplacement(row.grant);
    }

    private void resetRow(Row row) {
        row.isComplete = false;
        row.isAbandoned = false;
        row.enablesDependents = false;
        row.delivery = null;
        revokeGrant(row);
    }

    private void revokeGrant(Row row) {
        if (row.grant != null) {
            context.truth().noteRevocation(row.grant);
            row.grant = null;
        }
    }

    private List<Row> getRows(PlannedWorkflow workflow) {
        return rows.subList(workflow.firstStep(), workflow.firstStep() + workflow.stepCount());
    }
}
