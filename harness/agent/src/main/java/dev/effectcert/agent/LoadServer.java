package dev.effectcert.agent;

import dev.effectcert.experiment.workload.LoadService;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonServer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Lets the other members of each main task call the {@link LoadService} that this agent has for it. Thread-safe. */
final class LoadServer {
    record BatchRequest(String taskRunId, int member, int requestIndex) {}

    record Batch(List<Integer> positions) {}

    record AnchorRequest(String taskRunId, LoadService.AnchorSignal signal) {}

    static final Endpoint<BatchRequest, Batch> TAKE_BATCH =
            new Endpoint<>("/load/v1/take-batch", BatchRequest.class, Batch.class);
    static final Endpoint<AnchorRequest, Empty> SIGNAL_ANCHOR =
            new Endpoint<>("/load/v1/signal-anchor", AnchorRequest.class, Empty.class);
    static final Endpoint<String, LoadService.FaultState> GET_FAULT_STATE =
            new Endpoint<>("/load/v1/get-fault-state", String.class, LoadService.FaultState.class);

    private final Map<String, LoadService> servicesByTaskRunId = new ConcurrentHashMap<>();

    /** Adds the routes to {@code server}. */
    LoadServer(JsonServer server) {
        server.addRoute(
                TAKE_BATCH,
                request ->
                        new Batch(getService(request.taskRunId()).takeBatch(request.member(), request.requestIndex())));
        server.addRoute(SIGNAL_ANCHOR, request -> {
            getService(request.taskRunId()).signalAnchor(request.signal());
            return Empty.INSTANCE;
        });
        server.addRoute(GET_FAULT_STATE, taskRunId -> getService(taskRunId).getFaultState());
    }

    void addService(String taskRunId, LoadService service) {
        servicesByTaskRunId.put(taskRunId, service);
    }

    void removeService(String taskRunId) {
        servicesByTaskRunId.remove(taskRunId);
    }

    private LoadService getService(String taskRunId) {
        LoadService service = servicesByTaskRunId.get(taskRunId);
        if (service == null) {
            throw new HttpStatusException(404, "task " + taskRunId + " has no load on this agent");
        }
        return service;
    }
}
