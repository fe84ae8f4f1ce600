import com.github.kagkarlsson.scheduler.Scheduler;
import com.github.kagkarlsson.scheduler.task.Task;
import com.github.kagkarlsson.scheduler.task.helper.Tasks;
import org.postgresql.ds.PGSimpleDataSource;

// Shows that lock-and-fetch can run an execution twice without any fault, if it picks more executions than it has threads.
// One that waits for a thread gets no heartbeat, so it is revived and picked again. Exits 1 if it ran twice.
// Arguments: the JDBC URL of a database with an empty table scheduled_tasks, and optionally "no-prefetch" as a control.

final AtomicInteger queuedRunCount = new AtomicInteger();

final Task<Void> task = Tasks.oneTime("task").execute((instance, _) -> {
    IO.println(instance.getId() + " runs on " + Thread.currentThread().getName());
    if (instance.getId().equals("slow")) {
        LockSupport.parkNanos(Duration.ofSeconds(6).toNanos());
    } else {
        queuedRunCount.incrementAndGet();
    }
});

void main(String[] arguments) throws InterruptedException {
    int pickedPerThread = List.of(arguments).contains("no-prefetch") ? 1 : 2;
    PGSimpleDataSource database = new PGSimpleDataSource();
    database.setUrl(arguments[0]);
    var builder = Scheduler.create(database, task)
            .threads(1)
            .pollUsingLockAndFetch(0.5, pickedPerThread)
            .pollingInterval(Duration.ofMillis(100))
            .heartbeatInterval(Duration.ofMillis(500));
    Scheduler first = builder.build();
    first.scheduleIfNotExists(task.instance("slow"), Instant.now());
    first.scheduleIfNotExists(task.instance("queued"), Instant.now());
    first.start();
    Thread.sleep(Duration.ofSeconds(1));
    builder.build().start();
    Thread.sleep(Duration.ofSeconds(7));
    IO.println("the queued execution ran " + queuedRunCount + " time(s)");
    System.exit(queuedRunCount.get() > 1 ? 1 : 0);
}
