package dev.effectcert.verdict.simulation;

import static dev.effectcert.verdict.simulation.RandomSource.MILLISECOND_NS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.HostSpec;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The design choices of a simulated engine. Every valid combination without a mutation keeps its guarantee.
 *
 * @param renewsOnClaim whether claiming a step renews the workflow's or host's lease that covers it
 * @param resumesOwnSteps whether a restarted host recovers its steps without waiting for their leases
 * @param fencesCommits whether the store refuses a displaced owner's completion
 * @param hasLocalOutbox whether a host saves each delivery on its disk, from which its next incarnation sends it
 * @param enqueuesFromBody whether dependent steps become claimable before the step's completion is written
 * @param keepsLeaseInWait whether a workflow's owner also claims a step that is not yet due, and checks its grant once it is
 * @param watchesSteps whether a host keeps a long poll open while it runs a step
 * @param showsWorkflowIds whether the proxy can read workflow ids in the store's protocol
 * @param validatesConnections whether a pool checks each connection that it hands out
 * @param healthLatencyNs how long a running host takes over a health check
 * @param leaseErrorNs by how much the store's timers end a lease early
 * @param requestTimeoutNs how long a host waits for the store, beyond the duration of a long poll
 * @param pollIntervalNs the time between polls, or the duration of a long poll
 */
record EngineDesign(
        Architecture architecture,
        Mutation mutation,
        Guarantee guarantee,
        Expiry expiry,
        LeaseScope leaseScope,
        FailurePolicy attemptFailurePolicy,
        FailurePolicy commitFailurePolicy,
        Shutdown shutdown,
        boolean renewsOnClaim,
        boolean resumesOwnSteps,
        boolean fencesCommits,
        boolean hasLocalOutbox,
        boolean enqueuesFromBody,
        boolean keepsLeaseInWait,
        boolean derivesDeliveryIdFromStep,
        boolean isHealthyWhileDraining,
        boolean usesLongPolls,
        boolean watchesSteps,
        boolean showsWorkflowIds,
        boolean validatesConnections,
        long healthLatencyNs,
        long takeoverTimeoutNs,
        long leaseErrorNs,
        long ackTimeoutNs,
        long heartbeatIntervalNs,
        long requestTimeoutNs,
        long pollIntervalNs) {

    enum Expiry {
        /** No takeover: only the owner's next incarnation recovers a step. */
        NEVER,
        MISSED_HEARTBEATS,
        STEP_TIMEOUT
    }

    enum LeaseScope {
        STEP,
        /** The owner's commit of one step also claims the next. */
        WORKFLOW,
        HOST
    }

    enum FailurePolicy {
        RETRY_REQUEST,
        /** Claim the step again if it is still owned and incomplete, and run its body. */
        RERUN_BODY,
        RELEASE_STEP,
        LET_LEASE_EXPIRE
    }

    enum Shutdown {
        EXIT,
        DRAIN,
        /** Cancel the running steps, release them and exit. */
        RELEASE
    }

    /** Half of the engines are correct, and most of those are effectively-once, whose rule is the hardest to judge. */
    static EngineDesign drawDesign(RandomSource random) {
        Mutation mutation = random.drawBoolean(0.5) ? Mutation.NONE : random.drawElement(Mutation.listPlainMutations());
        Guarantee preferred =
                random.drawBoolean(0.55) ? Guarantee.EFFECTIVELY_ONCE : random.drawConstant(Guarantee.class);
        for (int attempt = 0; ; attempt++) {
            // The mutation may not apply to the preferred guarantee.
            Guarantee guarantee = attempt < 100 ? preferred : random.drawConstant(Guarantee.class);
            EngineDesign design = drawCandidate(random, Architecture.PLAIN, mutation, guarantee);
            if (mutation.appliesTo(design)) {
                return design;
            }
        }
    }

    static EngineDesign drawDesign(RandomSource random, Architecture architecture) {
        if (architecture == Architecture.PLAIN) {
            return drawDesign(random);
        }
        Mutation mutation =
                random.drawBoolean(0.5) ? Mutation.NONE : random.drawElement(Mutation.listMutations(architecture));
        return Stream.generate(() -> drawCandidate(random, architecture, mutation, Guarantee.EFFECTIVELY_ONCE))
                .filter(mutation::appliesTo)
                .findFirst()
                .orElseThrow();
    }

    private static EngineDesign drawCandidate(
            RandomSource random, Architecture architecture, Mutation mutation, Guarantee guarantee) {
        boolean isPushed = architecture.pushesSteps();
        Expiry expiry =
                isPushed || random.drawBoolean(0.5) ? Expiry.MISSED_HEARTBEATS : random.drawConstant(Expiry.class);
        LeaseScope scope = expiry == Expiry.MISSED_HEARTBEATS && !isPushed
                ? random.drawConstant(LeaseScope.class)
                : LeaseScope.STEP;
        boolean mayRerun = guarantee == Guarantee.EFFECTIVELY_ONCE;
        // A step that its live owner drops is recovered only if it has a lease of its own.
        List<FailurePolicy> policies = !mayRerun
                ? List.of(FailurePolicy.RETRY_REQUEST)
                : architecture == Architecture.OPEN_CALLS
                        ? List.of(
                                FailurePolicy.RETRY_REQUEST, FailurePolicy.RELEASE_STEP, FailurePolicy.LET_LEASE_EXPIRE)
                        : expiry == Expiry.NEVER || scope == LeaseScope.HOST
                                ? List.of(FailurePolicy.RETRY_REQUEST, FailurePolicy.RERUN_BODY)
                                : List.of(FailurePolicy.values());
        boolean mayRelease = expiry != Expiry.NEVER && guarantee != Guarantee.AT_MOST_ONCE;
        boolean usesLongPolls = !isPushed && random.drawBoolean(0.3);
        long takeoverTimeoutNs = random.drawElement(List.of(1000, 2000, 3000)) * MILLISECOND_NS;
        return new EngineDesign(
                architecture,
                mutation,
                guarantee,
                expiry,
                scope,
                random.drawElement(policies),
                random.drawElement(policies),
                mayRelease
                        ? random.drawConstant(Shutdown.class)
                        : random.drawElement(List.of(Shutdown.EXIT, Shutdown.DRAIN)),
                random.drawBoolean(0.5),
                expiry == Expiry.NEVER || random.drawBoolean(0.2),
                !mayRerun || random.drawBoolean(0.7),
                mayRerun && random.drawBoolean(0.25),
                scope != LeaseScope.WORKFLOW && random.drawBoolean(0.25),
                scope == LeaseScope.WORKFLOW && guarantee != Guarantee.AT_MOST_ONCE && random.drawBoolean(0.7),
                random.drawBoolean(0.3),
                random.drawBoolean(0.6),
                usesLongPolls,
                random.drawBoolean(0.2),
                random.drawBoolean(0.6),
                architecture == Architecture.PLAIN || random.drawBoolean(0.5),
                random.drawBoolean(0.1) ? random.drawDelayNs(100, 1500) : 0,
                takeoverTimeoutNs,
                random.drawBoolean(0.2) ? random.drawNs(0, takeoverTimeoutNs / 55) : 0,
                random.drawElement(List.of(500, 1000, 2000)) * MILLISECOND_NS,
                takeoverTimeoutNs / random.drawInteger(3, 5),
                random.drawElement(List.of(1, 2, 30)) * takeoverTimeoutNs,
                usesLongPolls ? random.drawDelayNs(500, 5000) : random.drawDelayNs(50, 400));
    }

    boolean hasMutation(Mutation candidate) {
        return mutation == candidate;
    }

    boolean isEffectivelyOnce() {
        return guarantee == Guarantee.EFFECTIVELY_ONCE;
    }

    boolean isAtMostOnce() {
        return guarantee == Guarantee.AT_MOST_ONCE;
    }

    /** Returns the length from which a stall of a whole agent is a fault, and no longer noise. */
    long getFreezeThresholdNs() {
        return hasTakeover() ? takeoverTimeoutNs : ackTimeoutNs;
    }

    boolean hasTakeover() {
        return expiry != Expiry.NEVER;
    }

    boolean sendsHeartbeats() {
        return expiry == Expiry.MISSED_HEARTBEATS;
    }

    boolean hasHostLease() {
        return leaseScope == LeaseScope.HOST;
    }

    /** The lease of a host or a workflow may be one heartbeat interval old when it claims a step, which the manifest allows for. */
    long getLeaseDurationNs() {
        return takeoverTimeoutNs
                - leaseErrorNs
                + (leaseScope != LeaseScope.STEP && !renewsOnClaim ? heartbeatIntervalNs : 0);
    }

    /** The contract lets a declared timeout end 2% early. */
    long getMinTimeoutNs() {
        return takeoverTimeoutNs * 98 / 100;
    }

    Manifest createManifest(Boolean claimsAhead) {
        Manifest manifest = createSingleStoreManifest(claimsAhead);
        if (architecture.countMembers() == 1) {
            return manifest;
        }
        ObjectNode fields = Json.MAPPER.valueToTree(manifest);
        ((ObjectNode) fields.at("/services/0")).put("replicas", architecture.countMembers());
        if (architecture.pushesSteps()) {
            fields.put("assignment", "server").put("ownership", "lease");
        }
        if (architecture == Architecture.OPEN_CALLS) {
            fields.put("ownership", "connection")
                    .withObject("timings")
                    .set("sessionTimeout", fields.at("/timings/takeoverTimeout"));
        }
        return Json.MAPPER.convertValue(fields, Manifest.class);
    }

    private Manifest createSingleStoreManifest(Boolean claimsAhead) {
        Duration takeoverTimeout = Duration.ofNanos(takeoverTimeoutNs);
        Duration startTimeout = Duration.ofMinutes(1);
        return new Manifest(
                "simulated",
                "1",
                guarantee,
                null,
                null,
                claimsAhead,
                List.of("."),
                leaseScope == LeaseScope.WORKFLOW ? List.of() : List.of(Capability.PARALLEL_BRANCHES),
                new Timings(
                        hasTakeover() ? takeoverTimeout : null,
                        takeoverTimeout.multipliedBy(2).plusSeconds(2),
                        Duration.ofNanos(ackTimeoutNs),
                        Duration.ofNanos(ackTimeoutNs).plusSeconds(2),
                        expiry == Expiry.STEP_TIMEOUT ? takeoverTimeout : null),
                new HostSpec(List.of("host"), Map.of(), 100, startTimeout),
                List.of(new ServiceSpec("store", List.of("store"), Map.of(), List.of(), true, startTimeout)));
    }
}
