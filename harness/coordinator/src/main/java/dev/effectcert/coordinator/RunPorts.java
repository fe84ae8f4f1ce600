package dev.effectcert.coordinator;

import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.coordinator.task.WorkResult;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.transport.Address;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What the {@link TaskCoordinator} needs of one run. No method blocks, and a failed call is repeated. */
interface RunPorts {
    /** Installs the build on {@code agent}, and gives it the run's description. */
    CompletableFuture<?> assignRun(Address agent);

    CompletableFuture<List<StreamSeal>> fenceStreams(TaskRecord task);

    CompletableFuture<List<WorkResult>> judgeTask(TaskRecord task);
}
