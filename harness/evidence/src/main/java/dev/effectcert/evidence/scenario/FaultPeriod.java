package dev.effectcert.evidence.scenario;

import static dev.effectcert.evidence.scenario.ScenarioTrace.NEVER;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A fault that started. {@code landingNs} and {@code endNs} are {@link ScenarioTrace#NEVER} if they are not recorded. */
record FaultPeriod(Fault fault, List<Sender> targets, long startNs, long landingNs, boolean anchorHeld, long endNs) {

    /** Lists the planned faults that {@code records} show to have started, in that order. */
    static List<FaultPeriod> listPeriods(Plan plan, List<EvidenceRecord> records) {
        Map<Integer, FaultPeriod> periods = new LinkedHashMap<>();
        for (EvidenceRecord record : records) {
            if (record.event() instanceof FaultStarted start) {
                if (start.fault() >= 0 && start.fault() < plan.getFaults().size()) {
                    Fault fault = plan.getFaults().get(start.fault());
                    periods.putIfAbsent(
                            fault.id(), new FaultPeriod(fault, start.targets(), record.timeNs(), NEVER, false, NEVER));
                }
            } else if (record.event() instanceof FaultEvent event) {
                periods.computeIfPresent(event.fault(), (_, period) -> period.addEvent(event, record.timeNs()));
            }
        }
        return List.copyOf(periods.values());
    }

    private FaultPeriod addEvent(FaultEvent event, long timeNs) {
        return event instanceof FaultLanded landing
                ? new FaultPeriod(fault, targets, startNs, timeNs, landing.anchorHeld(), endNs)
                : new FaultPeriod(fault, targets, startNs, landingNs, anchorHeld, timeNs);
    }

    boolean hasLanded() {
        return landingNs != NEVER;
    }

    boolean targetsHost(int host) {
        return targets.stream().anyMatch(target -> target.host() == host);
    }
}
