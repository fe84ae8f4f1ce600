package dev.effectcert.plan;

import dev.effectcert.plan.PlannedWorkflow.Purpose;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/**
 * The workflows of a schedule by column, which takes 9 bytes a workflow where JSON objects take 130.
 *
 * @param purposes run-length encoded
 * @param awaitingDispatch ascending workflow indexes, like {@code branched}
 */
@SuppressWarnings("ArrayRecordComponent") // Only serialized, never compared.
record WorkflowColumns(
        List<PurposeRange> purposes,
        int[] groups,
        int[] hosts,
        int[] stepCounts,
        int[] awaitingDispatch,
        int[] branched) {

    record PurposeRange(Purpose purpose, int count) {}

    static WorkflowColumns fromWorkflows(List<PlannedWorkflow> workflows) {
        List<PurposeRange> purposes = new ArrayList<>();
        int startIndex = 0;
        for (int index = 1; index <= workflows.size(); index++) {
            Purpose purpose = workflows.get(startIndex).purpose();
            if (index == workflows.size() || workflows.get(index).purpose() != purpose) {
                purposes.add(new PurposeRange(purpose, index - startIndex));
                startIndex = index;
            }
        }
        return new WorkflowColumns(
                purposes,
                workflows.stream().mapToInt(PlannedWorkflow::group).toArray(),
                workflows.stream().mapToInt(PlannedWorkflow::host).toArray(),
                workflows.stream().mapToInt(PlannedWorkflow::stepCount).toArray(),
                listIndexes(workflows, PlannedWorkflow::awaitsDispatch),
                listIndexes(workflows, PlannedWorkflow::branched));
    }

    List<PlannedWorkflow> toWorkflows() {
        long count = purposes.stream().mapToLong(PurposeRange::count).sum();
        if (groups.length != count || hosts.length != count || stepCounts.length != count) {
            throw new IllegalArgumentException("workflows: the columns differ in length");
        }
        List<PlannedWorkflow> workflows = new ArrayList<>(groups.length);
        int firstStep = 0;
        for (PurposeRange range : purposes) {
            for (int offset = 0; offset < range.count(); offset++) {
                int index = workflows.size();
                workflows.add(new PlannedWorkflow(
                        index,
                        range.purpose(),
                        groups[index],
                        hosts[index],
                        firstStep,
                        stepCounts[index],
                        Arrays.binarySearch(awaitingDispatch, index) >= 0,
                        Arrays.binarySearch(branched, index) >= 0));
                firstStep += stepCounts[index];
            }
        }
        return Collections.unmodifiableList(workflows);
    }

    private static int[] listIndexes(List<PlannedWorkflow> workflows, Predicate<PlannedWorkflow> condition) {
        return workflows.stream()
                .filter(condition)
                .mapToInt(PlannedWorkflow::index)
                .toArray();
    }
}
