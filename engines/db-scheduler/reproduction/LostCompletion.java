import com.github.kagkarlsson.scheduler.Scheduler;
import com.github.kagkarlsson.scheduler.task.Task;
import com.github.kagkarlsson.scheduler.task.helper.Tasks;
import org.postgresql.ds.PGSimpleDataSource;

// Shows that with synchronous_commit=off, db-scheduler runs a task again that it had already removed as complete.
// PostgreSQL is crashed as soon as a task is gone from the table, and loses the commits that were still in memory.
// Exits 1 if one of five tasks ran twice. With synchronous_commit=on, none does.
// Arguments: the JDBC URL of a database with an empty table scheduled_tasks, and a command that crashes and restarts it.

final Map<String, Integer> runCounts = new ConcurrentHashMap<>();

final Task<Void> task = Tasks.oneTime("payment").execute((instance, _) -> {
    IO.println("task %s: run %d".formatted(instance.getId(), runCounts.merge(instance.getId(), 1, Integer::sum)));
});

void main(String[] arguments) throws Exception {
    PGSimpleDataSource database = new PGSimpleDataSource();
    database.setUrl(arguments[0]);
    Scheduler scheduler = Scheduler.create(database, task)
            .pollingInterval(Duration.ofMillis(100))
            .heartbeatInterval(Duration.ofMillis(200))
            .build();
    scheduler.start();
    for (int index = 0; index < 5; index++) {
        String id = Integer.toString(index);
        // The delay lets the insertion reach the disk.
        scheduler.scheduleIfNotExists(task.instance(id), Instant.now().plusSeconds(1));
        awaitRemoval(scheduler, id);
        IO.println("task %s is complete; crashing the database".formatted(id));
        new ProcessBuilder(List.of(arguments).subList(1, arguments.length))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
        awaitRemoval(scheduler, id);
        if (runCounts.get(id) > 1) {
            IO.println("DUPLICATE: task " + id + " ran again after its completion");
            System.exit(1);
        }
    }
    IO.println("each task ran once");
    System.exit(0);
}

void awaitRemoval(Scheduler scheduler, String id) throws InterruptedException {
    while (scheduler.getScheduledExecution(task.instance(id)).isPresent()) {
        Thread.sleep(5);
    }
}
