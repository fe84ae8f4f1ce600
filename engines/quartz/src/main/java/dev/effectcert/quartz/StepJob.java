package dev.effectcert.quartz;

import dev.effectcert.adapter.Progress;
import dev.effectcert.adapter.StepBody;
import dev.effectcert.adapter.StepTable;
import dev.effectcert.sdk.GatewayClient;
import dev.effectcert.sdk.Threads;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.quartz.Job;
import org.quartz.JobBuilder;
import org.quartz.JobDetail;
import org.quartz.JobExecutionContext;
import org.quartz.JobExecutionException;
import org.quartz.JobPersistenceException;
import org.quartz.ObjectAlreadyExistsException;
import org.quartz.Scheduler;
import org.quartz.SchedulerException;
import org.quartz.SimpleScheduleBuilder;
import org.quartz.Trigger;
import org.quartz.TriggerBuilder;
import org.slf4j.LoggerFactory;

/** Runs one step and schedules the next. */
record StepJob(GatewayClient gateway, StepTable steps) implements Job {
    /** A step is the first firing of its trigger. The second lies beyond the end of any run. */
    private static final Duration REPEAT_INTERVAL = Duration.ofDays(90 * 365);

    /** Schedules the step of {@code progress} for {@code fireTime}, unless Quartz already has its job. */
    static void scheduleStep(Scheduler scheduler, String workflowId, Progress progress, Instant fireTime)
            throws SchedulerException {
        StepKey key = new StepKey(workflowId, progress.stepIndex());
        JobDetail job = JobBuilder.newJob(StepJob.class)
                .withIdentity(key.toJobKey())
                .usingJobData(JobArguments.encodeArgument(progress))
                .requestRecovery()
                .build();
        Trigger trigger = TriggerBuilder.newTrigger()
                .withIdentity(key.toTriggerKey())
                .startAt(Date.from(fireTime))
                .withSchedule(SimpleScheduleBuilder.simpleSchedule()
                        .withIntervalInMilliseconds(REPEAT_INTERVAL.toMillis())
                        .repeatForever())
                .build();
        try {
            scheduler.scheduleJob(job, trigger);
        } catch (ObjectAlreadyExistsException _) {
            // The workflow was submitted again, or the previous step was recovered.
        }
    }

    @Override
    public void execute(JobExecutionContext context) throws JobExecutionException {
        StepKey key = StepKey.fromJobKey(context.getJobDetail().getKey());
        Progress next = JobArguments.decodeArgument(context, Progress.class).advanceStep();
        try {
            StepBody.runStep(
                    gateway,
                    steps.loadStep(key.workflowId(), key.stepIndex()),
                    key.getLogicalId(context.getScheduledFireTime().toInstant()));
            if (!next.isCompleted()) {
                scheduleSuccessor(context.getScheduler(), key, next);
            }
        } catch (SchedulerException | RuntimeException e) {
            // Quartz's only retry has no delay of its own.
            Threads.sleep(QuartzNode.DATABASE_RETRY_INTERVAL);
            throw new JobExecutionException(e, /* refireImmediately= */ true);
        }
    }

    /** Retries by itself, because a refire of the job would send the effect again. */
    private static void scheduleSuccessor(Scheduler scheduler, StepKey key, Progress next) throws SchedulerException {
        while (true) {
            try {
                scheduleStep(scheduler, key.workflowId(), next, next.computeDueTime());
                return;
            } catch (JobPersistenceException e) {
                LoggerFactory.getLogger(StepJob.class)
                        .warn("Cannot schedule the successor of {}: {}", key, e.toString());
                Threads.sleep(QuartzNode.DATABASE_RETRY_INTERVAL);
            }
        }
    }
}
