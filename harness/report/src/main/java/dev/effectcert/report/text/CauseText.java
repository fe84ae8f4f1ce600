package dev.effectcert.report.text;

import dev.effectcert.verdict.Cause;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import java.util.List;
import java.util.stream.Collectors;

/** Formats the causes of a verdict as plain text, for the terminal and {@code junit.xml}. */
public final class CauseText {
    private static final int MAX_NAMED_REQUIREMENTS = 5;

    private CauseText() {}

    /** Returns whole lines on the cause at {@code index}, all but the first indented by two spaces. */
    public static String formatCause(List<Cause> causes, int index) {
        Cause cause = causes.get(index);
        List<String> findings = cause.findings();
        return "Cause %s of %s (%s): %s\n"
                        .formatted(index + 1, causes.size(), cause.reason().getCode(), cause.description())
                + ("Responsible: " + cause.partyName() + "\n"
                                + (findings.isEmpty() ? "Detail" : findings.getFirst()) + ": " + cause.example() + "\n"
                                + (findings.size() < 2
                                        ? ""
                                        : "With the same reason: "
                                                + String.join(", ", findings.subList(1, findings.size())) + "\n")
                                + "Affects: " + formatRequirements(cause) + "\n"
                                + (cause.consequences().isEmpty()
                                        ? ""
                                        : "Consequences: " + formatConsequences(cause) + "\n")
                                + "Next step: " + cause.nextStep())
                        .indent(2);
    }

    public static String formatRequirements(Cause cause) {
        return cause.requirements().size() > MAX_NAMED_REQUIREMENTS
                ? cause.requirements().size() + " requirements"
                : cause.requirements().stream().map(Requirement::getCode).collect(Collectors.joining(", "));
    }

    public static String formatConsequences(Cause cause) {
        return cause.consequences().stream().map(Reason::getCode).collect(Collectors.joining(", "));
    }
}
