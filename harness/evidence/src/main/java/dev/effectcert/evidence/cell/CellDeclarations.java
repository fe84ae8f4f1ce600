package dev.effectcert.evidence.cell;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.CellEvent.CellStarted;
import dev.effectcert.evidence.event.CellEvent.FaultDeclared;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Collects the plan of a cell from its records, in their order. Not thread-safe. */
final class CellDeclarations {
    private final List<WorkflowDeclared> workflows = new ArrayList<>();
    private final List<Fault> faults = new ArrayList<>();
    private final SortedSet<Integer> gatedSteps = new TreeSet<>();
    private int hostCount;
    private int stepCount;

    /** Returns false if {@code record} names a workflow, step or fault whose declaration is missing. */
    boolean acceptRecord(EvidenceRecord record) {
        return switch (record.event()) {
            case CellStarted started -> {
                hostCount = started.hostCount();
                yield true;
            }
            case WorkflowDeclared declared -> acceptWorkflow(declared);
            case FaultDeclared(Fault fault) -> fault.id() == faults.size() && faults.add(fault);
            case FaultEvent event -> event.fault() < faults.size();
            // The index comes from the engine's traffic, so an unknown one shows no damage.
            case WorkflowEvent.WorkflowNamed _ -> true;
            case WorkflowEvent event -> event.workflow() < workflows.size();
            default -> record.getStep() < stepCount;
        };
    }

    String getWorkflowId(int workflow) {
        return workflows.get(workflow).workflowId();
    }

    Plan createPlan(Plan runPlan, int agent) {
        return runPlan.createCellPlan(
                new HostGroup(agent, 0, hostCount),
                workflows.stream().map(WorkflowDeclared::workflow).toList(),
                List.copyOf(faults),
                gatedSteps);
    }

    private boolean acceptWorkflow(WorkflowDeclared declared) {
        if (declared.workflow().index() != workflows.size()) {
            return false;
        }
        workflows.add(declared);
        gatedSteps.addAll(declared.gatedSteps());
        stepCount += declared.workflow().stepCount();
        return true;
    }
}
