package dev.effectcert.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.protocol.Json;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.RequirementResult;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.result.ResultTable;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The verdict of a run that an upgrade of the lab interrupted. Its evidence lacks records that could excuse a repeat under today's
 * rules, so only a violation that no record could excuse fails it. Any other violation or doubt is listed as undecided.
 */
public final class UpgradedVerdict {
    private static final String FAILED_SUMMARY =
            "The outcome is fail, because a step had several effects or wrong ids before the lab was upgraded. Nothing else was judged.";

    private UpgradedVerdict() {}

    /** {@code judge} applies today's rules to {@code evidence}. */
    public static Verdict createVerdict(Bundle evidence, Supplier<Verdict> judge) {
        Verdict unjudged = UnjudgedVerdict.createAbandoned(evidence);
        // The records from before version 0.5.0 have no tasks, and today's judge has never read them.
        if (evidence.listTasks().stream().allMatch(task -> task.getRun().task() == null)) {
            return unjudged;
        }
        Verdict judged = judge.get();
        ObjectNode tree = Json.MAPPER.valueToTree(unjudged);
        if (judged.requirements().stream().anyMatch(UpgradedVerdict::provesViolation)) {
            tree.putPOJO("outcome", Outcome.FAIL).put("summary", FAILED_SUMMARY);
            tree.putPOJO(
                    "requirements",
                    judged.requirements().stream()
                            .map(row -> provesViolation(row) ? row : unjudged.getResult(row.id()))
                            .toList());
        } else {
            List<Finding> undecided = listUndecidedFindings(judged);
            if (undecided.isEmpty()) {
                return unjudged;
            }
            int taskCount = evidence.listTasks().size();
            tree.withObject("coverage")
                    .putPOJO("tasks", new Coverage.Tasks(taskCount, taskCount, undecided, List.of(), null));
        }
        return Verdict.decodeJson(Json.encode(tree.putPOJO("experiments", judged.experiments())));
    }

    private static boolean provesViolation(RequirementResult row) {
        return row.reason().getStatus() == Status.UNMET && ResultTable.PROVEN_BY_PRESENCE.contains(row.reason());
    }

    private static List<Finding> listUndecidedFindings(Verdict judged) {
        return Finding.numberFindings(
                "U",
                Stream.concat(
                        Finding.listDistinctFindings(judged.requirements()).stream()
                                .filter(finding ->
                                        finding.reason().getStatus() == Status.UNMET || finding.leavesStepUndecided()),
                        Stream.ofNullable(judged.coverage().tasks())
                                .flatMap(tasks -> tasks.undecidedFindings().stream())));
    }
}
