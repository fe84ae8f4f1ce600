package dev.effectcert.evidence.scenario;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.ScenarioResult;
import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Scenario;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Derives from records whether a scenario was staged. The judge does so for coverage, and the agent to decide on spares,
 * so that the two agree. Thread-safe.
 */
public final class ScenarioRecords {
    private final RunDescription run;
    private final Plan plan;
    private final Map<Integer, List<EvidenceRecord>> recordsByWorkflow = new HashMap<>();
    private final Map<Integer, Integer> workflowsByStep = new HashMap<>();
    private final List<EvidenceRecord> faultsAndExits = new ArrayList<>();

    public ScenarioRecords(RunDescription run, Plan plan) {
        this.run = run;
        this.plan = plan;
        for (Scenario scenario : plan.getScenariosAndSpares()) {
            recordsByWorkflow.put(scenario.workflow(), new ArrayList<>());
            workflowsByStep.put(scenario.step(), scenario.workflow());
            scenario.findSibling(plan).ifPresent(sibling -> workflowsByStep.put(sibling, scenario.workflow()));
        }
    }

    /** Returns the steps whose records {@link #evaluateScenario} needs. */
    public Set<Integer> getRequiredSteps() {
        return Set.copyOf(workflowsByStep.keySet());
    }

    /** Keeps {@code record} if it can bear on a scenario. Records may be added in any order, each once. */
    public synchronized void addRecord(EvidenceRecord record) {
        if (record.event() instanceof FaultEvent || record.event() instanceof HostExited) {
            faultsAndExits.add(record);
            return;
        }
        int workflow = record.event() instanceof WorkflowEvent event
                ? event.workflow()
                : workflowsByStep.getOrDefault(record.getStep(), -1);
        List<EvidenceRecord> records = recordsByWorkflow.get(workflow);
        if (records != null) {
            records.add(record);
        }
    }

    /**
     * Evaluates the records that the agent of {@code scenario} made until {@code endNs}.
     *
     * @param remoteSiblingNs by when, on that agent's clock, another agent had the effect of the step's sibling branch;
     *     {@link Long#MAX_VALUE} if none had
     */
    public ScenarioEvaluation evaluateScenario(Scenario scenario, long endNs, long remoteSiblingNs) {
        int agent = run.getAgentOfGroup(scenario.group());
        ScenarioTrace trace = new ScenarioTrace(plan, scenario, selectRecords(scenario, agent, endNs), remoteSiblingNs);
        // Only the services' agent orders its scenarios with their crash.
        boolean needsServiceCrash = !plan.getManifest().services().isEmpty() && agent == run.getAgentOfGroup(0);
        try {
            switch (scenario.kind()) {
                case FAULT -> new FaultRules(trace).checkFault();
                case STALE_OWNER -> new FaultRules(trace).checkStaleOwner();
                case SLOW_STEP -> new GateRules(trace).checkSlowStep();
                case RIVAL_RESTART, SERVICE_RESTART -> new GateRules(trace).checkRestart();
                case REPEATED_SUBMISSION -> new GateRules(trace).checkRepeatedSubmission();
                case PARALLEL_BRANCHES -> new GateRules(trace).checkParallelBranches();
                case BRANCH_CRASH -> new JointCrashRules(trace, needsServiceCrash).checkBranchCrash();
                case SUCCESSOR_CRASH -> new JointCrashRules(trace, needsServiceCrash).checkSuccessorCrash();
                case RESUBMISSION_AFTER_RESTART -> new JointCrashRules(trace, needsServiceCrash).checkResubmission();
            }
            return new ScenarioEvaluation(ScenarioResult.STAGED, "");
        } catch (NotStagedException e) {
            return e.toEvaluation();
        }
    }

    private synchronized List<EvidenceRecord> selectRecords(Scenario scenario, int agent, long endNs) {
        return Stream.concat(
                        faultsAndExits.stream(),
                        recordsByWorkflow.getOrDefault(scenario.workflow(), List.of()).stream())
                .filter(record -> record.id().agent() == agent && record.timeNs() <= endNs)
                .sorted(Comparator.comparing(EvidenceRecord::id))
                .toList();
    }
}
