package dev.effectcert.verdict.simulation;

import dev.effectcert.verdict.simulation.Incidents.Exposure;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether a step broke its guarantee, from what really happened: an execution may begin only if the step is
 * incomplete and each earlier execution has been lost. It knows no mutation, and reads no record.
 */
final class Truth {
    /** The most that an undisturbed process takes from a grant to its first attempt. */
    private static final long MAX_START_DELAY_NS = 60 * RandomSource.MILLISECOND_NS;

    /** The most by which the contract lets a host's clock make a step due early. */
    private static final long MAX_CLOCK_LEAD_NS = 120 * RandomSource.MILLISECOND_NS;

    final Incidents incidents = new Incidents();

    private final EventLoop loop;
    private final Map<Integer, Long> submissionTimesNs = new HashMap<>();
    private final Map<Integer, Long> lastEventTimesNs = new HashMap<>();
    private final EngineDesign design;
    private final boolean declaresClaimsAhead;
    private final Map<Integer, List<Grant>> grantsByStep = new HashMap<>();
    /** Whether a grant was lost. The first entry is final, so a loss after its successor began does not count. */
    private final Map<Grant, Boolean> losses = new HashMap<>();

    private final Map<Integer, Long> dueTimesNs = new HashMap<>();
    private final Map<Integer, Long> timersNs = new HashMap<>();
    private final Map<Grant, Long> grantTimesNs = new HashMap<>();
    private final Map<HostProcess, List<TimeRange>> watchesByProcess = new HashMap<>();
    private final Set<Grant> witnessedGrants = new HashSet<>();
    private final Set<Grant> grantsAfterCompletion = new HashSet<>();
    private final Set<Integer> completedSteps = new HashSet<>();
    private final Map<Integer, Long> settlementTimesNs = new HashMap<>();
    private final Map<Integer, Long> firstAttemptTimesNs = new HashMap<>();
    private final Set<Integer> stepsAbandonedAfterLoss = new HashSet<>();

    Truth(EventLoop loop, EngineDesign design, boolean declaresClaimsAhead) {
        this.declaresClaimsAhead = declaresClaimsAhead;
        this.loop = loop;
        this.design = design;
    }

    void noteGrant(Grant grant) {
        List<Grant> grants = grantsByStep.computeIfAbsent(grant.step, _ -> new ArrayList<>());
        grants.forEach(this::decideLoss);
        grants.add(grant);
        grantTimesNs.put(grant, loop.getTimeNs());
        if (completedSteps.contains(grant.step)) {
            grantsAfterCompletion.add(grant);
        }
    }

    private boolean decideLoss(Grant grant) {
        return losses.computeIfAbsent(
                grant, _ -> !grant.owner.isAlive() || grant.lease.correctExpiryNs <= loop.getTimeNs());
    }

    /** The store took the step from its owner without a new claim. */
    void noteRevocation(Grant grant) {
        decideLoss(grant);
    }

    /** The owner saw its attempt or its commit fail, or was told to stop. */
    void noteFailure(Grant grant) {
        losses.putIfAbsent(grant, true);
    }

    /**
     * A twin gives up a lost execution. Its completion write is lost with it, which is possible only
     * until the step is settled.
     */
    boolean tryWithdrawal(Grant grant) {
        if (!design.isEffectivelyOnce()
                || settlementTimesNs.getOrDefault(grant.step, Long.MAX_VALUE) <= loop.getTimeNs()
                || !losses.getOrDefault(grant, true)
                || !grant.equals(grantsByStep.get(grant.step).getLast())) {
            return false;
        }
        completedSteps.remove(grant.step);
        noteFailure(grant);
        return true;
    }

    void noteStatusRead(int step) {
        settlementTimesNs.put(step, loop.getTimeNs());
    }

    void noteDependentGrant(int step) {
        settlementTimesNs.putIfAbsent(step, getFirstAttemptNs(step) + design.getMinTimeoutNs());
    }

    /** Returns the current time if {@code step} has had no attempt. */
    long getFirstAttemptNs(int step) {
        return firstAttemptTimesNs.getOrDefault(step, loop.getTimeNs());
    }

    /** A twin runs {@code execution} under {@code claim}, which it got before the step was due. */
    void noteClaimAhead(Grant claim, Grant execution) {
        List<Grant> grants = grantsByStep.get(claim.step);
        grants.add(grants.indexOf(claim), execution);
        grantTimesNs.put(execution, getGrantTimeNs(claim));
        losses.put(execution, decideLoss(claim));
    }

    void noteLostAssignment(int step) {
        stepsAbandonedAfterLoss.add(step);
    }

    long getGrantTimeNs(Grant grant) {
        return grantTimesNs.get(grant);
    }

    boolean isFirstGrant(Grant grant) {
        return grant.equals(grantsByStep.get(grant.step).getFirst());
    }

    boolean isWitnessed(Grant grant) {
        return witnessedGrants.contains(grant);
    }

    /** The owner dropped the step although nothing had failed. */
    void noteDrop(Grant grant) {
        losses.putIfAbsent(grant, false);
    }

    /** The step is due at {@code dueNs}, or {@code timerNs} after the first attempt of its dependency if that is positive. */
    void noteWait(int step, long dueNs, long timerNs) {
        dueTimesNs.put(step, dueNs);
        if (timerNs > 0) {
            timersNs.put(step, timerNs);
        }
    }

    /** Returns the time before which no correct engine has run {@code step}, apart from its dependencies. */
    long getEarliestStartNs(int step) {
        long dueNs = declaresClaimsAhead ? Long.MAX_VALUE : dueTimesNs.getOrDefault(step, Long.MAX_VALUE);
        // Without a record of its start, a wait bounds nothing.
        return Math.max(submissionTimesNs.get(step), dueNs == Long.MAX_VALUE ? 0 : dueNs - MAX_CLOCK_LEAD_NS);
    }

    void noteAttempt(Grant grant) {
        Long timerNs = timersNs.remove(grant.step + 1);
        // A step that was abandoned or completed before its attempt has started the timer earlier.
        if (timerNs != null && !completedSteps.contains(grant.step)) {
            dueTimesNs.put(grant.step + 1, loop.getTimeNs() + timerNs);
        }
        witnessedGrants.add(grant);
        firstAttemptTimesNs.putIfAbsent(grant.step, loop.getTimeNs());
        lastEventTimesNs.put(grant.step, loop.getTimeNs());
    }

    void noteSubmission(int step) {
        submissionTimesNs.putIfAbsent(step, loop.getTimeNs());
    }

    void noteReportedCompletion(int step) {
        lastEventTimesNs.put(step, loop.getTimeNs());
    }

    /** Returns what happened to the executors of {@code step} during its workflow. Any host can have abandoned it. */
    Exposure findExposure(int step) {
        List<Grant> grants = listWitnessedGrants(step);
        long startNs = getEarliestStartNs(step);
        long endNs = lastEventTimesNs.get(step);
        if (design.expiry() == EngineDesign.Expiry.STEP_TIMEOUT && endNs - startNs >= design.getMinTimeoutNs()) {
            return Exposure.FAULT;
        }
        // A promptly detected exit leaves the same record as an earlier one that was detected late.
        Exposure exposure = incidents.findExposure(
                host -> grants.isEmpty() || grants.stream().anyMatch(grant -> grant.owner.sender.host() == host),
                startNs,
                endNs + Host.MAX_EXIT_DETECTION_MS * RandomSource.MILLISECOND_NS);
        // An engine that claims a step ahead can have lost it at any time in its wait.
        long submissionNs = submissionTimesNs.get(step);
        boolean mayTimeOut =
                design.expiry() == EngineDesign.Expiry.STEP_TIMEOUT && endNs - submissionNs >= design.getMinTimeoutNs();
        return exposure == Exposure.NONE
                        && (mayTimeOut || grants.stream().anyMatch(grant -> followsWatch(grant, submissionNs)))
                ? Exposure.NOISE
                : exposure;
    }

    /** The proxy reads no meaning in a reply, so a request that waited before a step began can have been its claim. */
    private boolean followsWatch(Grant grant, long startNs) {
        TimeRange unclaimed = new TimeRange(startNs, grantTimesNs.get(grant) + MAX_START_DELAY_NS);
        return watchesByProcess.getOrDefault(grant.owner, List.of()).stream()
                .anyMatch(watch -> watch.intersectRange(unclaimed).getLengthNs() >= design.getMinTimeoutNs() / 2);
    }

    void noteWatch(HostProcess process, long startNs) {
        watchesByProcess.computeIfAbsent(process, _ -> new ArrayList<>()).add(new TimeRange(startNs, loop.getTimeNs()));
    }

    void noteCompletion(int step) {
        completedSteps.add(step);
    }

    void noteAbandonment(int step) {
        List<Grant> grants = grantsByStep.getOrDefault(step, List.of());
        if (!grants.isEmpty() && decideLoss(grants.getLast())) {
            stepsAbandonedAfterLoss.add(step);
        }
    }

    int countEffects(int step) {
        return listWitnessedGrants(step).size();
    }

    /** Requires that the workflow of {@code step} has been reported complete. */
    boolean isViolated(int step) {
        List<Grant> grants = listWitnessedGrants(step);
        if (grants.size() <= 1) {
            return grants.isEmpty() && !stepsAbandonedAfterLoss.contains(step);
        }
        return !design.isEffectivelyOnce()
                || grants.stream().anyMatch(grantsAfterCompletion::contains)
                || !grants.subList(0, grants.size() - 1).stream().allMatch(losses::get);
    }

    private List<Grant> listWitnessedGrants(int step) {
        return grantsByStep.getOrDefault(step, List.of()).stream()
                .filter(witnessedGrants::contains)
                .toList();
    }
}
