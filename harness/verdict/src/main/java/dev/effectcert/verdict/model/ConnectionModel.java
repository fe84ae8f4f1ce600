package dev.effectcert.verdict.model;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.stream.Stream;

/**
 * An owner keeps its step for as long as its connection lives.
 *
 * @param sessionNs for how long an owner is unreachable before that connection is ended, or infinity
 * @param holdNs the unit of the staged holds, which stands in for an undeclared {@code sessionNs} in a doubt
 * @param membersEndSessions whether the hold of a member can end a session by itself
 */
record ConnectionModel(long sessionNs, long holdNs, boolean membersEndSessions) implements OwnershipModel {
    @Override
    public Stream<Loss> streamExpiries(Handover handover) {
        // The other members replace one that is held, and the sessions on it, whatever timeout a host's session has.
        return Stream.concat(
                new ExpiryRule(Rule.SESSION_EXPIRY, sessionNs).streamLosses(handover),
                new ExpiryRule(Rule.SESSION_EXPIRY, holdNs)
                        .streamLosses(handover)
                        .filter(loss -> membersEndSessions && holdsMembers(loss.cause())));
    }

    /** The links between the members pass through their agent too, so its freeze isolates each of them. */
    private static boolean holdsMembers(Fact hold) {
        return hold.kind().hitsMembers()
                || (hold.kind() == Fact.Kind.AGENT_FREEZE
                        && hold.records().getFirst().agent() == RunDescription.SERVICE_AGENT);
    }

    @Override
    public long getExpiryTimeoutNs() {
        return sessionNs;
    }

    @Override
    public long getRenewalTimeoutNs() {
        return sessionNs < TimeRange.INFINITY_NS ? sessionNs : holdNs;
    }

    @Override
    public long getReservationNs() {
        return 0;
    }

    @Override
    public boolean losesClaimWithConnection() {
        return true;
    }

    @Override
    public long findRerunNs(Handover handover, Fact cause) {
        return cause.getStartNs();
    }
}
