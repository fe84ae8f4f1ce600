package dev.effectcert.report.text;

import dev.effectcert.protocol.config.Durations;
import dev.effectcert.verdict.Coverage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** States what a profile's budget left out. */
public final class BudgetText {
    private BudgetText() {}

    /** Returns one noun phrase, with a full stop, for each kind of omission. */
    public static List<String> listExclusions(Coverage.Budget budget) {
        List<String> exclusions = new ArrayList<>();
        exclusions.add("%s%s: the budget of %s selected %s."
                .formatted(
                        Formats.formatQuantity(budget.omitted(), "further experiment"),
                        budget.omittedTraces() == 0
                                ? ""
                                : ", and those that %s would have given"
                                        .formatted(Formats.formatQuantity(budget.omittedTraces(), "further trace")),
                        Durations.format(Duration.ofSeconds(budget.seconds())),
                        Formats.formatQuantity(budget.selected(), "experiment")));
        if (!budget.omittedActions().isEmpty()) {
            exclusions.add("These actions, for which the budget selected no experiment: %s."
                    .formatted(budget.omittedActions().stream()
                            .map(action -> "\"" + action.describeAction() + "\"")
                            .collect(Collectors.joining(", "))));
        }
        if (!budget.earlierFindingsNotLanded().isEmpty()) {
            exclusions.add("The earlier run's findings whose experiments did not land: %s."
                    .formatted(String.join(", ", budget.earlierFindingsNotLanded())));
        }
        return exclusions;
    }
}
