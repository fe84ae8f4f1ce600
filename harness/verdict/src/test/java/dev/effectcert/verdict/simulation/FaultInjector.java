package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.HostEvent.ServiceReady;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Fault.Anchor;
import dev.effectcert.plan.Fault.Role;
import dev.effectcert.verdict.simulation.Gateway.AnchorHit;
import dev.effectcert.verdict.simulation.Incidents.Exposure;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Applies the planned faults at their anchors, and writes the fault log. */
final class FaultInjector implements Gateway.AnchorListener {
    private final Context context;
    private final List<Host> hosts;
    private final StoreServer server;
    private final List<Fault> pendingFaults;
    private int activeCount;

    FaultInjector(Context context, List<Host> hosts, StoreServer server) {
        this.context = context;
        this.hosts = hosts;
        this.server = server;
        pendingFaults = new ArrayList<>(context.plan().getFaults());
    }

    /** The faults that wait for a workflow's start land at any time after it, also after its completion. */
    void noteWorkflowStart(int workflow) {
        for (Fault fault : List.copyOf(pendingFaults)) {
            if (fault.anchor() == Anchor.WORKFLOW_STARTED
                    && context.plan().getWorkflowOfStep(fault.step()).index() == workflow) {
                pendingFaults.remove(fault);
                activeCount++;
                var hit = new AnchorHit(fault.anchor(), fault.step(), null, () -> {}, null);
                context.loop().scheduleAction(context.random().drawDelayNs(1, 8000), () -> startFault(fault, hit));
            }
        }
    }

    @Override
    public boolean holdRequest(AnchorHit hit) {
        Optional<Fault> match = pendingFaults.stream()
                .filter(fault -> fault.anchor() == hit.anchor()
                        && fault.step() == hit.step()
                        && fault.group()
                                == Workload.getAgent(hit.process().sender.host()))
                .findFirst();
        match.ifPresent(fault -> {
            pendingFaults.remove(fault);
            activeCount++;
            context.loop().scheduleAction(context.random().drawDelayNs(0.05, 5), () -> startFault(fault, hit));
        });
        return match.isPresent();
    }

    boolean isIdle() {
        return activeCount == 0;
    }

    void skipPendingFaults() {
        pendingFaults.forEach(fault ->
                context.log().recordEvent(fault.group(), new FaultSkipped(fault.id(), SkipReason.ANCHOR_NOT_REACHED)));
        pendingFaults.clear();
    }

    private void startFault(Fault fault, AnchorHit hit) {
        Host host = switch (fault.role()) {
            case EXECUTOR -> hosts.get(hit.process().sender.host());
            case HOST_SET -> hosts.get(fault.hosts().getFirst());
            case SERVICES, MEMBER -> null;
            case STANDBY_MEMBER, MEMBER_LINKS ->
                throw new IllegalArgumentException("role " + fault.role() + " is not simulated");
        };
        boolean isAvailable = host == null
                ? server.isUp() && server.members.stream().noneMatch(member -> member.isReserved)
                : host.isReady()
                        && !host.isReserved
                        && (fault.role() != Role.EXECUTOR || hit.process().isAlive());
        if (isAvailable) {
            new ActiveFault(fault, host, hit).applyFault();
        } else {
            context.log().recordEvent(fault.group(), new FaultSkipped(fault.id(), SkipReason.TARGET_UNAVAILABLE));
            activeCount--;
            hit.release().run();
        }
    }

    private final class ActiveFault {
        private final Fault fault;
        private final Host host;
        private final AnchorHit hit;
        private final long startNs = context.getTimeNs();
        private Member member;
        private boolean hasLanded;
        private boolean isAnchorHeld;

        ActiveFault(Fault fault, Host host, AnchorHit hit) {
            this.fault = fault;
            this.host = host;
            this.hit = hit;
            isAnchorHeld = fault.anchor() != Anchor.AFTER_ACK && fault.anchor() != Anchor.WORKFLOW_STARTED;
        }

        void applyFault() {
            if (fault.role() == Role.MEMBER) {
                hitMember();
                return;
            }
            if (host == null) {
                recordEvent(new FaultStarted(fault.id(), List.of()));
                crashServices();
                return;
            }
            Worker worker = host.getWorker();
            host.isReserved = true;
            recordEvent(new FaultStarted(fault.id(), List.of(worker.process.sender)));
            if (context.random().drawBoolean(0.05)) {
                // The fault does nothing, and so is never confirmed.
                releaseAnchor();
                scheduleHealing(this::endFault);
                return;
            }
            switch (fault.kind()) {
                case CRASH -> crashHost(worker.process);
                case STOP -> stopHost(worker);
                case PAUSE -> holdQueues(List.of(worker.process.getPauses()));
                case PARTITION -> holdQueues(host.network.listLinks(fault.partition()));
                case LOST_REPLY, RESET -> discardReplies();
                case WITHHELD_ACK -> withholdAck();
            }
        }

        private void hitMember() {
            member = context.random().drawElement(server.members);
            member.isReserved = true;
            recordEvent(new FaultStarted(fault.id(), List.of(), member.id));
            if (fault.kind() == Fault.Kind.PAUSE) {
                holdQueues(List.of(member.pauses));
                return;
            }
            server.crashMember(member);
            confirmLater(() -> {
                member.restartMember();
                context.loop().scheduleAction(context.random().drawDelayNs(1, 100), this::endFault);
            });
        }

        private void crashServices() {
            server.crashServer();
            confirmLater(() -> {
                server.restartServer();
                context.loop().scheduleAction(context.random().drawDelayNs(1, 100), () -> {
                    context.recordServiceEvents(ServiceReady::new);
                    endFault();
                });
            });
        }

        private void crashHost(HostProcess process) {
            host.watchExit(true, () -> confirmLater(() -> host.startProcess(this::endFault)));
            process.exitProcess();
        }

        private void stopHost(Worker worker) {
            long holdEndNs = context.getTimeNs() + getHoldNs();
            host.watchExit(true, () -> {
                recordLanding();
                context.loop()
                        .scheduleAction(
                                Math.max(0, holdEndNs - context.getTimeNs()), () -> host.startProcess(this::endFault));
            });
            worker.process.scheduleAction(context.random().drawDelayNs(0.1, 20), worker::handleSigterm);
            context.loop().scheduleAction(context.random().drawBoolean(0.5) ? getHoldNs() : 0, this::releaseAnchor);
            long gracePeriodNs =
                    context.plan().getManifest().timings().recoveryDeadline().toNanos();
            context.loop().scheduleAction(getHoldNs() + gracePeriodNs, worker.process::exitProcess);
        }

        private void holdQueues(List<HoldQueue> queues) {
            queues.forEach(HoldQueue::addHold);
            confirmLater(() -> {
                queues.forEach(HoldQueue::removeHold);
                context.loop().scheduleAction(context.random().drawDelayNs(1, 30), this::endFault);
            });
        }

        private void discardReplies() {
            host.network.armLostReply(this::recordLanding);
            releaseAnchor();
            scheduleHealing(() -> {
                host.network.disarmLostReply();
                endFault();
            });
        }

        private void withholdAck() {
            if (hit.withholdAck() == null) {
                releaseAnchor();
                endFault();
                return;
            }
            recordLanding();
            context.loop().scheduleAction(context.design().ackTimeoutNs() + getHoldNs(), () -> {
                hit.withholdAck().run();
                endFault();
            });
        }

        /** Records the landing after the time that confirmation takes, and runs {@code heal} after the hold. */
        private void confirmLater(Runnable heal) {
            context.loop().scheduleAction(context.random().drawDelayNs(0.1, 10), () -> {
                recordLanding();
                releaseAnchor();
                scheduleHealing(heal);
            });
        }

        private void scheduleHealing(Runnable heal) {
            context.loop().scheduleAction(getHoldNs(), heal);
        }

        private long getHoldNs() {
            return fault.holdMs() * RandomSource.MILLISECOND_NS;
        }

        private void releaseAnchor() {
            isAnchorHeld = false;
            hit.release().run();
        }

        private void recordLanding() {
            hasLanded = true;
            recordEvent(new FaultLanded(fault.id(), isAnchorHeld));
        }

        private void endFault() {
            if (member != null) {
                member.isReserved = false;
                // Without ids, no record shows which member has pushed a step.
                if (context.design().architecture().pushesSteps()
                        && !context.design().showsWorkflowIds()) {
                    context.truth()
                            .incidents
                            .addIncident(Exposure.NOISE, Incidents.ALL_HOSTS, startNs, context.getTimeNs());
                }
                long endNs = context.getTimeNs();
                // A call just after the fault leaves the records of one that the fault had kept back.
                context.loop()
                        .scheduleAction(
                                context.getStallThresholdNs(),
                                () -> member.contactedHosts.forEach(index ->
                                        context.truth().incidents.addIncident(Exposure.FAULT, index, startNs, endNs)));
            } else if (hasLanded) {
                context.truth()
                        .incidents
                        .addIncident(
                                Exposure.FAULT,
                                host == null
                                        ? Incidents.ALL_HOSTS
                                        : host.getWorker().process.sender.host(),
                                startNs,
                                context.getTimeNs());
            }
            recordEvent(
                    hasLanded ? new FaultHealed(fault.id()) : new FaultSkipped(fault.id(), SkipReason.NOT_CONFIRMED));
            if (host != null) {
                host.isReserved = false;
            }
            activeCount--;
        }

        private void recordEvent(Event event) {
            context.log().recordEvent(fault.group(), event);
        }
    }
}
