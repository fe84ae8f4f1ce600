package dev.effectcert.protocol.secret;

import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Placeholders;
import dev.effectcert.protocol.manifest.ServiceSpec;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Collects the values of a manifest that no published file may quote: its environment, and the credentials in its commands. */
public final class ManifestSecrets {
    private static final int MAX_SHORT_VALUE_LENGTH = 4;
    private static final Comparator<String> LONGEST_FIRST =
            Comparator.comparingInt(String::length).reversed().thenComparing(Comparator.naturalOrder());

    private final Map<String, String> replacementsByValue = new TreeMap<>(LONGEST_FIRST);
    private final Set<String> credentials = new TreeSet<>(LONGEST_FIRST);

    public static ManifestSecrets fromManifest(Manifest manifest) {
        ManifestSecrets secrets = new ManifestSecrets();
        manifest.host().environment().forEach(secrets::addDistinctiveVariable);
        secrets.addCommand(manifest.host().command());
        for (ServiceSpec service : manifest.services()) {
            service.environment().forEach(secrets::addDistinctiveVariable);
            List.of(service.command(), service.readinessCommand(), service.listArguments())
                    .forEach(secrets::addCommand);
        }
        return secrets;
    }

    public void addVariable(String name, String value) {
        listSpellings(value).forEach(spelling -> replacementsByValue.put(spelling, "${" + name + "}"));
        var _ = SecretPatterns.isSecretSetting(name, value)
                ? addCredential(value)
                : SecretPatterns.replaceInText(value, this::addCredential);
    }

    public void addCommand(List<String> command) {
        var _ = SecretPatterns.replaceInCommand(command, this::addCredential);
    }

    /** Lists the values, or parts of them, that {@link SecretPatterns} recognizes, longest first. */
    public List<String> listCredentials() {
        return List.copyOf(credentials);
    }

    /**
     * Returns a function that replaces each variable's value with {@code ${NAME}}, except a short one inside a longer word
     * or number. It also redacts credentials, including recognizable ones that are not in the manifest.
     */
    public UnaryOperator<String> createRedactor() {
        List<String> replacements = List.copyOf(replacementsByValue.values());
        Pattern values = Pattern.compile(replacementsByValue.keySet().stream()
                .map(value -> "|(" + formatPattern(value) + ")")
                .collect(Collectors.joining("", "(?!)", "")));
        return text -> SecretPatterns.replaceInText(
                values.matcher(text)
                        .replaceAll(match ->
                                Matcher.quoteReplacement(replacements.get(SecretPatterns.findMatchedGroup(match) - 1))),
                _ -> SecretPatterns.REDACTED);
    }

    /** A setting such as WORKERS=2 would replace the counters that explain a finding. */
    private void addDistinctiveVariable(String name, String value) {
        if (value.length() > MAX_SHORT_VALUE_LENGTH || SecretPatterns.isSecretSetting(name, value)) {
            addVariable(name, value);
        }
    }

    private String addCredential(String credential) {
        for (String spelling : listSpellings(credential)) {
            credentials.add(spelling);
            replacementsByValue.putIfAbsent(spelling, SecretPatterns.REDACTED);
        }
        return credential;
    }

    private static List<String> listSpellings(String value) {
        String text = value.strip();
        List<String> literals = Placeholders.splitText(text);
        // Such a value is the harness's own, and its pattern would match most words.
        if (text.isEmpty() || (literals.size() > 1 && String.join("", literals).length() <= MAX_SHORT_VALUE_LENGTH)) {
            return List.of();
        }
        // Most languages print a string with doubled backslashes in an error.
        String escaped = text.replace("\\", "\\\\");
        return List.of(text, escaped, escaped.replace("\"", "\\\""), URLEncoder.encode(text, StandardCharsets.UTF_8));
    }

    private static String formatPattern(String value) {
        return value.length() <= MAX_SHORT_VALUE_LENGTH
                ? "(?<!\\p{Alnum})" + Pattern.quote(value) + "(?!\\p{Alnum})"
                : Placeholders.splitText(value).stream()
                        .dropWhile(String::isEmpty)
                        .map(Pattern::quote)
                        .collect(Collectors.joining("[\\w.:/-]{1,512}"));
    }
}
