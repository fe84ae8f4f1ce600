package dev.effectcert.protocol.manifest;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The {@code ${EFFECTCERT_NAME}} references in a manifest. Other {@code $} expressions stay as they are. */
public final class Placeholders {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{(EFFECTCERT_\\w+)}");

    private Placeholders() {}

    public static String expandText(String text, Map<String, String> variables) {
        return PLACEHOLDER
                .matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(Objects.requireNonNull(
                        variables.get(match.group(1)), () -> match.group() + " is not defined")));
    }

    /** Returns the text before, between and after the placeholders. */
    public static List<String> splitText(String text) {
        return List.of(PLACEHOLDER.split(text, -1));
    }

    static List<String> listNames(String text) {
        return PLACEHOLDER.matcher(text).results().map(match -> match.group(1)).toList();
    }
}
