package dev.effectcert.plan;

import java.util.List;

/** The content of a bundle's {@code schedule.json}. Stored files must stay readable, so a new field needs a default. */
record ScheduleFile(
        PlanSettings settings,
        List<HostGroup> groups,
        List<Race> races,
        List<Race> controlRaces,
        List<Scenario> scenarios,
        List<List<Scenario>> spareRounds,
        List<Fault> faults,
        WorkflowColumns workflows) {

    static ScheduleFile fromSchedule(PlanSettings settings, Schedule schedule) {
        return new ScheduleFile(
                settings,
                schedule.groups(),
                schedule.races(),
                schedule.controlRaces(),
                schedule.scenarios(),
                schedule.spareRounds(),
                schedule.faults(),
                WorkflowColumns.fromWorkflows(schedule.workflows()));
    }

    Schedule toSchedule() {
        return new Schedule(groups, races, controlRaces, scenarios, spareRounds, faults, workflows.toWorkflows());
    }
}
