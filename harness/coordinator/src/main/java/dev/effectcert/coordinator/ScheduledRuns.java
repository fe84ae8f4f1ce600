package dev.effectcert.coordinator;

import dev.effectcert.agent.api.task.WorkItems;
import dev.effectcert.coordinator.task.JobDurations;
import dev.effectcert.coordinator.task.ScheduledRun;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.experiment.MemberEnumerator;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.registry.RunRegistration;
import java.time.Duration;
import java.util.List;

/** Derives from a run's plan what the scheduler needs. */
final class ScheduledRuns {
    // Agents stop waiting for an engine after a few progress timeouts, so this many without a change mean a hung agent.
    private static final int PROGRESS_TIMEOUTS_PER_STALL = 10;

    private ScheduledRuns() {}

    static ScheduledRun planRun(RunRegistration registration, Plan plan, RunFiles files, Duration outageTimeout) {
        RunDescription run = registration.description();
        return new ScheduledRun(
                        run.runId(),
                        files.getTeam(),
                        registration.submittedAt(),
                        WorkItems.planItems(run, plan),
                        plan.getGroups().stream().map(HostGroup::hostCount).toList(),
                        chooseLoadPolicy(plan, files),
                        computeStallTimeout(plan).plus(outageTimeout))
                .withServices(!plan.getManifest().services().isEmpty())
                .withDurations(JobDurations.fromPlan(plan));
    }

    /** Returns a run that has no work, and so needs no plan that this version can execute. */
    static ScheduledRun createAborted(RunRegistration registration, RunFiles files, String cause) {
        return new ScheduledRun(
                        registration.description().runId(),
                        files.getTeam(),
                        registration.submittedAt(),
                        List.of(),
                        List.of(),
                        ScheduledRun.LoadPolicy.PAUSES_OWN_CELLS,
                        Duration.ZERO)
                .withAbort(cause);
    }

    /** Scenarios are few, and the load would disturb them. On one machine, the wait for a long experiment would delay all others. */
    private static ScheduledRun.LoadPolicy chooseLoadPolicy(Plan plan, RunFiles files) {
        if (plan.hasOnlyScenarios()) {
            return ScheduledRun.LoadPolicy.AFTER_CELLS;
        }
        return files.isInLab() && !RunSizes.isSmall(plan.getStepCount())
                ? ScheduledRun.LoadPolicy.EXCLUSIVE
                : ScheduledRun.LoadPolicy.PAUSES_OWN_CELLS;
    }

    private static Duration computeStallTimeout(Plan plan) {
        Manifest manifest = plan.getManifest();
        return manifest.services().stream()
                .map(ServiceSpec::startTimeout)
                .reduce(manifest.host().startTimeout(), Duration::plus)
                .plus(plan.getProgressTimeout().plus(plan.getOverrunTime()).multipliedBy(PROGRESS_TIMEOUTS_PER_STALL))
                .plus(plan.getLiveOwnerHold()
                        .multipliedBy(manifest.hasSeveralMembers() ? 2L * MemberEnumerator.MAX_LATER_PAUSE_COUNT : 0))
                .plus(plan.getDrainDeadline())
                .plus(plan.getTotalQuiet());
    }
}
