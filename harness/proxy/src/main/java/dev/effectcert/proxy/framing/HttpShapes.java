package dev.effectcert.proxy.framing;

import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.proxy.message.Message.Outcome;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Computes the shapes and outcomes of HTTP messages. */
final class HttpShapes {
    static final int MAX_BODY_PREFIX_BYTES = 2048;

    private static final int MAX_TARGET_LENGTH = 1024;
    private static final Pattern QUERY_VALUE = Pattern.compile("=[^&]*");
    private static final Pattern OPERATION_FIELD = Pattern.compile(
            "\"(?:op|operation|method|action|command|cmd|sql|query|statement)\"\\s*+:\\s*+\"([^\"]*+)\"");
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

    /** Adds the operation that a JSON body names, because an RPC service may have only one route. */
    static String computeShape(Request request, CharSequence body) {
        Matcher operation = OPERATION_FIELD.matcher(body);
        return request.computeShape() + (operation.find() ? " " + Shapes.removeIds(operation.group(1)) : "");
    }

    /** A body has no result if it is empty, or is JSON whose every value is empty, null, false, 0 or -1. */
    static Outcome classifyBody(CharSequence body) {
        return EMPTY_JSON.matcher(body).matches() ? Outcome.NONE : Outcome.ROWS;
    }
}
