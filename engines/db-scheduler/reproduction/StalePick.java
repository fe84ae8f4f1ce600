import com.github.kagkarlsson.scheduler.Scheduler;
import com.github.kagkarlsson.scheduler.SchedulerClient;
import com.github.kagkarlsson.scheduler.SchedulerName;
import com.github.kagkarlsson.scheduler.task.Task;
import com.github.kagkarlsson.scheduler.task.helper.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.postgresql.ds.PGSimpleDataSource;

// Shows that db-scheduler's default polling can run an execution that another, healthy scheduler has picked.
// Scheduler A stalls between picking step 0 and reading the row again. B revives the task, runs step 0 and begins step 1.
// A then reads the row of step 1, and runs that too. Exits 1 if step 1 ran twice.
// Arguments: the JDBC URL of a database with an empty table scheduled_tasks, and optionally "lock-and-fetch" as a control.

final CompletableFuture<Boolean> stallStart = new CompletableFuture<>();
final CompletableFuture<Boolean> lastStepStart = new CompletableFuture<>();
final CompletableFuture<Boolean> lastStepRepeat = new CompletableFuture<>();

final Task<Integer> task = Tasks.custom("workflow", Integer.class)
        .onDeadExecutionRevive()
        .execute((instance, context) -> {
            IO.println("step %d runs on %s; the row is picked by %s"
                    .formatted(instance.getData(), Thread.currentThread().getName(), context.getExecution().pickedBy));
            if (instance.getData() == 0) {
                return (result, operations) -> operations.reschedule(result, Instant.now(), 1);
            }
            if (!lastStepStart.complete(true)) {
                lastStepRepeat.complete(true);
            }
            lastStepRepeat.completeOnTimeout(false, 5, TimeUnit.SECONDS).join();
            return (_, operations) -> operations.remove();
        });

void main(String[] arguments) throws Exception {
    boolean locksAndFetches = List.of(arguments).contains("lock-and-fetch");
    PGSimpleDataSource database = new PGSimpleDataSource();
    database.setUrl(arguments[0]);
    SchedulerClient.Builder.create(database, task).build().scheduleIfNotExists(task.instance("1", 0), Instant.now());
    startScheduler("A", createStallingSource(database), locksAndFetches);
    stallStart.join();
    startScheduler("B", database, locksAndFetches);
    boolean hasRepeated = lastStepRepeat.join();
    IO.println(hasRepeated ? "DUPLICATE: step 1 is running twice" : "step 1 ran once");
    System.exit(hasRepeated ? 1 : 0);
}

Scheduler startScheduler(String name, DataSource database, boolean locksAndFetches) {
    var builder = Scheduler.create(database, task)
            .schedulerName(new SchedulerName.Fixed(name))
            .executorService(Executors.newCachedThreadPool(Thread.ofPlatform().name(name).factory()))
            .pollingInterval(Duration.ofMillis(100))
            .heartbeatInterval(Duration.ofMillis(500));
    Scheduler scheduler = (locksAndFetches ? builder.pollUsingLockAndFetch(0.5, 1) : builder).build();
    scheduler.start();
    return scheduler;
}

/** Stalls, as a paused process would, from the commit of the first pick until step 1 has begun. */
DataSource createStallingSource(DataSource database) {
    return new PGSimpleDataSource() {
        @Override
        public Connection getConnection() throws SQLException {
            if (stallStart.isDone()) {
                lastStepStart.join();
            }
            Connection connection = database.getConnection();
            AtomicBoolean hasPicked = new AtomicBoolean();
            InvocationHandler handler = (_, method, values) -> {
                Object result = method.invoke(connection, values);
                if (method.getName().equals("prepareStatement")) {
                    hasPicked.compareAndSet(false, values[0].toString().matches("(?is).*update .* set .*picked_by.*"));
                } else if (method.getName().equals("close") && hasPicked.get() && stallStart.complete(true)) {
                    lastStepStart.join();
                }
                return result;
            };
            return (Connection) java.lang.reflect.Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {Connection.class}, handler);
        }
    };
}
