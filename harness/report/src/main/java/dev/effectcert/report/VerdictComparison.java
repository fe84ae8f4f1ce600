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

/** Compares a stored verdict with the one that today's rules give for its evidence. Prose is never compared. */
public final class VerdictComparison {
    private static final List<String> PROSE_FIELDS = List.of("summary", "message", "diagnosis");
    private static final Set<String> RULE_INDEPENDENT_FIELDS = Set.of(
            "guarantee", "runId", "engine", "harnessVersion", "profile", "seed", "buildDigest", "evidenceDigest");

    private VerdictComparison() {}

    /** Lists the fields in which {@code stored} differs from {@code judged}. */
    static List<String> listDifferingFields(Verdict stored, Verdict judged) {
        JsonNode storedTree = convertWithoutProse(stored);
        return convertWithoutProse(judged)
                .propertyStream()
                .filter(field -> !field.getValue().equals(storedTree.get(field.getKey())))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Lists the fields of {@code stored} that no rules could give for the run of {@code unjudged}. */
    static List<String> listImpossibleFields(Verdict stored, Verdict unjudged) {
        List<String> fields = new ArrayList<>(listDifferingFields(stored, unjudged));
        fields.retainAll(RULE_INDEPENDENT_FIELDS);
        List<Status> statuses =
                stored.requirements().stream().map(RequirementResult::status).toList();
        if (stored.outcome() != Outcome.fromStatuses(statuses)) {
            fields.add("outcome");
        }
        return fields;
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
