package dev.effectcert.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.protocol.Json;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.RequirementResult;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.Verdict;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The verdict of a run that an upgrade of the lab interrupted. Its evidence lacks records that could excuse a repeat under today's
 * rules, so only a duplicate that no record could excuse fails it. Any other violation is listed as undecided.
 */
public final class UpgradedVerdict {
    private static final String FAILED_SUMMARY =
            "The outcome is fail, because a step had several effects before the lab was upgraded. Nothing else was judged.";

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
        if (judged.requirements().stream().anyMatch(UpgradedVerdict::provesDuplicate)) {
            tree.putPOJO("outcome", Outcome.FAIL).put("summary", FAILED_SUMMARY);
            tree.putPOJO(
                    "requirements",
                    judged.requirements().stream()
                            .map(row -> provesDuplicate(row) ? row : unjudged.getResult(row.id()))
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

    private static boolean provesDuplicate(RequirementResult row) {
        return row.reason() == Reason.REPEATED_EFFECT;
    }

    private static List<Finding> listUndecidedFindings(Verdict judged) {
        return Finding.numberFindings(
                "U",
                Stream.concat(
                        Finding.listDistinctFindings(judged.requirements()).stream()
                                .filter(finding -> finding.reason().getStatus() == Status.UNMET),
                        Stream.ofNullable(judged.coverage().tasks())
                                .flatMap(tasks -> tasks.undecidedFindings().stream())));
    }
}
