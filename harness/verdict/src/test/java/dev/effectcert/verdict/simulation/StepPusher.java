package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.PushEvent.CallsInterrupted;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The part of each member that grants steps to hosts of its choice, and calls them. */
final class StepPusher {
    private final Context context;
    private final EngineDesign design;
    private final List<Host> hosts;
    private final StoreServer server;
    private final List<Call> calls = new ArrayList<>();

    StepPusher(Context context, List<Host> hosts, StoreServer server) {
        this.context = context;
        this.hosts = hosts;
        this.server = server;
        design = context.design();
        server.members.forEach(member -> member.addCrashListener(() -> handleCrash(member)));
        server.addResetListener(host -> calls.stream()
                .filter(call -> call.process.sender.host() == host)
                .filter(call -> call.interruptCall(Initiator.HARNESS))
                .toList()
                .size());
    }

    void startPushing() {
        context.loop().repeatAction(design.pollIntervalNs() / Workload.HOST_COUNT, this::pushStep);
    }

    private void pushStep() {
        Member member = context.random().drawElement(server.members);
        Host host = context.random().drawElement(hosts);
        if (server.isUp() && member.isUp() && !member.pauses.isHeld() && host.acceptsRequests()) {
            HostProcess process = host.getWorker().process;
            server.table
                    .findClaimableStep(process)
                    .flatMap(step -> server.table.takeStep(step, process))
                    .ifPresent(grant -> new Call(member, host, grant).startCall());
        }
    }

    private void handleCrash(Member member) {
        for (Call call : calls) {
            if (call.member.equals(member)) {
                var _ = call.interruptCall(Initiator.TARGET);
                if (design.hasMutation(Mutation.ORPHANS_REQUEUED)) {
                    context.loop()
                            .scheduleAction(
                                    context.random().drawNs(0, design.takeoverTimeoutNs()),
                                    () -> server.table.releaseStep(call.grant));
                }
            }
        }
    }

    private final class Call {
        private final Member member;
        private final HostNetwork network;
        private final Worker worker;
        private final HostProcess process;
        private final Grant grant;
        private long startNs;
        private long lastDataNs;
        private boolean isOpen = true;

        Call(Member member, Host host, Grant grant) {
            this.member = member;
            this.grant = grant;
            network = host.network;
            worker = host.getWorker();
            process = worker.process;
        }

        void startCall() {
            startNs = context.getTimeNs();
            lastDataNs = startNs;
            calls.add(this);
            member.contactedHosts.add(process.sender.host());
            process.addExitListener(() -> context.sendMessage(this::closeCall));
            crossAgents(() -> {
                process.ids.noteMessage(grant.step, context.getTimeNs(), member, /* isPush= */ true);
                network.fromServices.runAction(() -> context.sendMessage(() -> process.runAction(() -> {
                    worker.startRun(grant);
                    sendResponse();
                })));
            });
            checkTimeout();
        }

        /** An open call has a part of its response for each heartbeat, and ends with the step. */
        private void sendResponse() {
            boolean isLast = design.architecture() == Architecture.PUSHED_LEASES || !worker.isRunning(grant);
            context.sendMessage(() ->
                    network.toServices.runAction(() -> crossAgents(() -> member.pauses.runAction(() -> {
                        lastDataNs = context.getTimeNs();
                        if (isLast) {
                            closeCall();
                        } else if (isOpen) {
                            grant.lease.extendUntil(lastDataNs + design.getLeaseDurationNs());
                        }
                    }))));
            if (!isLast && isOpen) {
                process.scheduleAction(design.heartbeatIntervalNs(), this::sendResponse);
            }
        }

        private void crossAgents(Runnable action) {
            context.agentStalls().getFirst().runAction(() -> context.runOnAgent(process.sender, action));
        }

        private void checkTimeout() {
            long remainingNs = lastDataNs + design.getLeaseDurationNs() - context.getTimeNs();
            if (remainingNs <= 0) {
                var _ = interruptCall(Initiator.TARGET);
            } else if (isOpen) {
                context.loop().scheduleAction(remainingNs, () -> member.pauses.runAction(this::checkTimeout));
            }
        }

        /** Returns whether the call was still open. */
        boolean interruptCall(Initiator initiator) {
            if (!isOpen) {
                return false;
            }
            closeCall();
            int workflow = context.plan().getWorkflowOfStep(grant.step).index();
            crossAgents(() -> {
                long ageNs = context.getTimeNs() - startNs;
                context.recordHostEvent(
                        process.sender,
                        new ConnectionEnded(
                                process.sender, member.id, false, initiator, RequestState.PENDING, "call", ageNs));
                context.recordHostEvent(
                        process.sender, new CallsInterrupted(process.sender, member.id, Map.of(workflow, ageNs)));
            });
            return true;
        }

        private void closeCall() {
            if (isOpen && design.architecture() == Architecture.OPEN_CALLS) {
                grant.lease.extendUntil(context.getTimeNs());
            }
            isOpen = false;
        }
    }
}
