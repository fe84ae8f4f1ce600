package dev.effectcert.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.protocol.Json;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.RequirementResult;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Compares a stored verdict with the one that today's rules give for its evidence. Prose is never compared. */
public final class VerdictComparison {
    private static final List<String> PROSE_FIELDS = List.of("summary", "message");
    private static final Set<String> RULE_INDEPENDENT_FIELDS = Set.of(
            "guarantee",
            "runId",
            "engine",
            "harnessVersion",
            "profile",
            "seed",
            "buildDigest",
            "scheduleDigest",
            "evidenceDigest");

    private VerdictComparison() {}

    /** Lists the fields of {@code stored} that cannot be right under its rules version. */
    static List<String> listContradictedFields(Verdict stored, Verdict judged) {
        boolean hasSameRules = stored.rulesVersion() == judged.rulesVersion();
        JsonNode storedTree = convertWithoutProse(stored);
        List<String> fields = convertWithoutProse(judged)
                .propertyStream()
                .filter(field -> hasSameRules || RULE_INDEPENDENT_FIELDS.contains(field.getKey()))
                .filter(field -> !field.getValue().equals(storedTree.get(field.getKey())))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(ArrayList::new));
        List<Status> statuses =
                stored.requirements().stream().map(RequirementResult::status).toList();
        if (!hasSameRules && stored.outcome() != Outcome.fromStatuses(statuses)) {
            fields.add("outcome");
        }
        return fields;
    }

    /** Returns lines for a terminal. Those in capitals name the run, so that they can be collected with grep. */
    public static List<String> describeChanges(Verdict stored, Verdict judged) {
        List<String> lines = new ArrayList<>();
        String rules = "run %s, rules version %s -> %s"
                .formatted(stored.runId(), stored.rulesVersion(), judged.rulesVersion());
        if (stored.outcome() == judged.outcome()) {
            lines.add("Same outcome: %s (%s)".formatted(stored.outcome().getCode(), rules));
        } else {
            String causes = judged.requirements().stream()
                    .filter(row -> row.status() != Status.MET && row.status() != Status.INAPPLICABLE)
                    .map(row -> " " + row.id().getCode() + "=" + row.reason().getCode())
                    .collect(Collectors.joining());
            lines.add("OUTCOME CHANGED: %s -> %s (%s)%s"
                    .formatted(stored.outcome().getCode(), judged.outcome().getCode(), rules, causes));
        }
        // The judge cannot miss an experiment that an earlier version never planned.
        boolean isOutdatedPass = stored.outcome() == Outcome.PASS && stored.rulesVersion() < judged.rulesVersion();
        if (stored.certifying() && (!judged.certifying() || isOutdatedPass)) {
            lines.add("NO LONGER CERTIFYING: %s (%s)".formatted(stored.outcome().getCode(), rules));
        }
        for (RequirementResult row : judged.requirements()) {
            String before = stored.requirements().stream()
                    .filter(storedRow -> storedRow.id() == row.id())
                    .map(VerdictComparison::describeRow)
                    .findFirst()
                    .orElse("absent");
            if (!before.equals(describeRow(row))) {
                lines.add("  %s: %s -> %s.%s"
                        .formatted(
                                row.id().getCode(),
                                before,
                                describeRow(row),
                                row.findings().isEmpty()
                                        ? ""
                                        : " " + row.findings().getFirst().message()));
            }
        }
        return lines;
    }

    public static String describeRow(RequirementResult row) {
        return row.status().getCode() + " (" + row.reason().getCode() + ")";
    }

    private static JsonNode convertWithoutProse(Verdict verdict) {
        JsonNode tree = Json.MAPPER.valueToTree(verdict);
        for (String field : PROSE_FIELDS) {
            removeField(tree, field);
        }
        return tree;
    }

    private static void removeField(JsonNode node, String field) {
        if (node instanceof ObjectNode object) {
            object.remove(field);
        }
        node.forEach(child -> removeField(child, field));
    }
}
