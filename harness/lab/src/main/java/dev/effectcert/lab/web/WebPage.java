package dev.effectcert.lab.web;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.MimeMapping;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;

/** Serves the static files of the lab's web page. They hold no data: the page gets that from the API, with a token. */
public final class WebPage {
    private static final String INDEX_FILE = "index.html";
    private static final String FRAME_FILE = "frame.html";
    private static final List<String> FILES = List.of(
            INDEX_FILE,
            FRAME_FILE,
            "lab.css",
            "actions.js",
            "api.js",
            "builds.js",
            "compare.js",
            "dom.js",
            "main.js",
            "overview.js",
            "run-view.js",
            "runs.js",
            "submit.js",
            "credentials.js",
            "tar.js");

    // With Trusted Types and no policy, the browser refuses to parse any string as markup or script.
    private static final String PAGE_POLICY =
            "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
                    + "frame-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
                    + "require-trusted-types-for 'script'; trusted-types 'none'";
    private static final String FRAME_POLICY = "default-src 'none'; style-src 'unsafe-inline'; base-uri 'none'; "
            + "form-action 'none'; frame-ancestors 'self'";

    private WebPage() {}

    public static void addRoutes(Router router) {
        for (String name : FILES) {
            byte[] content = readResource(name);
            router.get(name.equals(INDEX_FILE) ? "/" : "/" + name)
                    .handler(routing -> routing.response()
                            .putHeader(
                                    HttpHeaders.CONTENT_TYPE, MimeMapping.mimeTypeForFilename(name) + "; charset=utf-8")
                            .putHeader(HttpHeaders.CACHE_CONTROL, "no-cache")
                            .putHeader("Content-Security-Policy", name.equals(FRAME_FILE) ? FRAME_POLICY : PAGE_POLICY)
                            .putHeader("X-Content-Type-Options", "nosniff")
                            .putHeader("Referrer-Policy", "no-referrer")
                            .end(Buffer.buffer(content)));
        }
    }

    private static byte[] readResource(String name) {
        try (InputStream input = Objects.requireNonNull(WebPage.class.getResourceAsStream(name), name)) {
            return input.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
