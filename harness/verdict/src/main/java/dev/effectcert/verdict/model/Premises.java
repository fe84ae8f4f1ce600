package dev.effectcert.verdict.model;

import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.facts.Certainty;
import dev.effectcert.verdict.facts.Tolerances;
import java.util.List;

/**
 * What one search takes for granted about the engine and the records.
 *
 * @param claimsAhead whether an executor may hold a claim for some time before it starts the step
 * @param dependsOnClocks whether a skewed wall clock ends a lease
 * @param hasServerAssignment whether a server selects the executor, and grants the step by calling it
 */
public record Premises(
        Certainty certainty,
        EngineTimeouts timeouts,
        OwnershipModel model,
        boolean claimsAhead,
        boolean dependsOnClocks,
        boolean hasServerAssignment) {

    /** Only facts count, and each omitted setting has its strictest value. */
    public static Premises createProven(Plan plan) {
        return createPremises(plan, Certainty.PROVEN, List.of());
    }

    /** Only facts count, as if the manifest declared {@code omittedSetting} with its most lenient value. */
    public static Premises createDeclaring(Plan plan, Setting omittedSetting) {
        return createPremises(plan, Certainty.PROVEN, List.of(omittedSetting));
    }

    /** Noise counts too, and each omitted setting has its strictest value. */
    public static Premises createNoisy(Plan plan) {
        return createPremises(plan, Certainty.POSSIBLE, List.of());
    }

    /** Noise counts too, and each omitted setting can have any value. */
    public static Premises createPossible(Plan plan) {
        // Whatever sessionTimeout is, its expiry ends a connection, which is a doubt of its own.
        return createPremises(
                plan,
                Certainty.POSSIBLE,
                Setting.listOmitted(plan.getManifest()).stream()
                        .filter(setting -> setting != Setting.SESSION_TIMEOUT)
                        .toList());
    }

    private static Premises createPremises(Plan plan, Certainty certainty, List<Setting> assumedSettings) {
        Manifest manifest = plan.getManifest();
        EngineTimeouts timeouts = EngineTimeouts.fromPlan(plan);
        long sessionNs = assumedSettings.contains(Setting.SESSION_TIMEOUT)
                ? timeouts.getRecordDelayNs()
                : Tolerances.getShortestTimeoutNs(manifest.timings().sessionTimeout());
        return new Premises(
                certainty,
                timeouts,
                manifest.hasConnectionOwnership()
                        ? new ConnectionModel(
                                sessionNs,
                                timeouts.takeoverNs(),
                                certainty == Certainty.PROVEN
                                        ? canMembersEndSessions(manifest)
                                        : manifest.hasSeveralMembers())
                        : new LeaseModel(timeouts.takeoverNs()),
                Boolean.TRUE.equals(manifest.claimsAhead()) || assumedSettings.contains(Setting.CLAIMS_AHEAD),
                assumedSettings.contains(Setting.CLOCK_SKEW_TOLERANCE),
                manifest.hasServerAssignment() || assumedSettings.contains(Setting.SERVER_ASSIGNMENT));
    }

    /** A held member needs a replica that replaces it, or a pushing server that loses its leadership. A cache beside a store is neither. */
    private static boolean canMembersEndSessions(Manifest manifest) {
        return manifest.services().stream().anyMatch(service -> service.countMembers() > 1)
                || (manifest.hasServerAssignment() && manifest.hasSeveralMembers());
    }

    /** Returns these premises for a workflow that moved to a standby, which the manifest declares as a service of its own. */
    Premises withStandby(ConnectionModel sessions) {
        return new Premises(
                certainty,
                timeouts,
                new ConnectionModel(sessions.sessionNs(), sessions.holdNs(), true),
                claimsAhead,
                dependsOnClocks,
                hasServerAssignment);
    }

    public Premises withoutClaimsAhead() {
        return new Premises(certainty, timeouts, model, false, dependsOnClocks, hasServerAssignment);
    }

    boolean needsProof() {
        return certainty == Certainty.PROVEN;
    }

    /** Returns by how much a record is taken to have followed its event. */
    long getRecordDelayNs() {
        return needsProof() ? timeouts.getRecordDelayNs() : timeouts.stallNs();
    }
}
