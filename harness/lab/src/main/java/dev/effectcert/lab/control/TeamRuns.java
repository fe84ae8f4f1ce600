package dev.effectcert.lab.control;

import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.lab.api.BuildHistory;
import dev.effectcert.lab.api.BuildQuery;
import dev.effectcert.lab.api.BuildSummary;
import dev.effectcert.lab.api.Estimate;
import dev.effectcert.lab.api.RunPage;
import dev.effectcert.lab.api.RunQuery;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.api.Submission;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.queue.Allocation;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunSpec;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The runs that one team's token reaches. Every API call finds its run here, so another team's run does not exist for it. */
public final class TeamRuns {
    private static final List<Outcome> OUTCOME_PRECEDENCE =
            List.of(Outcome.FAIL, Outcome.PASS, Outcome.BLOCKED, Outcome.RUNNER_BLOCKED);

    private final LabContext lab;
    private final RunStore store;
    private final RunScheduler scheduler;
    private final String team;

    TeamRuns(LabContext lab, RunScheduler scheduler, String team) {
        this.lab = lab;
        store = lab.store();
        this.scheduler = scheduler;
        this.team = team;
    }

    public RunRecord getRecord(String runId) {
        RunRecord run = store.findRun(runId)
                .filter(this::isVisible)
                .orElseThrow(() -> new HttpStatusException(404, "run " + runId + " does not exist"));
        lab.awaitFinishedReceipt(run);
        return run;
    }

    public RunStatus getStatus(String runId) {
        return describeRuns(List.of(getRecord(runId))).getFirst();
    }

    /** Also cancels the run's reruns, and returns the status of the last. */
    public RunStatus cancelRun(String runId) {
        RunRecord last = store.cancelRun(getRecord(runId).getId(), team);
        if (!last.cancelRequested()) {
            lab.awaitFinishedReceipt(last);
            throw last.isBeingPublished()
                    ? new HttpStatusException(
                            503, "run " + last.getId() + " cannot be cancelled while its verdict is being published")
                    : new HttpStatusException(
                            409,
                            "run " + last.getId() + " has already "
                                    + (last.getState().isFinal() ? "finished" : "passed"));
        }
        return getStatus(last.getId());
    }

    public RunPage listRuns(RunQuery query) {
        new FieldChecks("request").requireRange("limit", query.limit(), 1, RunQuery.MAX_LIMIT);
        List<RunRecord> runs = selectRuns(query).limit(query.limit() + 1L).toList();
        List<RunRecord> page = runs.subList(0, Math.min(runs.size(), query.limit()));
        return new RunPage(
                describeRuns(page), page.size() < runs.size() ? page.getLast().getId() : null, findFailedBuilds(page));
    }

    private Set<String> findFailedBuilds(List<RunRecord> runs) {
        Set<String> failedDigests = listFailedDigests();
        return runs.stream()
                .map(TeamRuns::getBuildDigest)
                .filter(failedDigests::contains)
                .collect(Collectors.toSet());
    }

    private Set<String> listFailedDigests() {
        return listFailedDigests(store.listRuns(), team);
    }

    /**
     * A violation is a fact about the build, whoever submitted it. A team learns it only of a build that it has submitted too.
     * A run with a previous build can fail for a defect of that one, so it counts only for those who can see it.
     */
    static Set<String> listFailedDigests(Stream<RunRecord> runs, String team) {
        return runs.filter(TeamRuns::hasFailed)
                .filter(run -> run.spec().previousArchiveDigest() == null || LabConfig.canAccess(team, run.getTeam()))
                .map(TeamRuns::getBuildDigest)
                .collect(Collectors.toSet());
    }

    private static String getBuildDigest(RunRecord run) {
        return run.spec().submission().buildDigest();
    }

    public BuildHistory getHistory(String buildDigest) {
        List<RunRecord> runs =
                selectRuns(new RunQuery(null, buildDigest, null, null, 0)).toList();
        if (runs.isEmpty()) {
            throw new HttpStatusException(404, "no run has the buildDigest " + buildDigest);
        }
        Stream<RunRecord> failedRuns = runs.stream().filter(TeamRuns::hasFailed);
        // Any number of later runs must not hide a failure.
        List<RunRecord> listedRuns = Stream.concat(
                        runs.stream().limit(RunQuery.DEFAULT_LIMIT), failedRuns.limit(RunQuery.DEFAULT_LIMIT))
                .distinct()
                .toList();
        BuildSummary summary = summarizeBuild(runs, listFailedDigests());
        return new BuildHistory(
                buildDigest,
                summary.outcome(),
                summary.certified(),
                runs.size(),
                describeRuns(listedRuns),
                UndecidedFindings.listFindings(runs.stream()));
    }

    /** Lists the newest builds that match {@code query}. */
    public List<BuildSummary> listBuilds(BuildQuery query) {
        Set<String> failedDigests = listFailedDigests();
        return store
                .listRunsBefore(null)
                .filter(this::isVisible)
                .collect(Collectors.groupingBy(TeamRuns::getBuildDigest, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .filter(runs -> runs.stream()
                        .anyMatch(run -> matchesSearch(run.spec().submission(), Objects.toString(query.search(), ""))))
                .map(runs -> summarizeBuild(runs, failedDigests))
                .filter(build -> query.certified() == null || query.certified() == build.certified())
                .limit(RunQuery.DEFAULT_LIMIT)
                .toList();
    }

    private static boolean matchesSearch(Submission submission, String search) {
        return String.join(
                        " ",
                        submission.engine(),
                        Objects.toString(submission.engineVersion(), ""),
                        submission.team(),
                        submission.buildDigest())
                .toLowerCase(Locale.ROOT)
                .contains(search.strip().toLowerCase(Locale.ROOT));
    }

    /** {@code runs} are newest first. An upgrade has outdated a pass that has a rerun or older rules. */
    static BuildSummary summarizeBuild(List<RunRecord> runs, Set<String> failedDigests) {
        Outcome ownOutcome = runs.stream()
                // The runner_blocked of a cancelled run says nothing about the build or the lab.
                .filter(run -> hasFailed(run) || !(run.cancelRequested() && run.getOutcome() == Outcome.RUNNER_BLOCKED))
                .map(run -> hasFailed(run) ? Outcome.FAIL : run.getOutcome())
                .filter(Objects::nonNull)
                .min(Comparator.comparingInt(OUTCOME_PRECEDENCE::indexOf))
                .orElse(null);
        Outcome outcome = failedDigests.contains(getBuildDigest(runs.getFirst())) ? Outcome.FAIL : ownOutcome;
        boolean hasCertificate = runs.stream()
                .filter(run -> run.getState() == RunState.FINISHED)
                .map(run -> Objects.requireNonNull(run.completion()))
                .anyMatch(result -> result.outcome() == Outcome.PASS
                        && result.certifying()
                        && result.rerunId() == null
                        && Objects.equals(result.rulesVersion(), Verdict.RULES_VERSION));
        RunSpec newest = runs.getFirst().spec();
        return new BuildSummary(
                newest.submission(),
                newest.queuedAt(),
                runs.size(),
                outcome,
                hasCertificate && outcome == Outcome.PASS);
    }

    private static boolean hasFailed(RunRecord run) {
        return run.completion() != null && run.completion().includesFailure();
    }

    private boolean isVisible(RunRecord run) {
        return LabConfig.canAccess(team, run.getTeam());
    }

    private Stream<RunRecord> selectRuns(RunQuery query) {
        RunRecord cursor = query.before() == null ? null : getRecord(query.before());
        return store.listRunsBefore(cursor)
                .filter(this::isVisible)
                .filter(run -> query.team() == null || query.team().equals(run.getTeam()))
                .filter(run ->
                        query.buildDigest() == null || query.buildDigest().equals(getBuildDigest(run)))
                .filter(run -> query.state() == null || query.state() == run.getState())
                .filter(run ->
                        query.ended() == null || query.ended() == run.getState().hasEnded());
    }

    private List<RunStatus> describeRuns(List<RunRecord> runs) {
        if (runs.stream().allMatch(run -> run.getState().isFinal())) {
            return runs.stream()
                    .map(run -> describeRun(run, null, null, run.rejection()))
                    .toList();
        }
        List<RunRecord> queue = store.listQueue();
        Map<String, Integer> queuePositions = new HashMap<>();
        queue.forEach(run -> queuePositions.put(run.getId(), queuePositions.size() + 1));
        Map<String, Estimate> estimates = scheduler.estimateRuns(queue);
        Function<RunSpec, Optional<String>> queueProblems = scheduler.diagnoseQueue();
        return runs.stream()
                .map(run -> run.getState() == RunState.QUEUED
                        ? describeRun(
                                run,
                                queuePositions.get(run.getId()),
                                estimates.get(run.getId()),
                                queueProblems.apply(run.spec()).orElse(null))
                        : describeRun(run, null, estimates.get(run.getId()), run.rejection()))
                .toList();
    }

    private RunStatus describeRun(
            RunRecord run, @Nullable Integer queuePosition, @Nullable Estimate estimate, @Nullable String problem) {
        lab.awaitFinishedReceipt(run);
        RunSpec spec = run.spec();
        Allocation allocation = run.allocation();
        Optional<RunWorker> worker =
                scheduler.findWorker(run.getId()).filter(_ -> run.getState().holdsAgents());
        RunProgress progress = worker.map(RunWorker::getProgress).orElse(null);
        Outcome outcome = run.getOutcome();
        if (outcome == null && progress != null && progress.outcome() != null) {
            // The run was published after its record was read.
            return describeRun(store.getRun(run.getId()), null, null, null);
        }
        if (outcome != null && run.getState() == RunState.PUBLISHED) {
            progress = RunProgress.createPublished(
                    Objects.requireNonNullElse(progress, RunProgress.STARTING).counts(), outcome);
        }
        return new RunStatus(
                run.getId(),
                run.getState(),
                spec.submission(),
                spec.queuedAt(),
                spec.attempt(),
                spec.rerunOf(),
                queuePosition,
                estimate,
                allocation == null ? null : allocation.startedAt(),
                lab.nodes().countHostsByAgent(run),
                progress,
                worker.map(RunWorker::getProblem).orElse(problem),
                run.cancelRequested(),
                run.cancelledBy(),
                run.getState() == RunState.FINISHED ? run.completion() : null,
                run.archives().evidencePurged());
    }
}
