package dev.effectcert.experiment.scheduler;

import dev.effectcert.evidence.experiment.AttemptOutcome;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.experiment.scheduler.Job.Rerun.Kind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.SurvivedFaults;
import dev.effectcert.verdict.experiment.CoverageGaps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the jobs that one cell has finished, but that the judge would find uncovered after its quiet window. Not thread-safe. */
public final class RerunPlanner {
    /** A cause that recurs on every cell is then left to the coordinator, which limits the attempts of an item. */
    private static final int MAX_CORRECTION_NUMBER = 6;

    /** The jobs of one round are known to land together, and one round is short enough for the end of a run. */
    private record RoundKey(long startSequence, Job.Rerun rerun) {}

    /** Those that no rerun has replaced. */
    private final Set<Job> finishedJobs = new LinkedHashSet<>();

    private final Set<Job> firstRestagings = new HashSet<>();

    /** The faults that a trace has applied. They must survive too, even if the run has not planned them. */
    private final Set<Job> tracedFaults = new LinkedHashSet<>();

    public void addFinishedJob(Job job) {
        finishedJobs.add(job);
    }

    public void addTracedFault(Experiment experiment) {
        tracedFaults.add(new Job(experiment, /* traced= */ false, /* required= */ false));
    }

    /** Returns batches of the reruns that the cell's {@code outcomes} call for, without those of earlier calls. */
    public List<List<Job>> planReruns(List<AttemptOutcome> outcomes) {
        CoverageGaps gaps = new CoverageGaps(outcomes);
        List<Job> reruns = new ArrayList<>();
        for (Job job : List.copyOf(finishedJobs)) {
            if (!job.traced() && gaps.isInconclusive(job.computeResultId())) {
                addCorrection(job, reruns);
            } else if (gaps.isErased(job.computeResultId())) {
                addRestaging(job, reruns);
            }
        }
        tracedFaults.stream()
                .filter(job -> gaps.isErased(job.computeResultId()))
                .forEach(job -> addFirstRestaging(job, reruns));
        return groupByRound(reruns, outcomes);
    }

    /** Returns batches of reruns for all jobs of a cell that gives no coverage. */
    public List<List<Job>> planAllReruns(List<AttemptOutcome> outcomes) {
        List<Job> reruns = new ArrayList<>();
        List.copyOf(finishedJobs).forEach(job -> addCorrection(job, reruns));
        return groupByRound(reruns, outcomes);
    }

    private void addCorrection(Job job, List<Job> reruns) {
        if (job.getRerunNumber() < MAX_CORRECTION_NUMBER) {
            finishedJobs.remove(job);
            reruns.add(job.createRerun(
                    job.rerun() == null ? Kind.CORRECTION : job.rerun().kind()));
        }
    }

    /** This needs no limit. Each restart is for one of finitely many other jobs, or waives the fault that its host did not survive. */
    private void addRestaging(Job job, List<Job> reruns) {
        if (job.isRestaging()) {
            finishedJobs.remove(job);
            reruns.add(job.createRerun(job.keepsHosts() ? Kind.RESTAGING : Kind.DEDICATED_RESTAGING));
        } else {
            addFirstRestaging(job, reruns);
        }
    }

    /** The job itself stays on this cell, since only its attempts began on hosts without stale connections. */
    private void addFirstRestaging(Job job, List<Job> reruns) {
        Job restaging =
                job.createRerun(SurvivedFaults.endsCell(job.experiment()) ? Kind.DEDICATED_RESTAGING : Kind.RESTAGING);
        if (firstRestagings.add(restaging)) {
            reruns.add(restaging);
        }
    }

    /** A sibling may be why a job needs a second rerun, or why it has not landed despite no noise. Such a job runs alone. */
    private static List<List<Job>> groupByRound(List<Job> reruns, List<AttemptOutcome> outcomes) {
        Map<Experiment, AttemptOutcome> lastOutcomes = new HashMap<>();
        outcomes.forEach(outcome -> lastOutcomes.put(outcome.experiment(), outcome));
        List<List<Job>> batches = new ArrayList<>();
        Map<RoundKey, List<Job>> jobsByRound = new LinkedHashMap<>();
        for (Job job : reruns) {
            AttemptOutcome last = lastOutcomes.get(job.experiment());
            Job.Rerun rerun = job.rerun();
            if (last != null
                    && rerun != null
                    && rerun.number() == 1
                    && !job.traced()
                    && (last.status() == Status.LANDED || last.status().isDisturbed())) {
                jobsByRound
                        .computeIfAbsent(new RoundKey(last.startSequence(), rerun), _ -> new ArrayList<>())
                        .add(job);
            } else {
                batches.add(List.of(job));
            }
        }
        batches.addAll(jobsByRound.values());
        return batches;
    }
}
