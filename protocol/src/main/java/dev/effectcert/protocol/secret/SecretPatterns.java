package dev.effectcert.protocol.secret;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Recognizes a password, a token or a key by the name or the syntax that precedes it. */
public final class SecretPatterns {
    public static final String REDACTED = "(redacted)";

    private static final String PASSWORD_NAME = "(?i:(?<![a-z])(?:pass|pwd)|requirepass|masterauth|passw(?:or)?d"
            + "|passphrase|secret|(?:api|access|secret|private|license|signing|encryption)[-_]?key)";
    private static final String SETTING_NAME = "(?:" + PASSWORD_NAME + "|(?i:token|cli_auth|_salt|_cookie))";
    /** In free text, most tokens are step tokens and fencing tokens, which explain a finding. */
    private static final String TEXT_NAME =
            "(?:" + PASSWORD_NAME + "|(?i:(?:api|access|auth)[-_]?token)|_TOKEN|(?:--|[?&])token)";

    private static final String VALUE = "(?:\"([^\"]++)|'([^']++)|([^\\s\"'&;,]++))";
    private static final Predicate<String> IS_SECRET_NAME =
            Pattern.compile(SETTING_NAME + "\\z").asPredicate();
    private static final Predicate<String> IS_PUBLIC_VALUE = Pattern.compile(
                    "\\$\\w+|\\$[{(].*|--.*|(?i:true|false|yes|no|null|none)")
            .asMatchPredicate();
    private static final Pattern OPTION = Pattern.compile("-[\\w.-]+");
    private static final Pattern ASSIGNMENT = Pattern.compile("(-[\\w.-]+)=(.+)", Pattern.DOTALL);
    /** The one group of a pattern that takes part in a match is the secret. */
    private static final List<Pattern> TEXT_PATTERNS = Stream.of(
                    "://[^\\s/:@]*+:([^\\s/\"']+)@",
                    TEXT_NAME + "[\"']?+ ?[=:] ?" + VALUE,
                    "(?<!\\S)--[\\w.-]{0,64}" + SETTING_NAME + " ++" + VALUE,
                    "\\bredis-cli [^;|&]{0,200}?(?<= )-a ++" + VALUE,
                    "(?:\\bBearer|(?i:authorization)\\W{1,4}Basic) " + VALUE)
            .map(Pattern::compile)
            .toList();

    /** After {@code -p}, these are a port, a path, a variable or the next option. Anything else may be a password. */
    private static final String NO_PASSWORD =
            "(?:(?:\\S*:)?(?:\\d{1,5}|\\$\\{\\w+})(?:/tcp)?(?![^\\s\"'&;])|[-/$(]|\\.{1,2}/)";

    private static final Predicate<String> IS_NO_PASSWORD =
            Pattern.compile("^" + NO_PASSWORD).asPredicate();
    private static final String MYSQL_PROGRAM = "\\b(?:mysql|mariadb)[\\w-]*+";
    private static final Predicate<String> IS_MYSQL_PROGRAM =
            Pattern.compile(MYSQL_PROGRAM + "$").asPredicate();

    /** Short options in a shell script. In other text they would match too much. */
    private static final List<Pattern> SCRIPT_PATTERNS = Stream.of(
                    "(?<!mkdir|\\bcp) -p ++(?![\"']?" + NO_PASSWORD + ")" + VALUE,
                    MYSQL_PROGRAM + " [^;|&]{0,200}?(?<= )-p" + VALUE,
                    " (?:-u|--user) ++[\"']?[\\w.@-]++:(?!/)" + VALUE)
            .map(Pattern::compile)
            .toList();

    private SecretPatterns() {}

    /** Keeps only the program, because no pattern recognizes a password that is an argument of its own. Idempotent. */
    public static List<String> redactCommand(List<String> command) {
        return command.isEmpty()
                ? command
                : Stream.concat(
                                Stream.of(replaceInText(command.getFirst(), _ -> REDACTED)),
                                redactArguments(command.subList(1, command.size())).stream())
                        .toList();
    }

    public static List<String> redactArguments(List<String> arguments) {
        return arguments.isEmpty() ? arguments : List.of(REDACTED);
    }

    static int findMatchedGroup(MatchResult match) {
        return IntStream.rangeClosed(1, match.groupCount())
                .filter(group -> match.start(group) >= 0)
                .findFirst()
                .orElseThrow();
    }

    static boolean isSecretSetting(String name, String value) {
        return IS_SECRET_NAME.test(name) && !IS_PUBLIC_VALUE.test(value);
    }

    /** Returns {@code command} with the result of {@code replacer} in place of each secret. */
    static List<String> replaceInCommand(List<String> command, UnaryOperator<String> replacer) {
        List<String> result = new ArrayList<>();
        String option = "";
        for (String argument : command) {
            Matcher assignment = ASSIGNMENT.matcher(argument);
            if (isSecretSetting(option, argument) || (option.equals("-p") && !IS_NO_PASSWORD.test(argument))) {
                result.add(replacer.apply(argument));
            } else if (assignment.matches() && isSecretSetting(assignment.group(1), assignment.group(2))) {
                result.add(assignment.group(1) + "=" + replacer.apply(assignment.group(2)));
            } else if (argument.matches("-p[^$].*") && command.stream().anyMatch(IS_MYSQL_PROGRAM)) {
                result.add("-p" + replacer.apply(argument.substring(2)));
            } else if (option.matches("-u|--user") && argument.matches("(?!\\d+:\\d+$)[\\w.@-]+:[^$/].*")) {
                int startIndex = argument.indexOf(':') + 1;
                result.add(argument.substring(0, startIndex) + replacer.apply(argument.substring(startIndex)));
            } else {
                result.add(replaceMatches(SCRIPT_PATTERNS, replaceInText(argument, replacer), replacer));
            }
            option = OPTION.matcher(argument).matches() ? argument : "";
            if (option.equals("-a") && command.getFirst().endsWith("redis-cli")) {
                option = "--pass";
            }
        }
        return List.copyOf(result);
    }

    static String replaceInText(String text, UnaryOperator<String> replacer) {
        return replaceMatches(TEXT_PATTERNS, text, replacer);
    }

    private static String replaceMatches(List<Pattern> patterns, String text, UnaryOperator<String> replacer) {
        String result = text;
        for (Pattern pattern : patterns) {
            result = pattern.matcher(result).replaceAll(match -> {
                int group = findMatchedGroup(match);
                String value = match.group(group);
                return Matcher.quoteReplacement(new StringBuilder(match.group())
                        .replace(
                                match.start(group) - match.start(),
                                match.end(group) - match.start(),
                                IS_PUBLIC_VALUE.test(value) ? value : replacer.apply(value))
                        .toString());
            });
        }
        return result;
    }
}
