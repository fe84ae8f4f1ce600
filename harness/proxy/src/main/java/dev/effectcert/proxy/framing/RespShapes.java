package dev.effectcert.proxy.framing;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Names the intercepted commands of one Redis connection by their script and first key. */
final class RespShapes {
    /** The name, the script, the number of keys and the first key of an EVAL. */
    static final int MAX_STRING_COUNT = 4;

    private static final int SCRIPT_HASH_DIGITS = 8;
    private static final int MAX_TRANSACTION_SHAPES = 64;

    /** The distinct shapes of the open transaction. */
    private final Set<String> transactionShapes = new LinkedHashSet<>();

    boolean isInTransaction() {
        return !transactionShapes.isEmpty();
    }

    /** Returns null from MULTI until EXEC, whose shape includes the others, because nothing runs before EXEC. */
    @Nullable
    String addCommand(String name, List<String> strings) {
        String shape = computeShape(name, strings);
        if (name.equals("EXEC") || name.equals("DISCARD") || name.equals("RESET")) {
            transactionShapes.add(shape);
            shape = String.join("; ", transactionShapes);
            transactionShapes.clear();
        } else if (name.equals("MULTI") || !transactionShapes.isEmpty()) {
            if (transactionShapes.size() < MAX_TRANSACTION_SHAPES) {
                transactionShapes.add(shape);
            }
            return null;
        }
        return shape;
    }

    private static String computeShape(String name, List<String> strings) {
        if (strings.size() == 1 || name.equals("AUTH")) {
            return name;
        }
        String argument = strings.get(1);
        // A client sends EVAL until a connection has loaded the script, and EVALSHA from then on.
        return switch (name) {
            case "EVAL", "EVAL_RO" -> formatScriptCall(hashScript(argument), strings);
            case "EVALSHA", "EVALSHA_RO" -> formatScriptCall(argument.toLowerCase(Locale.ROOT), strings);
            default -> name + " " + Shapes.removeIds(argument);
        };
    }

    private static String formatScriptCall(String hash, List<String> strings) {
        boolean hasKey = strings.size() == MAX_STRING_COUNT && !strings.get(2).equals("0");
        return "EVAL " + hash.substring(0, Math.min(hash.length(), SCRIPT_HASH_DIGITS))
                + (hasKey ? " " + Shapes.removeIds(strings.getLast()) : "");
    }

    private static String hashScript(String script) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-1").digest(script.getBytes(StandardCharsets.ISO_8859_1)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-1", e);
        }
    }
}
