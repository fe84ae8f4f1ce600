package dev.effectcert.coordinator;

import dev.effectcert.agent.api.Progress;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.protocol.config.Durations;
import dev.effectcert.witness.WitnessClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Takes a registered run to its seals: through every phase or, once it is aborted, by force. Confined to the run's thread. */
record RunSealer(
        CoordinatorContext context,
        RunDescription run,
        String scheduleDigest,
        Placement placement,
        RunFiles files,
        AgentGroup agents,
        WitnessClient witness,
        ProgressReporter reporter) {
    // The largest build by default, at about 3 MiB a second.
    private static final Duration INSTALL_TIMEOUT = Duration.ofMinutes(20);

    List<StreamSeal> sealEvidence(PhaseDriver driver) throws IOException, InterruptedException {
        Optional<Checkpoint> checkpoint = Checkpoint.loadFrom(context.registry(), run.runId());
        Optional<Progress.Failure> storedAbortCause = checkpoint.map(Checkpoint::abortCause);
        if (storedAbortCause.isPresent()) {
            return abortRun(storedAbortCause.get());
        }
        try {
            if (checkpoint.isEmpty()) {
                if (files.hasStarted()) {
                    // The records of two executions under one id would show each step twice.
                    throw new RunAbortedException("the run had started before the lab was restored from older disks");
                }
                new CellAgents(agents, run::isCellAgent, this::fenceStreams)
                        .assignAgents(group -> assignAgents(group, INSTALL_TIMEOUT));
                new Checkpoint(null).storeIn(context.registry(), context.epoch(), run.runId());
            }
            files.recordStart();
            return addRecoveredSeals(driver.driveToSeal());
        } catch (RunAbortedException e) {
            return abortRun(e.getFailure());
        }
    }

    /** Ends the streams of {@code droppedAgents}, which may still be running. Idempotent. */
    void fenceStreams(List<Integer> droppedAgents) throws InterruptedException {
        var _ = recoverStreams(run.listStreams().stream()
                .filter(stream -> droppedAgents.contains(stream.agent()))
                .toList());
    }

    /** Repeats a fence that failed at the seal, so that a writer that still runs acknowledges nothing after the export. */
    void fenceUnsealedStreams(List<StreamSeal> seals) throws InterruptedException {
        var _ = addRecoveredSeals(seals);
    }

    void assignAgents(AgentGroup group, Duration installTimeout) throws InterruptedException {
        long deadlineNs = System.nanoTime() + installTimeout.toNanos();
        while (true) {
            List<Optional<String>> buildDirectories =
                    group.callAll(agent -> files.installBuild(placement.agents().get(agent.getIndex())));
            if (buildDirectories.stream().allMatch(Optional::isPresent)) {
                group.sendToAll(agent -> {
                    String buildDirectory =
                            buildDirectories.get(group.agents().indexOf(agent)).orElseThrow();
                    agent.getClient()
                            .assignRun(placement.createAssignment(
                                    run, scheduleDigest, agent.getIndex(), buildDirectory, context.outageTimeout()));
                });
                return;
            }
            if (files.isCancelled()) {
                throw new RunAbortedException(RunAbortedException.CANCELLATION);
            }
            if (System.nanoTime() - deadlineNs > 0) {
                List<Integer> lateAgents = IntStream.range(0, buildDirectories.size())
                        .filter(index -> buildDirectories.get(index).isEmpty())
                        .mapToObj(index -> group.agents().get(index).getIndex())
                        .toList();
                throw new RunAbortedException(
                        "agents " + lateAgents + " did not install the build within "
                                + Durations.format(installTimeout),
                        lateAgents);
            }
        }
    }

    /** Returns the seals that can be had. The judge reports each stream that has none, or that had to be recovered. */
    private List<StreamSeal> abortRun(Progress.Failure cause) throws InterruptedException {
        // Witness nodes do not check epochs, so this write is what stops a deposed coordinator from fencing streams.
        new Checkpoint(cause).storeIn(context.registry(), context.epoch(), run.runId());
        reporter.reportStage("aborting");
        String harnessFailure = cause.kind() == Progress.Failure.Kind.HARNESS ? cause.message() : null;
        List<StreamSeal> seals = new ArrayList<>();
        agents.excludeSilent()
                .callAvailable(agent -> agent.getClient().forceSeal(harnessFailure))
                .forEach(seals::addAll);

        return addRecoveredSeals(seals);
    }

    private List<StreamSeal> addRecoveredSeals(List<StreamSeal> seals) throws InterruptedException {
        List<StreamId> openStreams = new ArrayList<>(run.listStreams());
        openStreams.removeAll(seals.stream().map(StreamSeal::stream).collect(Collectors.toSet()));
        return Stream.concat(seals.stream(), recoverStreams(openStreams).stream())
                .toList();
    }

    private List<StreamSeal> recoverStreams(List<StreamId> streams) throws InterruptedException {
        Duration timeout = context.outageTimeout();
        return ParallelCalls.callTargets(
                        streams, timeout, stream -> witness.recoverStream(run.runId(), stream, timeout))
                .stream()
                .filter(recovery -> recovery.state() == Future.State.SUCCESS)
                .map(Future::resultNow)
                .toList();
    }
}
