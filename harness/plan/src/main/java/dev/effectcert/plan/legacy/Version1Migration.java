package dev.effectcert.plan.legacy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Race;
import dev.effectcert.plan.Schedule;
import dev.effectcert.plan.ScheduleBuilder;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * Rebuilds, in memory, the schedule of a run from bundle format 1, which stored none. This package keeps that format's
 * scenarios. The other draws are shared with {@link ScheduleBuilder} for as long as {@code Version1MigrationTest} passes.
 */
public final class Version1Migration {
    record DigestedSchedule(
            List<HostGroup> groups,
            List<Race> races,
            List<Race> controlRaces,
            List<PairScenario> scenarios,
            List<List<PairScenario>> spareRounds,
            List<Fault> faults,
            List<PlannedWorkflow> workflows) {}

    private Version1Migration() {}

    /** The plan's schedule digest is the one in the run's verdict. Whether it is certifying follows today's criteria. */
    public static Plan rebuildPlan(long seed, Profile profile, Manifest manifest) {
        // Format 1 had no race within a host that declares one executor.
        Profile drawnProfile = manifest.host().executors() > 1 ? profile : removeWithinHostRaces(profile);
        Schedule schedule = new ScheduleBuilder(seed, drawnProfile, manifest)
                .buildSchedule(
                        List.of(),
                        (groups, draft, random) -> {
                            Version1Scheduler scheduler = new Version1Scheduler(manifest, groups, draft, random);
                            return new PairSchedule(
                                    scheduler.addScenarios(profile.faults().stagedRounds()),
                                    scheduler.addSpareRounds());
                        },
                        listLoadFaultDurations(manifest.timings()));
        return Plan.fromSchedule(
                seed, profile, manifest, schedule, schedule.collectAnchoredSteps(), _ -> computeDigest(schedule));
    }

    private static String computeDigest(Schedule schedule) {
        return Sha256.digestBytes(Json.encode(new DigestedSchedule(
                schedule.groups(),
                schedule.races(),
                schedule.controlRaces(),
                schedule.pairs().scenarios(),
                schedule.pairs().spareRounds(),
                schedule.faults(),
                schedule.workflows())));
    }

    private static List<Duration> listLoadFaultDurations(Timings timings) {
        Duration takeoverTimeout = Objects.requireNonNullElse(timings.takeoverTimeout(), timings.ackTimeout());
        long overrunMs = Collections.max(List.of(takeoverTimeout, timings.ackTimeout()))
                .multipliedBy(3)
                .dividedBy(2)
                .toMillis();
        return LongStream.rangeClosed(1, 3)
                .mapToObj(thirds -> Duration.ofMillis(overrunMs * thirds / 3))
                .toList();
    }

    private static Profile removeWithinHostRaces(Profile profile) {
        ObjectNode settings = Json.MAPPER.valueToTree(profile);
        settings.withObjectProperty("races").put("withinHost", 0);
        return Json.MAPPER.convertValue(settings, Profile.class);
    }
}
