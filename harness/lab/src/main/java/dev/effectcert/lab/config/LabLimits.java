package dev.effectcert.lab.config;

import java.time.Duration;
import java.util.Map;

/**
 * The limits and timeouts of a lab.
 *
 * @param buildMib the size of an uploaded archive, and of its extracted files
 * @param storageMibPerTeam the size of a team's stored builds and results, above which its requests are refused
 * @param buildRetention how long after its last upload a build is kept if no queued or running run needs it
 * @param runDuration the longest estimated duration of a run that is accepted
 * @param runCoreHours likewise, its highest estimated cost
 * @param byTeam other values of these two for some teams
 * @param reruns how many times a submission is queued again after {@code runner_blocked}
 * @param leaseTimeout how long the active coordinator may miss renewals before a standby takes over
 * @param outageTimeout how long an agent or a witness majority may be unavailable before a run is aborted
 */
public record LabLimits(
        int buildMib,
        int storageMibPerTeam,
        Duration buildRetention,
        int queuedRunsPerTeam,
        Duration runDuration,
        double runCoreHours,
        Map<String, RunLimits> byTeam,
        int reruns,
        Duration leaseTimeout,
        Duration outageTimeout) {
    public static final LabLimits DEFAULT = new LabLimits(
            2048,
            20_480,
            Duration.ofDays(1),
            100,
            Duration.ofHours(2),
            20,
            Map.of(),
            2,
            Duration.ofSeconds(10),
            Duration.ofMinutes(1));

    public long getBuildBytes() {
        return (long) buildMib << 20;
    }

    public long getStorageBytesPerTeam() {
        return (long) storageMibPerTeam << 20;
    }
}
