package dev.effectcert.lab.web;

import dev.effectcert.protocol.Json;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.MimeMapping;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.handler.CorsHandler;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;

/** Serves the static files of the lab's web page. They hold no data: the page gets that from the API, with a token. */
public final class WebPage {
    private static final String INDEX_FILE = "index.html";
    private static final String FRAME_FILE = "frame.html";
    private static final int PREFLIGHT_CACHE_SECONDS = 3600;
    private static final List<String> FILES = List.of(
            INDEX_FILE,
            FRAME_FILE,
            "lab.css",
            "actions.js",
            "api.js",
            "builds.js",
            "compare.js",
            "connection.js",
            "dom.js",
            "health.js",
            "navigation.js",
            "main.js",
            "overview.js",
            "profiles.js",
            "run-view.js",
            "runs.js",
            "submit.js",
            "credentials.js",
            "tar.js");

    // With Trusted Types and no policy, the browser refuses to parse any string as markup or script.
    private static final String PAGE_POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; "
            + "frame-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
            + "require-trusted-types-for 'script'; trusted-types 'none'";
    private static final String FRAME_POLICY = "default-src 'none'; style-src 'unsafe-inline'; base-uri 'none'; "
            + "form-action 'none'; frame-ancestors 'self'";

    private WebPage() {}

    /** The page follows a failover to any of {@code apiUrls}, so each of those may call the others. */
    public static void addRoutes(Router router, List<URI> apiUrls) {
        List<String> origins = apiUrls.stream().map(WebPage::formatOrigin).toList();
        CorsHandler cors = CorsHandler.create()
                .addOrigins(origins)
                .allowedHeaders(Set.of("Authorization", "Content-Type"))
                .maxAgeSeconds(PREFLIGHT_CACHE_SECONDS);
        // The handler would refuse the POST of a page that was opened under another name, as through a tunnel.
        router.route("/api/*").handler(routing -> {
            String origin = routing.request().getHeader(HttpHeaders.ORIGIN);
            if (origin != null && origins.contains(origin)) {
                cors.handle(routing);
            } else {
                routing.next();
            }
        });
        String pagePolicy = PAGE_POLICY + "; connect-src 'self' " + String.join(" ", origins);
        for (String name : FILES) {
            addFile(router, name, readResource(name), name.equals(FRAME_FILE) ? FRAME_POLICY : pagePolicy);
        }
        addFile(router, "coordinators.json", Json.encode(origins), pagePolicy);
    }

    /** Formats {@code url} as a browser does in the header {@code Origin}. */
    static String formatOrigin(URI url) {
        String defaultPort = url.getScheme().equals("https") ? ":443$" : ":80$";
        return url.toString().toLowerCase(Locale.ROOT).replaceFirst(defaultPort, "");
    }

    private static void addFile(Router router, String name, byte[] content, String policy) {
        router.get(name.equals(INDEX_FILE) ? "/" : "/" + name)
                .handler(routing -> routing.response()
                        .putHeader(HttpHeaders.CONTENT_TYPE, MimeMapping.mimeTypeForFilename(name) + "; charset=utf-8")
                        .putHeader(HttpHeaders.CACHE_CONTROL, "no-cache")
                        .putHeader("Content-Security-Policy", policy)
                        .putHeader("X-Content-Type-Options", "nosniff")
                        .putHeader("Referrer-Policy", "no-referrer")
                        .end(Buffer.buffer(content)));
    }

    private static byte[] readResource(String name) {
        try (InputStream input = Objects.requireNonNull(WebPage.class.getResourceAsStream(name), name)) {
            return input.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
