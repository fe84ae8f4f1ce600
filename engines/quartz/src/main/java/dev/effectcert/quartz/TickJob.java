package dev.effectcert.quartz;

import dev.effectcert.adapter.Ticks;
import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.sdk.GatewayClient;
import java.util.TimeZone;
import org.quartz.CronScheduleBuilder;
import org.quartz.Job;
import org.quartz.JobBuilder;
import org.quartz.JobDetail;
import org.quartz.JobExecutionContext;
import org.quartz.ObjectAlreadyExistsException;
import org.quartz.Scheduler;
import org.quartz.SchedulerException;
import org.quartz.Trigger;
import org.quartz.TriggerBuilder;

/** Runs one tick of a schedule. The job's name is the schedule's id. */
record TickJob(GatewayClient gateway) implements Job {
    /** Schedules the job with a cron trigger, unless Quartz already has it. */
    static void scheduleTicks(Scheduler scheduler, RecurringSchedule schedule) throws SchedulerException {
        JobDetail job = JobBuilder.newJob(TickJob.class)
                .withIdentity(schedule.scheduleId())
                .usingJobData(JobArguments.encodeArgument(schedule))
                .requestRecovery()
                .build();
        Trigger trigger = TriggerBuilder.newTrigger()
                .withIdentity(schedule.scheduleId())
                .withSchedule(CronScheduleBuilder.cronSchedule(Ticks.formatCronExpression(schedule))
                        .inTimeZone(TimeZone.getTimeZone(schedule.timeZone())))
                .build();
        try {
            scheduler.scheduleJob(job, trigger);
        } catch (ObjectAlreadyExistsException _) {
            // The schedule was created again.
        }
    }

    @Override
    public void execute(JobExecutionContext context) {
        Ticks.runTick(
                gateway,
                JobArguments.decodeArgument(context, RecurringSchedule.class),
                context.getScheduledFireTime().toInstant());
    }
}
