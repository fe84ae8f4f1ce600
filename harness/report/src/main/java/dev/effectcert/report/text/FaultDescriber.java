package dev.effectcert.report.text;

import static dev.effectcert.report.text.Formats.formatConstant;
import static dev.effectcert.report.text.Formats.formatNanos;
import static dev.effectcert.report.text.Formats.quoteText;

import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent;
import dev.effectcert.evidence.event.HostEvent.ClockShiftMissed;
import dev.effectcert.evidence.event.HostEvent.ClocksShifted;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.HostEvent.HostUpgraded;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.HostEvent.RequestsProfiled;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.HostEvent.ServiceReady;
import dev.effectcert.evidence.event.HostEvent.ServiceStarting;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Partition;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.config.Durations;
import dev.effectcert.report.text.StepEvent.Kind;
import dev.effectcert.verdict.text.Messages;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Describes the records of faults, hosts and services in one history, in order. */
final class FaultDescriber {
    private static final List<Integer> SERVICES = List.of(StepEvent.SERVICES);

    private final Plan plan;
    private final Map<Integer, List<Integer>> hostsByFault = new HashMap<>();

    FaultDescriber(Plan plan) {
        this.plan = plan;
    }

    EventText describeFault(FaultEvent event) {
        if (event instanceof FaultStarted started) {
            hostsByFault.put(
                    event.fault(), started.targets().stream().map(Sender::host).toList());
        }
        // The plan of bundle format 1 is empty.
        Fault fault = event.fault() < plan.getFaults().size() ? plan.getFaults().get(event.fault()) : null;
        List<Integer> hosts = fault != null && fault.role().targetsServices()
                ? SERVICES
                : hostsByFault.getOrDefault(event.fault(), List.of());
        String name = fault == null ? "fault " + event.fault() : formatFault(fault);
        return switch (event) {
            case FaultStarted start
            when fault != null && fault.role().targetsMembers() ->
                new EventText(
                        hosts,
                        Kind.FAULT,
                        formatConstant(fault.kind()),
                        name + " started: " + new MemberDescriber(plan).describeFault(fault, start));
            case FaultStarted _ ->
                new EventText(
                        hosts, Kind.FAULT, fault == null ? "fault" : formatConstant(fault.kind()), name + " started");
            case FaultLanded _ -> new EventText(hosts, Kind.DETAIL, "landed", name + " was confirmed");
            case FaultHealed _ -> new EventText(hosts, Kind.FAULT, "healed", name + " was healed");
            case FaultSkipped skipped ->
                new EventText(
                        hosts, Kind.NEUTRAL, "no fault", name + " was skipped: " + formatConstant(skipped.reason()));
        };
    }

    static EventText describeHost(HostEvent event) {
        return switch (event) {
            case HostStarting(Sender sender) ->
                new EventText(sender, Kind.DETAIL, "starting", "incarnation " + sender.incarnation() + " is starting");
            case HostReady(Sender sender) ->
                new EventText(sender, Kind.NEUTRAL, "ready", "incarnation " + sender.incarnation() + " is ready");
            case HostUpgraded(Sender sender) ->
                new EventText(
                        sender, Kind.FAULT, "upgraded", "incarnation " + sender.incarnation() + " runs the new build");
            case HostExited exit ->
                new EventText(
                        exit.sender(),
                        Kind.FAULT,
                        "exit",
                        "exited with code " + exit.exitCode() + (exit.requested() ? "" : " by itself"));
            case HostStalled stall ->
                new EventText(
                        stall.sender(),
                        Kind.FAULT,
                        "stall",
                        "showed no sign of running for " + formatNanos(stall.durationNs())
                                + (stall.starvedNs() == null
                                        ? ""
                                        : ", and waited " + formatNanos(stall.starvedNs()) + " for a processor"));
            // A busy machine has dozens of these, which would hide the repeat in a diagram.
            case ServiceDelayed delay ->
                new EventText(
                        delay.sender(),
                        Kind.DETAIL,
                        "slow service",
                        "waited for a reply to " + Messages.quoteId(delay.request()) + " for "
                                + formatNanos(delay.durationNs()));
            case StatusDelayed delay ->
                new EventText(
                        delay.sender(),
                        Kind.DETAIL,
                        "slow status",
                        "took " + formatNanos(delay.durationNs()) + " to answer a status request");
            case RequestsProfiled profile ->
                new EventText(profile.sender(), Kind.DETAIL, "profile", "its requests were timed under no fault");
            case ConnectionsReset reset ->
                new EventText(
                        reset.sender(),
                        Kind.FAULT,
                        "reset",
                        "the harness reset " + reset.connectionCount() + " of its connections");
            case MessageHeld held ->
                new EventText(
                        held.sender(),
                        Kind.FAULT,
                        "delayed",
                        "the harness held %s %s for %s"
                                .formatted(
                                        held.fromHost() ? "the request" : "the reply to",
                                        quoteText(held.shape()),
                                        formatNanos(held.durationNs())));
            case ClocksShifted shift ->
                new EventText(
                        shift.host() < 0 ? List.of() : List.of(shift.host()),
                        Kind.FAULT,
                        "clock",
                        describeShift(shift));
            case ClockShiftMissed miss ->
                new EventText(Kind.DETAIL, "no fault", "no clock fault counts: " + miss.cause());
            case ServiceExited exit ->
                new EventText(
                        SERVICES,
                        Kind.FAULT,
                        "exit",
                        "service " + exit.service() + " exited with code " + exit.exitCode());
            case ServiceStarting start ->
                new EventText(SERVICES, Kind.DETAIL, "starting", "service " + start.service() + " is starting");
            case ServiceReady ready ->
                new EventText(SERVICES, Kind.NEUTRAL, "ready", "service " + ready.service() + " is ready");
        };
    }

    static String describeShift(ClocksShifted shift) {
        if (shift.offsetNs() == 0) {
            return "had its wall clock corrected";
        }
        String distance =
                Durations.format(Duration.ofNanos(shift.offsetNs()).abs().truncatedTo(ChronoUnit.MILLIS))
                        + (shift.offsetNs() < 0 ? " back" : " ahead");
        return (shift.host() < 0 ? "all clocks jumped " : "had its wall clock set ") + distance;
    }

    static String formatFault(Fault fault) {
        Partition partition = fault.partition();
        String links = partition == null || fault.role().targetsMembers()
                ? ""
                : ", " + formatConstant(partition.target()) + ", " + formatConstant(partition.direction());
        return "fault " + fault.id() + " (" + formatConstant(fault.kind()) + links + ")";
    }
}
