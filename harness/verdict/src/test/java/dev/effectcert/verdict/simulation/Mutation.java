package dev.effectcert.verdict.simulation;

import dev.effectcert.plan.Fault;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.simulation.EngineDesign.LeaseScope;
import dev.effectcert.verdict.simulation.EngineDesign.Shutdown;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** A defect in one mechanism of an engine. Each names the designs that have that mechanism. */
@SuppressWarnings("ImmutableEnumChecker") // The predicates are stateless.
enum Mutation {
    NONE(_ -> true),
    /** A claim reads a claimable step, and then writes its owner unconditionally. */
    READ_THEN_WRITE_CLAIM(design -> !design.usesLongPolls()),
    /** Likewise, but only for a step whose lease has expired. */
    RACY_RECOVERY(design -> !design.usesLongPolls() && design.hasTakeover() && !design.isAtMostOnce()),
    NO_HEARTBEAT(design -> design.sendsHeartbeats() && design.isEffectivelyOnce()),
    HEARTBEATS_STOP_ON_DRAIN(
            design -> design.sendsHeartbeats() && design.isEffectivelyOnce() && design.shutdown() == Shutdown.DRAIN),
    /** Some completions are never written, so the lease of a finished step expires. */
    COMPLETION_LOST(design -> design.isEffectivelyOnce() && design.sendsHeartbeats() && !design.hasHostLease()),
    /** Some time after the store restarts, it queues the last step of each completed workflow. */
    REOPENED_AFTER_RESTART(_ -> true),
    /** A starting host queues every running step. */
    STARTUP_ADOPTION(design -> !design.isAtMostOnce()),
    /** An owner whose commit was fenced still runs the next step. */
    DISPLACED_OWNER_CONTINUES(design -> design.leaseScope() == LeaseScope.WORKFLOW
            && design.hasTakeover()
            && design.guarantee() != Guarantee.EXACTLY_ONCE),
    /** A dispatch can claim a complete step. */
    RERUN_AFTER_COMPLETION(_ -> true),
    /** The steps that a host completed are queued when it has exited. */
    LEAKED_RUNNING_ENTRY(EngineDesign::hasTakeover),
    /** A lease counts as expired after a fifth of its duration. */
    PREMATURE_TAKEOVER(design -> design.hasTakeover() && design.isEffectivelyOnce()),
    /** The successor of an exited host runs the step twice. */
    DOUBLE_RECOVERY(EngineDesign::isEffectivelyOnce),
    /** After a failed commit, the owner waits and runs the body again without asking the store. */
    UNCHECKED_RERUN(EngineDesign::isEffectivelyOnce),
    /** A repeated submission resets the workflow. */
    RESUBMISSION_RESETS(_ -> true),
    /** A signal, a timer or a tick starts its step twice on one host. */
    WAIT_ENDS_TWICE(EngineDesign::isEffectivelyOnce),
    /** An owner that was displaced during a wait still runs the step after it. */
    UNFENCED_WAIT(design -> design.keepsLeaseInWait() && design.isEffectivelyOnce()),
    /** The retry of a failed body is started twice. */
    RETRY_STARTS_TWICE(EngineDesign::isEffectivelyOnce),
    ABANDONMENT_WITHOUT_CAUSE(EngineDesign::isAtMostOnce),
    /** Recovery runs an interrupted step instead of abandoning it. */
    RERUN_INSTEAD_OF_ABANDONMENT(EngineDesign::isAtMostOnce),
    /** The store accepts a delivery from a displaced owner. */
    MISSING_FENCE(design -> design.guarantee() == Guarantee.EXACTLY_ONCE && design.hasTakeover()),
    /** Recovery runs the body although a delivery is stored. */
    STORED_DELIVERY_IGNORED(design -> design.guarantee() == Guarantee.EXACTLY_ONCE),
    /** The step is completed when it is claimed, so a crash loses its effect. */
    COMPLETION_BEFORE_EFFECT(EngineDesign::isEffectivelyOnce),
    /** An owner runs the body again after a failed attempt, although its retry was acknowledged. */
    STALE_ATTEMPT_ERROR(design -> design.attemptFailurePolicy() == EngineDesign.FailurePolicy.RETRY_REQUEST),
    /** The steps that a crashed member had pushed are queued, although their hosts renew their leases. */
    ORPHANS_REQUEUED(design -> design.architecture() == Architecture.PUSHED_LEASES);

    /** Those of {@link Architecture#PLAIN}. One more would change the history of every seed that a test names. */
    static List<Mutation> listPlainMutations() {
        return List.copyOf(EnumSet.range(NONE, COMPLETION_BEFORE_EFFECT));
    }

    /** Lists those that an effectively-once engine of {@code architecture} can have. */
    static List<Mutation> listMutations(Architecture architecture) {
        Set<Mutation> mutations = EnumSet.allOf(Mutation.class);
        mutations.removeAll(EnumSet.range(ABANDONMENT_WITHOUT_CAUSE, STORED_DELIVERY_IGNORED));
        if (architecture.pushesSteps()) {
            mutations.removeAll(Set.of(
                    READ_THEN_WRITE_CLAIM,
                    RACY_RECOVERY,
                    DISPLACED_OWNER_CONTINUES,
                    UNFENCED_WAIT,
                    RERUN_AFTER_COMPLETION));
        }
        if (architecture == Architecture.OPEN_CALLS) {
            mutations.removeAll(Set.of(NO_HEARTBEAT, HEARTBEATS_STOP_ON_DRAIN));
        }
        if (architecture != Architecture.PUSHED_LEASES) {
            mutations.remove(ORPHANS_REQUEUED);
        }
        return List.copyOf(mutations);
    }

    private final Predicate<EngineDesign> precondition;

    Mutation(Predicate<EngineDesign> precondition) {
        this.precondition = precondition;
    }

    /** Returns the kind of fault without which the defect rarely shows. */
    Optional<Fault.Kind> findTrigger() {
        return switch (this) {
            case HEARTBEATS_STOP_ON_DRAIN -> Optional.of(Fault.Kind.STOP);
            case RACY_RECOVERY, STARTUP_ADOPTION, DOUBLE_RECOVERY -> Optional.of(Fault.Kind.CRASH);
            case DISPLACED_OWNER_CONTINUES, UNFENCED_WAIT -> Optional.of(Fault.Kind.PAUSE);
            case UNCHECKED_RERUN -> Optional.of(Fault.Kind.LOST_REPLY);
            case STALE_ATTEMPT_ERROR -> Optional.of(Fault.Kind.WITHHELD_ACK);
            default -> Optional.empty();
        };
    }

    boolean needsWait() {
        return this == WAIT_ENDS_TWICE || this == UNFENCED_WAIT;
    }

    boolean appliesTo(EngineDesign design) {
        return precondition.test(design);
    }
}
