package dev.effectcert.proxy.framing;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Removes a manifest's credentials from shapes, which are published. Immutable. */
public final class ShapeRedactor {
    private static final Pattern WORD = Pattern.compile("\\p{Alpha}+");
    /** A shorter credential may equal a keyword, by which requests differ. */
    private static final int MIN_LETTER_COUNT = 5;

    static final ShapeRedactor NONE = new ShapeRedactor(List.of());

    private final @Nullable Pattern pattern;

    public ShapeRedactor(List<String> credentials) {
        // A shape keeps only the words of a credential that are no ids, and not always its punctuation.
        String alternatives = credentials.stream()
                .map(credential -> WORD.matcher(Shapes.removeIds(credential))
                        .results()
                        .map(MatchResult::group)
                        .toList())
                .filter(words -> String.join("", words).length() >= MIN_LETTER_COUNT)
                .map(words -> String.join("\\P{Alpha}+", words))
                .collect(Collectors.joining("|"));
        pattern = alternatives.isEmpty()
                ? null
                : Pattern.compile("(?<!\\p{Alpha})(?:" + alternatives + ")(?!\\p{Alpha})");
    }

    /** Returns a listener that passes each request on to {@code listener}, with a redacted shape. */
    public RequestListener wrapListener(RequestListener listener) {
        return new RequestListener() {
            @Override
            public void onRequestStarted(Request request) {
                request.setRedactor(ShapeRedactor.this);
                listener.onRequestStarted(request);
            }

            @Override
            public void onRequestEnded(Request request) {
                listener.onRequestEnded(request);
            }

            @Override
            public void onTransientError(Request request, TransientError error) {
                request.setRedactor(ShapeRedactor.this);
                listener.onTransientError(request, error);
            }

            @Override
            public void onCallCancelled() {
                listener.onCallCancelled();
            }

            @Override
            public void onEncrypted() {
                listener.onEncrypted();
            }

            @Override
            public void onFramingLost(@Nullable String feature) {
                listener.onFramingLost(feature);
            }
        };
    }

    String redactShape(String shape) {
        return pattern == null ? shape : pattern.matcher(shape).replaceAll("?");
    }
}
