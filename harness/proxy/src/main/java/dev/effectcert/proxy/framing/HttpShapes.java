package dev.effectcert.proxy.framing;

import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.proxy.message.Message.Outcome;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Computes the shapes and outcomes of HTTP messages. */
final class HttpShapes {
    static final int MAX_BODY_PREFIX_BYTES = 64 << 10;

    private static final int MAX_TARGET_LENGTH = 1024;
    private static final Pattern QUERY_VALUE = Pattern.compile("=[^&]*");
    private static final Pattern OPERATION_FIELD = Pattern.compile(
            "\"(?:op|operation|method|action|command|cmd|sql|query|statement)\"\\s*+:\\s*+\"([^\"]*+)\"");
    private static final Pattern ESCAPED_WHITESPACE = Pattern.compile("\\\\[nrt]");
    private static final Pattern SQL_STRING =
            Pattern.compile("\" *+((?i:SELECT|INSERT|UPDATE|DELETE|REPLACE|WITH) [^\"]*+)\"");
    private static final Pattern EMPTY_JSON =
            Pattern.compile("(?:\"[^\"]*+\"\\s*+:|\"\"|null|false|0|-1|[\\s\\[\\]{},])*+");

    private HttpShapes() {}

    /** The shape keeps the names of query parameters, because one of them may make the request a long poll. */
    static Request createRequest(String method, String target, boolean isFramed) {
        String text = (isFramed ? "" : ServiceDelayed.OPAQUE_SHAPE + " ") + method + " "
                + target.substring(0, Math.min(target.length(), MAX_TARGET_LENGTH));
        return new Request(
                line -> Shapes.removeIds(
                        QUERY_VALUE.matcher(line.replace('?', '&')).replaceAll("")),
                text.getBytes(StandardCharsets.ISO_8859_1),
                isFramed);
    }

    /** Adds the operation and the SQL statements of a JSON body, because an RPC service may have only one route. */
    static String computeShape(Request request, CharSequence body) {
        String text = ESCAPED_WHITESPACE.matcher(body).replaceAll(" ");
        String operations = Stream.concat(
                        OPERATION_FIELD.matcher(text).results().limit(1),
                        SQL_STRING.matcher(text).results())
                .map(match -> Shapes.computeSqlShape(match.group(1)))
                .distinct()
                .collect(Collectors.joining("; "));
        return (request.computeShape() + " " + operations).strip();
    }

    /** A body has no result if it is empty, or is JSON whose every value is empty, null, false, 0 or -1. */
    static Outcome classifyBody(CharSequence body) {
        return EMPTY_JSON.matcher(body).matches() ? Outcome.NONE : Outcome.ROWS;
    }
}
