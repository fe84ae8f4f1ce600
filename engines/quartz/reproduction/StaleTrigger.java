import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.quartz.Job;
import org.quartz.JobBuilder;
import org.quartz.JobExecutionContext;
import org.quartz.JobPersistenceException;
import org.quartz.Scheduler;
import org.quartz.SimpleScheduleBuilder;
import org.quartz.TriggerBuilder;
import org.quartz.TriggerKey;
import org.quartz.impl.DirectSchedulerFactory;
import org.quartz.impl.jdbcjobstore.JobStoreTX;
import org.quartz.impl.jdbcjobstore.PostgreSQLDelegate;
import org.quartz.simpl.SimpleThreadPool;
import org.quartz.spi.OperableTrigger;
import org.quartz.utils.ConnectionProvider;
import org.quartz.utils.DBConnectionManager;

// Shows that a Quartz cluster with default locking can fire one scheduled time of a repeating trigger twice.
// Node A stalls for 3 s after reading the trigger, which is less than any timeout. B fires it, and then A fires its stale copy.
// Exits 1 if the job ran twice.
// Arguments: the JDBC URL of a database with Quartz's empty tables, and optionally "within-lock" as a control.

static final AtomicInteger RUN_COUNT = new AtomicInteger();
static final CompletableFuture<Boolean> FIRST_RUN = new CompletableFuture<>();
final CompletableFuture<Boolean> stallStart = new CompletableFuture<>();

public static class CountingJob implements Job {
    @Override
    public void execute(JobExecutionContext context) {
        IO.println(context.getScheduledFireTime().toInstant() + " fires as " + context.getFireInstanceId());
        RUN_COUNT.incrementAndGet();
        FIRST_RUN.complete(true);
    }
}

public class StallingStore extends JobStoreTX {
    @Override
    protected OperableTrigger retrieveTrigger(Connection connection, TriggerKey key) throws JobPersistenceException {
        OperableTrigger trigger = super.retrieveTrigger(connection, key);
        if (stallStart.complete(true)) {
            LockSupport.parkNanos(Duration.ofSeconds(3).toNanos());
        }
        return trigger;
    }

    /** Two schedulers of one process need different names, but the nodes of a cluster store the same one. */
    @Override
    public void setInstanceName(String schedulerName) {
        super.setInstanceName("cluster");
    }
}

record Database(String url) implements ConnectionProvider {
    @Override
    public Connection getConnection() throws SQLException {
        return DriverManager.getConnection(url);
    }

    @Override
    public void initialize() {}

    @Override
    public void shutdown() {}
}

void main(String[] arguments) throws Exception {
    boolean acquiresWithinLock = List.of(arguments).contains("within-lock");
    DBConnectionManager.getInstance().addConnectionProvider("database", new Database(arguments[0]));
    startNode("A", acquiresWithinLock)
            .scheduleJob(
                    JobBuilder.newJob(CountingJob.class).build(),
                    TriggerBuilder.newTrigger().withSchedule(SimpleScheduleBuilder.repeatHourlyForever()).build());
    stallStart.join();
    startNode("B", acquiresWithinLock);
    FIRST_RUN.join();
    Thread.sleep(Duration.ofSeconds(5));
    IO.println("the job ran " + RUN_COUNT + " time(s)");
    System.exit(RUN_COUNT.get() > 1 ? 1 : 0);
}

Scheduler startNode(String name, boolean acquiresWithinLock) throws Exception {
    JobStoreTX store = new StallingStore();
    store.setDataSource("database");
    store.setDriverDelegateClass(PostgreSQLDelegate.class.getName());
    store.setIsClustered(true);
    store.setAcquireTriggersWithinLock(acquiresWithinLock);
    DirectSchedulerFactory factory = DirectSchedulerFactory.getInstance();
    factory.createScheduler(name, name, new SimpleThreadPool(1, Thread.NORM_PRIORITY), store);
    Scheduler scheduler = factory.getScheduler(name);
    scheduler.start();
    return scheduler;
}
