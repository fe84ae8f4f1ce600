package dev.effectcert.verdict.history;

import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.LinkEvent.ClaimRaced;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.facts.AgentFactReader;
import dev.effectcert.verdict.facts.CallFacts;
import dev.effectcert.verdict.facts.ClaimBounds;
import dev.effectcert.verdict.facts.ClaimRequests;
import dev.effectcert.verdict.facts.ConnectionFacts;
import dev.effectcert.verdict.facts.LinkFacts;
import dev.effectcert.verdict.facts.ProcessFactReader;
import dev.effectcert.verdict.facts.ProcessFacts;
import dev.effectcert.verdict.facts.StoreErrorFacts;
import dev.effectcert.verdict.timeline.AgentActivity;
import dev.effectcert.verdict.timeline.CellTraits;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Incarnations;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** The result of the first pass over a run's evidence: everything but the records of most steps. */
public record RunHistory(
        RunDescription run,
        Plan plan,
        StreamSummary streams,
        StepTable steps,
        StepSample sample,
        ClaimBounds claimBounds,
        RunLog log,
        Clocks clocks,
        Incarnations incarnations,
        ProcessFacts processFacts,
        LinkFacts linkFacts,
        StoreErrorFacts storeErrorFacts,
        ConnectionFacts connectionFacts,
        CallFacts callFacts) {

    public static RunHistory scanEvidence(EvidenceSource source, Plan plan) {
        return scanEvidence(source, plan, CellTraits.NONE);
    }

    /** Reads all streams in parallel. {@code cellTraits} are those of the run's other tasks. */
    public static RunHistory scanEvidence(EvidenceSource source, Plan plan, CellTraits cellTraits) {
        RunDescription run = source.getRun();
        StepTable steps = new StepTable(plan);
        StepSample sample = new StepSample(plan, run.seed());
        ClaimBounds claimBounds = new ClaimBounds(plan);
        StreamSummary streams = StreamSummary.scanStreams(source, steps, sample, claimBounds);
        steps.indexSteps();
        RunLog log = new RunLog(streams.getRunRecords(), cellTraits);
        Clocks clocks = new Clocks(log.listEvents(ClockMarker.class));
        ProcessFacts processFacts = ProcessFactReader.readFacts(
                plan,
                log,
                ClaimRequests.findShapes(log.listEvents(ClaimRaced.class).stream()
                        .map(Recorded::event)
                        .toList()));
        Incarnations incarnations = new Incarnations(run, plan, log);
        AgentFactReader agentFacts = new AgentFactReader(plan.getManifest(), log, streams, incarnations, processFacts);
        IntStream.range(0, run.agentCount()).forEach(agentFacts::addFacts);
        LinkFacts linkFacts = new LinkFacts(plan, log, processFacts);
        return new RunHistory(
                run,
                plan,
                streams,
                steps,
                sample,
                claimBounds,
                log,
                clocks,
                incarnations,
                processFacts,
                linkFacts,
                new StoreErrorFacts(plan, log),
                new ConnectionFacts(plan, log, clocks, processFacts, linkFacts, streams.getServingMembers()),
                new CallFacts(log));
    }

    /** Returns how much of what {@code agent} recorded is stored. */
    public AgentActivity getActivity(int agent) {
        return AgentActivity.fromSequences(
                streams.getSequences(agent),
                streams.hasDefectiveStream(agent),
                !log.listEvents(HarnessFailed.class, agent).isEmpty());
    }

    public static IntStream streamSteps(PlannedWorkflow workflow) {
        return IntStream.range(workflow.firstStep(), workflow.firstStep() + workflow.stepCount());
    }

    /** Returns the record that shows the workflow of {@code step} complete. */
    public Optional<Recorded<WorkflowCompleted>> findCompletionOfStep(int step) {
        return log.findCompletion(plan.getWorkflowOfStep(step));
    }

    /** Maps each step outside the workflow of {@code step} to the period in which the receiver refused its attempts from {@code host}. */
    public Map<Integer, TimeRange> indexSiblingRefusals(int step, int host) {
        Map<Integer, TimeRange> periodsByStep =
                new HashMap<>(streams.getRefusalPeriods().getPeriodsByStep(host));
        periodsByStep
                .keySet()
                .removeIf(other -> plan.getWorkflowOfStep(other).index()
                        == plan.getWorkflowOfStep(step).index());
        return periodsByStep;
    }
}
