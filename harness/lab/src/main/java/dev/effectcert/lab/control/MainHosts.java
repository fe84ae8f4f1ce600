package dev.effectcert.lab.control;

import dev.effectcert.coordinator.TaskStore;
import dev.effectcert.coordinator.task.HostPlacement;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.lab.queue.RunRecord;
import java.util.Map;
import java.util.Optional;

/** Where the scheduler has placed the runs' main work. Thread-safe. */
record MainHosts(TaskStore tasks) {
    Optional<TaskRecord> findLatestTask(RunRecord run) {
        return tasks.listTasks(run.getId()).reversed().stream()
                .filter(TaskRecord::hasMainWork)
                .findFirst();
    }

    /** Returns the hosts of {@code task} by the addresses of their agents. An agent with only the services has 0. */
    static Map<String, Integer> countHosts(RunRecord run, TaskRecord task) {
        return HostPlacement.countHostsByAgent(run.spec().groupSizes(), task.members(), task.hasServiceAgent());
    }
}
