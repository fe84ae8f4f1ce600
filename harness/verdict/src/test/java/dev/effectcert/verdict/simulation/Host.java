package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.simulation.Grant.Delivery;
import dev.effectcert.verdict.simulation.Incidents.Exposure;
import java.util.ArrayList;
import java.util.List;

/** An agent's supervisor of one host: it starts incarnations, checks their health and notices their exits. */
final class Host {
    static final long MAX_EXIT_DETECTION_MS = 100;

    private static final int CHECKS_PER_STALL_THRESHOLD = 3;

    final HostNetwork network;
    /** Whether a fault is active. A host is under one fault at a time. */
    boolean isReserved;

    private final Context context;
    private final int index;
    private final StoreServer server;
    private final Gateway gateway;
    private final List<Delivery> outbox = new ArrayList<>();
    private int incarnation;
    private Worker worker;
    private boolean isReady;
    private long stallStartNs;

    Host(Context context, int index, StoreServer server, Gateway gateway) {
        this.context = context;
        this.index = index;
        this.server = server;
        this.gateway = gateway;
        network = new HostNetwork(context);
        // A long poll for work looks like a grant whose reply is late.
        if (context.design().healthLatencyNs() > 0 || context.design().usesLongPolls()) {
            context.truth().incidents.addIncident(Exposure.NOISE, index, 0, Long.MAX_VALUE);
        }
    }

    Worker getWorker() {
        return worker;
    }

    boolean isReady() {
        return isReady && worker.process.isAlive();
    }

    boolean acceptsRequests() {
        return isReady() && !worker.isStopping();
    }

    /** The engine may claim steps before the first health check succeeds. */
    void startProcess(Runnable onReady) {
        var process = new HostProcess(context, new Sender(index, ++incarnation));
        context.recordHostEvent(process.sender, new HostStarting(process.sender));
        worker = new Worker(context, process, network, server, gateway, outbox);
        process.scheduleAction(context.random().drawDelayNs(30, 800), () -> {
            worker.startWorker();
            process.scheduleAction(context.random().drawDelayNs(1, 100), () -> {
                context.recordHostEvent(process.sender, new HostReady(process.sender));
                isReady = true;
                stallStartNs = context.getTimeNs();
                checkHealth(worker);
                onReady.run();
            });
        });
    }

    /** Records the exit of the current process some time after it happens, and then runs {@code onRecorded}. */
    void watchExit(boolean isRequested, Runnable onRecorded) {
        Sender sender = worker.process.sender;
        worker.process.addExitListener(() -> context.loop()
                .scheduleAction(context.random().drawDelayNs(0.5, MAX_EXIT_DETECTION_MS), () -> {
                    recordStall(sender);
                    isReady = false;
                    context.recordHostEvent(sender, new HostExited(sender, 137, isRequested));
                    onRecorded.run();
                }));
    }

    private void checkHealth(Worker checked) {
        context.loop().scheduleAction(context.getStallThresholdNs() / CHECKS_PER_STALL_THRESHOLD, () -> {
            long sentNs = context.getTimeNs();
            checked.process.scheduleAction(context.design().healthLatencyNs(), () -> {
                if (!checked.isStopping() || context.design().isHealthyWhileDraining()) {
                    recordStall(checked.process.sender);
                    stallStartNs = Math.max(sentNs, stallStartNs);
                    checkHealth(checked);
                }
            });
        });
    }

    private void recordStall(Sender sender) {
        long durationNs = context.getTimeNs() - stallStartNs;
        if (durationNs > context.getStallThresholdNs()) {
            context.recordHostEvent(sender, new HostStalled(sender, durationNs));
            stallStartNs += durationNs;
        }
    }
}
