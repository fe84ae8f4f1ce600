package dev.effectcert.verdict.model;

import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.facts.Certainty;
import java.util.List;
import java.util.stream.Stream;

/** A key of the manifest whose omission is judged as its strictest value, but never fails an engine. */
public enum Setting {
    CLOCK_SKEW_TOLERANCE("timings.clockSkewTolerance"),
    SESSION_TIMEOUT("timings.sessionTimeout"),
    CLAIMS_AHEAD("claimsAhead: true"),
    SERVER_ASSIGNMENT("assignment: server");

    private final String declaration;

    Setting(String declaration) {
        this.declaration = declaration;
    }

    /** Lists the settings that {@code manifest} could declare, and omits. */
    public static List<Setting> listOmitted(Manifest manifest) {
        return Stream.of(values())
                .filter(setting -> switch (setting) {
                    case CLOCK_SKEW_TOLERANCE -> manifest.timings().clockSkewTolerance() == null;
                    case SESSION_TIMEOUT ->
                        manifest.hasConnectionOwnership() && manifest.timings().sessionTimeout() == null;
                    case CLAIMS_AHEAD -> manifest.claimsAhead() == null;
                    case SERVER_ASSIGNMENT ->
                        manifest.assignment() == null && !manifest.services().isEmpty();
                })
                .toList();
    }

    /** Returns a clause that describes {@code match}, which needs this setting, and says what the manifest must gain. */
    public String formatAdvice(Match match) {
        return match.formatDescription(Certainty.POSSIBLE) + "; declare " + declaration
                + " if the engine works that way";
    }
}
