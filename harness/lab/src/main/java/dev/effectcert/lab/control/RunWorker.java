package dev.effectcert.lab.control;

import dev.effectcert.coordinator.CrashCounter;
import dev.effectcert.coordinator.MemoryMonitor;
import dev.effectcert.coordinator.Placement;
import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.coordinator.SharedJudge;
import dev.effectcert.coordinator.StaleEpochException;
import dev.effectcert.coordinator.task.RunActivity;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.lab.agent.RunDirectories;
import dev.effectcert.lab.api.Build;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.queue.Allocation;
import dev.effectcert.lab.queue.RunPlans;
import dev.effectcert.lab.queue.RunSpec;
import dev.effectcert.plan.Plan;
import dev.effectcert.registry.RegistryRefusedException;
import dev.effectcert.registry.RegistryUnavailableException;
import dev.effectcert.registry.RunRegistration;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.NoResponseException;
import dev.effectcert.verdict.text.Messages;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes one admitted run to its end. Confined to the run's thread, except for the getters. */
final class RunWorker {
    private static final Logger LOG = LoggerFactory.getLogger(RunWorker.class);
    private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(1);

    private static final Duration CRASH_RETRY_DELAY = Duration.ofMinutes(10);
    // More than the attempts after which a judgment that throws is abandoned, which still gives a verdict.
    private static final int MAX_FAILURE_COUNT = CrashCounter.LIMIT + 2;

    private final LabContext lab;
    private final RunSpec spec;
    private final Allocation allocation;
    private volatile RunProgress progress = RunProgress.STARTING;
    private volatile @Nullable String problem;
    private volatile @Nullable String taskProblem;

    private int failureCount;

    RunWorker(LabContext lab, RunSpec spec, Allocation allocation) {
        this.lab = lab;
        this.spec = spec;
        this.allocation = allocation;
    }

    RunProgress getProgress() {
        return progress;
    }

    @Nullable
    String getProblem() {
        return Stream.of(problem, taskProblem)
                .filter(Objects::nonNull)
                .findFirst()
                .or(() -> lab.tasks().getSnapshot().findActivity(spec.runId()).map(RunActivity::waitReason))
                .orElse(null);
    }

    /** Returns when the run is finished or the epoch has ended. */
    void finishRun() {
        try {
            for (Duration delay = FIRST_RETRY_DELAY;
                    !attemptRun() && lab.session().isOpen();
                    delay = Collections.min(List.of(delay.multipliedBy(2), MAX_RETRY_DELAY))) {
                Thread.sleep(delay);
            }
        } catch (InterruptedException _) {
            LOG.info("Run {} is left to the next epoch in stage {}", spec.runId(), progress.stage());
        }
    }

    private boolean attemptRun() throws InterruptedException {
        try {
            executeOrRejectRun();
        } catch (StaleEpochException _) {
            lab.session().closeSession();
        } catch (IOException | RuntimeException | Error e) {
            problem = e.toString();
            if (lab.session().isOpen()) {
                LOG.warn("Run {} failed in stage {}", spec.runId(), progress.stage(), e);
            }
        }
        return lab.store().getRun(spec.runId()).getState().isFinal();
    }

    private void executeOrRejectRun() throws IOException, InterruptedException {
        try (ScratchDirectory scratch = lab.createScratch()) {
            if (!executeRun(scratch).isPublished()) {
                // The publication may still be in transit, and only a new epoch fences it.
                lab.session().closeSession();
            }
        } catch (RunPlans.RejectedRunException e) {
            if (!rejectRun(String.valueOf(e.getMessage()))) {
                throw new IOException(e.getMessage(), e);
            }
        } catch (RuntimeException | Error e) {
            boolean isRejected = !isOutage(e)
                    && ++failureCount >= MAX_FAILURE_COUNT
                    && rejectRun("the coordinator failed in " + failureCount + " attempts to execute this run: " + e);
            if (!isRejected) {
                throw e;
            }
        }
    }

    /** An outage of a node or a disk may last any time, and is no fault of this run. */
    private static boolean isOutage(Throwable failure) {
        return failure instanceof StaleEpochException
                || failure instanceof RegistryRefusedException
                || failure instanceof RegistryUnavailableException
                || failure instanceof NoResponseException
                || failure instanceof HttpStatusException
                || failure instanceof UncheckedIOException;
    }

    /** Returns false for a run with a verdict, which must still get its files. */
    private boolean rejectRun(String cause) {
        if (lab.store().getRun(spec.runId()).completion() != null
                || lab.coordinator().registry().getVerdict(spec.runId()).isPresent()) {
            return false;
        }
        LOG.warn("Run {} is cancelled: {}", spec.runId(), cause);
        lab.store().updateRun(spec.runId(), run -> run.withRejection(Messages.abbreviateText(cause)));
        return true;
    }

    private RunResult executeRun(ScratchDirectory scratch)
            throws IOException, InterruptedException, RunPlans.RejectedRunException {
        try (PreparedRun run = prepareWithinCrashLimit(scratch)) {
            return run.execution().executeRun();
        }
    }

    private PreparedRun prepareWithinCrashLimit(ScratchDirectory scratch)
            throws IOException, InterruptedException, RunPlans.RejectedRunException {
        if (!HeapEstimate.hasLargePlan(lab.store().getProfile(spec.profileDigest()))) {
            return prepareRun(scratch);
        }
        CrashCounter counter = new CrashCounter(lab.coordinator(), CrashCounter.Task.PLANNING, spec.runId());
        boolean hasCrashed = counter.hasUnfinishedAttempt();
        if (counter.isAtLimit()) {
            String cause =
                    "several coordinators in a row ended while loading the plan of this run; their heap may be too small";
            if (lab.coordinator().registry().getRun(spec.runId()).isEmpty()) {
                throw new RunPlans.RejectedRunException(cause);
            }
            // A run that has started must still be judged. Its plan has fitted before, and may again once other runs
            // have ended.
            problem = cause;
            Thread.sleep(CRASH_RETRY_DELAY);
        }
        // After one crash the plan is loaded alone, so that no other run's crashes count against this one.
        CompletableFuture<Void> release = hasCrashed ? SharedJudge.INSTANCE.acquirePermit() : new CompletableFuture<>();
        try (MemoryMonitor _ = counter.beginMonitoredAttempt()) {
            return prepareRun(scratch);
        } finally {
            release.complete(null);
            // Only the end of the process skips this.
            counter.resetCount();
        }
    }

    private PreparedRun prepareRun(ScratchDirectory scratch)
            throws IOException, InterruptedException, RunPlans.RejectedRunException {
        Build build = lab.builds().getBuild(spec.archiveDigest());
        Optional<RunRegistration> stored = lab.coordinator().registry().getRun(spec.runId());
        RunRegistration registration = stored.orElseGet(() -> createRegistration(build));
        Plan plan = new RunPlans(lab.store(), lab.archives(), scratch)
                .loadPlan(registration.description(), stored.isPresent());
        ArchivedRunFiles files =
                new ArchivedRunFiles(lab, spec, build, plan, scratch, current -> taskProblem = current.orElse(null));
        return new PreparedRun(files, new RunExecution(lab.tasks(), registration, files, this::acceptProgress));
    }

    private record PreparedRun(ArchivedRunFiles files, RunExecution execution) implements AutoCloseable {
        @Override
        public void close() {
            execution.close();
            files.close();
        }
    }

    private void acceptProgress(RunProgress current) {
        if (!current.stage().equals(progress.stage())) {
            LOG.info("Run {} is in stage {}", spec.runId(), current.stage());
        }
        progress = current;
        problem = null;
    }

    private RunRegistration createRegistration(Build build) {
        LabConfig config = lab.config();

        RunDescription run = new RunDescription(
                        spec.runId(),
                        lab.harnessVersion(),
                        build.buildDigest(),
                        spec.submission().seed(),
                        build.manifest(),
                        RunPlans.upgradeProfile(lab.store().getProfile(spec.profileDigest())),
                        // The scheduler chooses the agents of each task.
                        /* agentCount= */ 1,
                        allocation.laneCount(),
                        config.shards().size())
                .withUpgradeFrom(lab.builds()
                        .findPreviousBuild(spec)
                        .map(RunDirectories::describePreviousBuild)
                        .orElse(null))
                .withEarlierFindings(UndecidedFindings.listFindings(lab.store(), spec.submission()));
        Placement placement = Placement.createForShards(StepTokens.generateKey(), config.listShardAddresses());
        return new RunRegistration(run, placement.encodeJson(), allocation.startedAt());
    }
}
