package dev.effectcert.verdict;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One thing that denies a pass. It merges the findings of one reason, from all requirements.
 *
 * @param partyName {@code party} in words
 * @param example the message of its first finding, or else of its first requirement; it may quote the engine
 * @param findings the ids of those that the verdict lists
 * @param consequences the other reasons of the verdict that only say what this cause has left untested
 */
public record Cause(
        Reason reason,
        Party party,
        String partyName,
        String description,
        String example,
        String nextStep,
        List<Requirement> requirements,
        List<String> findings,
        List<Reason> consequences) {
    /** After one of these, the rest of the run could test nothing. */
    private static final Set<Reason> ABORTS = Set.of(
            Reason.HARNESS_FAILED,
            Reason.LIMIT_EXCEEDED,
            Reason.ENGINE_NOT_STARTED,
            Reason.NOTHING_DELIVERED,
            Reason.WORK_SKIPPED,
            Reason.RUN_ABANDONED);

    private static final Set<Reason> RACE_DEFECTS =
            EnumSet.range(Reason.TRAFFIC_ENCRYPTED, Reason.RACE_OUTLASTED_LEASE);

    /** Lists the causes in the order of their reasons, so the first decides the outcome. */
    static List<Cause> listCauses(List<RequirementResult> rows) {
        List<Reason> reasons = rows.stream()
                .flatMap(Cause::streamReasons)
                .filter(reason -> reason.getStatus() != Status.MET && reason.getStatus() != Status.INAPPLICABLE)
                .distinct()
                .sorted()
                .toList();
        Map<Reason, Reason> roots = new EnumMap<>(Reason.class);
        Map<Reason, List<Reason>> consequences = new EnumMap<>(Reason.class);
        for (Reason reason : reasons) {
            Reason root = roots.entrySet().stream()
                    .filter(earlier -> followsFrom(reason, earlier.getKey()))
                    .map(Map.Entry::getValue)
                    .findFirst()
                    .orElse(reason);
            roots.put(reason, root);
            List<Reason> followers = consequences.computeIfAbsent(root, _ -> new ArrayList<>());
            if (root != reason) {
                followers.add(reason);
            }
        }
        return consequences.entrySet().stream()
                .map(entry -> createCause(entry.getKey(), List.copyOf(entry.getValue()), rows))
                .toList();
    }

    /** Only a reason that says that something is missing, and not why, can follow from another. */
    private static boolean followsFrom(Reason reason, Reason earlier) {
        return switch (reason) {
            case EVIDENCE_INCOMPLETE -> earlier.getStatus() == Status.RUNNER_BLOCKED;
            case RECORDS_MISSING -> earlier == Reason.HARNESS_FAILED || earlier == Reason.STREAM_DEFECTIVE;
            case WORK_SKIPPED -> earlier.getStatus() != Status.UNOBSERVABLE || ABORTS.contains(earlier);
            case NOTHING_DELIVERED -> earlier == Reason.INVALID_REQUEST || ABORTS.contains(earlier);
            case RUN_ABANDONED -> earlier == Reason.NOTHING_DELIVERED || earlier == Reason.CLAIM_NOT_PROBED;
            case ENGINE_UNRESPONSIVE -> earlier == Reason.NOTHING_DELIVERED || earlier == Reason.RUN_ABANDONED;
            case TOO_FEW_RACES -> RACE_DEFECTS.contains(earlier) || ABORTS.contains(earlier);
            case PLAN_INCOMPLETE,
                    CONTROL_RACE_MISSED,
                    QUIET_NOT_OBSERVED,
                    CONTROL_NOT_DELIVERED,
                    RACE_NOT_DELIVERED,
                    WORKFLOW_UNFINISHED,
                    TOO_FEW_FAULT_HITS,
                    RECOVERY_NOT_OBSERVED,
                    BRANCHES_NOT_CONCURRENT,
                    SCENARIO_NOT_STAGED,
                    EXPERIMENT_NOT_LANDED -> ABORTS.contains(earlier);
            default -> false;
        };
    }

    private static Cause createCause(Reason reason, List<Reason> consequences, List<RequirementResult> allRows) {
        List<RequirementResult> rows = allRows.stream()
                .filter(row -> streamReasons(row).anyMatch(reason::equals))
                .toList();
        List<Finding> findings = Finding.listDistinctFindings(rows).stream()
                .filter(finding -> finding.reason() == reason)
                .toList();
        // The engine's team is not blamed for what an unsound harness has failed to observe.
        boolean isDoubtful = reason.getStatus() == Status.UNOBSERVABLE
                && rows.stream().allMatch(row -> row.status() == Status.RUNNER_BLOCKED);
        Party party = isDoubtful ? Party.UNDETERMINED : reason.getParty();
        return new Cause(
                reason,
                party,
                party.getDescription(),
                reason.getDescription(),
                findings.isEmpty()
                        ? rows.getFirst().message()
                        : findings.getFirst().message(),
                (isDoubtful ? "Run again first, because the harness may have caused this. If it recurs: " : "")
                        + reason.getAdvice(),
                rows.stream().map(RequirementResult::id).toList(),
                findings.stream().map(Finding::id).filter(Objects::nonNull).toList(),
                consequences);
    }

    private static Stream<Reason> streamReasons(RequirementResult row) {
        return Stream.concat(Stream.of(row.reason()), row.findings().stream().map(Finding::reason));
    }
}
