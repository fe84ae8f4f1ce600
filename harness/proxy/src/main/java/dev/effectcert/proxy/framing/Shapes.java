package dev.effectcert.proxy.framing;

import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** Removes from a request's text what differs between requests of one kind. */
final class Shapes {
    static final int MAX_LENGTH = 120;

    private static final Pattern UUID = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final Pattern ID =
            Pattern.compile("(?<!\\p{Alnum})(\\p{Alpha}*+\\d\\p{Alnum}*+|\\p{XDigit}{8,}+(?!\\p{Alnum}))");
    /** The harness's payload repeats a key up to any length, and may be padded. */
    private static final Pattern PAYLOAD =
            Pattern.compile("key-\\d++(?:-key-\\d++)*+(?:-(?:key-?|ke?)?)?+x*+(?!\\p{Alnum})");
    /** The id is what remains of a long base64url word without the lower-case names at its ends. */
    private static final Pattern BASE64_WORD = Pattern.compile(
            "(?<![\\w-])((?:[a-z]{3,}+[-_]){0,8}+)([\\w-]{16,128}?)((?:[-_][a-z]{3,}+){0,8}+)(?![\\w-])");

    private static final Pattern CLASS_CHANGE = Pattern.compile("[a-z](?=[A-Z])|\\d(?=\\p{Alpha})|\\p{Alpha}(?=\\d)");
    private static final Pattern DIGIT_AND_BOTH_CASES = Pattern.compile("(?=\\D*+\\d)(?=[^a-z]*+[a-z])[^A-Z]*+[A-Z]");
    private static final int MIN_CLASS_CHANGES = 4;
    private static final Pattern ID_SEQUENCE = Pattern.compile("[-$]?\\?(?:[-+.,:$ ]*+\\?)*+");
    private static final Pattern UNPRINTABLE = Pattern.compile("[^!-~]+");
    private static final Pattern STRING_LITERAL = Pattern.compile("'[^']*+'?");

    /** Half of what the framers keep of a statement, whose end moves with the lengths of its literals. */
    private static final int MAX_SQL_SHAPE_LENGTH = 8 << 10;

    private static final int MAX_CACHED_COUNT = 1024;
    private static final int MAX_CACHED_LENGTH = 16 << 10;
    /** Idle cells repeat a few long statements, and matching each one again would saturate the proxy's thread. */
    private static final Map<String, String> SHAPES_BY_STATEMENT = new ConcurrentHashMap<>();

    private Shapes() {}

    static String computeSqlShape(String statement) {
        if (statement.length() > MAX_CACHED_LENGTH) {
            return removeSqlValues(statement);
        }
        if (SHAPES_BY_STATEMENT.size() >= MAX_CACHED_COUNT) {
            SHAPES_BY_STATEMENT.clear();
        }
        return SHAPES_BY_STATEMENT.computeIfAbsent(statement, Shapes::removeSqlValues);
    }

    private static String removeSqlValues(String statement) {
        String shape = statement.isBlank()
                ? "empty statement"
                : removeIds(STRING_LITERAL.matcher(statement).replaceAll("?"));
        return shape.substring(0, Math.min(shape.length(), MAX_SQL_SHAPE_LENGTH));
    }

    /** Replaces each number, hexadecimal or base64url id, payload, word with a digit, or list of those with one question mark. */
    static String removeIds(String text) {
        String printable = UNPRINTABLE.matcher(text).replaceAll(" ").strip();
        String replaced =
                PAYLOAD.matcher(UUID.matcher(printable).replaceAll("?")).replaceAll("?");
        replaced = BASE64_WORD.matcher(replaced).replaceAll(word -> isRandom(word.group(2)) ? "$1?$3" : "$0");
        return ID_SEQUENCE.matcher(ID.matcher(replaced).replaceAll("?")).replaceAll("?");
    }

    /** A name in camel case has no digit, or few changes between lower case, upper case and digits. */
    private static boolean isRandom(String word) {
        return DIGIT_AND_BOTH_CASES.matcher(word).lookingAt()
                && CLASS_CHANGE.matcher(word).results().count() >= MIN_CLASS_CHANGES;
    }

    /** A hash replaces the end of a long shape, so that statements with a common prefix stay distinct. */
    static String limitLength(String shape) {
        if (shape.length() <= MAX_LENGTH) {
            return shape;
        }
        String suffix = "... #%08x".formatted(shape.hashCode());
        return shape.substring(0, MAX_LENGTH - suffix.length()) + suffix;
    }
}
