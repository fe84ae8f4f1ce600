package dev.effectcert.dbscheduler;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.github.kagkarlsson.scheduler.task.helper.ScheduleAndData;
import com.github.kagkarlsson.scheduler.task.schedule.CronSchedule;
import com.github.kagkarlsson.scheduler.task.schedule.Schedule;
import dev.effectcert.adapter.Ticks;
import dev.effectcert.protocol.RecurringSchedule;
import java.time.ZoneId;

/** The task data of a schedule's execution. */
record ScheduleData(RecurringSchedule definition) implements ScheduleAndData {
    @Override
    @JsonIgnore
    public Schedule getSchedule() {
        return new CronSchedule(Ticks.formatCronExpression(definition), ZoneId.of(definition.timeZone()));
    }

    @Override
    @JsonIgnore
    public Object getData() {
        return definition;
    }
}
