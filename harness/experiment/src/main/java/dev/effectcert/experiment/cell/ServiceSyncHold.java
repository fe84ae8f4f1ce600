package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.PowerEvent.SyncsHeld;
import dev.effectcert.experiment.cell.api.SyncHold;
import dev.effectcert.supervisor.disk.VolatileDisks;
import dev.effectcert.supervisor.engine.Service;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Holds the syncs on the services' volatile disks, from a task of its own. Thread-safe. */
final class ServiceSyncHold implements SyncHold {

    private final CompletableFuture<Boolean> releaseRequest = new CompletableFuture<>();
    private final CompletableFuture<?> task;
    private volatile boolean isInEffect;

    ServiceSyncHold(VolatileDisks disks, List<Service> services, Recorder recorder, TaskScope tasks) {
        List<String> names = services.stream().map(Service::getProcessName).toList();
        task = tasks.forkTask(() -> {
            names.forEach(disks::holdSyncs);
            recorder.recordEvent(new SyncsHeld());
            isInEffect = true;
            Waits.awaitResult(releaseRequest);
            names.forEach(disks::releaseSyncs);
        });
    }

    @Override
    public boolean isInEffect() {
        return isInEffect;
    }

    @Override
    public boolean releaseSyncs() {
        releaseRequest.complete(true);
        return task.isDone();
    }
}
