package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.ServingMembers.Contact;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Tells a standby from a cache, which the manifest declares alike. A standby first sees a workflow while the member that had it is held. */
final class StandbyFailover {
    private StandbyFailover() {}

    static boolean hasMovedWorkflow(RunHistory history, int step) {
        List<Contact> contacts = history.streams()
                .getServingMembers()
                .listContacts(history.plan().getWorkflowOfStep(step));
        return history.processFacts()
                .streamMemberFaults()
                .filter(hold -> hold.kind() == Fact.Kind.MEMBER_HOLD)
                .anyMatch(hold -> hasMovedDuring(hold, contacts, history));
    }

    private static boolean hasMovedDuring(Fact hold, List<Contact> contacts, RunHistory history) {
        Map<NodeId, Long> firstTimesNs = contacts.stream()
                .collect(Collectors.toMap(
                        Contact::member, contact -> convertTimeNs(contact, hold.agent(), history), Math::min));
        Long heldMemberNs =
                history.processFacts().findMember(hold).map(firstTimesNs::get).orElse(null);
        return heldMemberNs != null
                && firstTimesNs.values().stream()
                        .anyMatch(
                                timeNs -> heldMemberNs < timeNs && hold.period().containsTime(timeNs));
    }

    private static long convertTimeNs(Contact contact, int servicesAgent, RunHistory history) {
        int agent = contact.host() < 0 ? servicesAgent : history.incarnations().getAgent(new Sender(contact.host(), 1));
        return history.clocks()
                .convertRange(new TimeRange(contact.timeNs(), contact.timeNs()), agent, servicesAgent)
                .minNs();
    }
}
