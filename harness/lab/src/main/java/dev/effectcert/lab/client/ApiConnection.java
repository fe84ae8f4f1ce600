package dev.effectcert.lab.client;

import dev.effectcert.lab.api.ApiError;
import dev.effectcert.lab.api.ClientConfig;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.config.Durations;
import dev.effectcert.transport.HttpStatusException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Sends each request to the coordinators in turn until the active one answers. Thread-safe. */
final class ApiConnection implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);
    // A larger body is sent only after "100 Continue", so that a refusal does not wait for the upload.
    private static final int MAX_UNCONFIRMED_BODY_BYTES = 1 << 20;

    private final ClientConfig config;
    private final Duration retryTimeout;
    private final HttpClient client;
    private volatile int activeIndex;

    ApiConnection(ClientConfig config, Duration retryTimeout) {
        this.config = config;
        this.retryTimeout = retryTimeout;
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
        if (config.certificateAuthority() != null) {
            builder.sslContext(createSslContext(config.certificateAuthority()));
        }
        client = builder.build();
    }

    /**
     * Returns the body of the successful response, or writes it to {@code responseFile}. The request must be idempotent.
     *
     * @throws HttpStatusException if the active coordinator refuses the request
     * @throws IOException if no coordinator serves it within the retry timeout
     */
    byte[] sendRequest(
            String method,
            String path,
            HttpRequest.BodyPublisher body,
            @Nullable Path responseFile,
            Duration attemptTimeout)
            throws IOException, InterruptedException {
        long deadlineNs = 0;
        Map<URI, String> failures = new TreeMap<>();
        int firstIndex = activeIndex;
        do {
            for (int offset = 0; offset < config.urls().size(); offset++) {
                int index = (firstIndex + offset) % config.urls().size();
                URI url = config.urls().get(index);
                HttpRequest request = HttpRequest.newBuilder(url.resolve("/api/v1" + path))
                        .header("Authorization", "Bearer " + config.token())
                        .expectContinue(body.contentLength() > MAX_UNCONFIRMED_BODY_BYTES)
                        .method(method, body)
                        .build();
                try {
                    byte[] response = sendOnce(request, responseFile, attemptTimeout);
                    activeIndex = index;
                    return response;
                } catch (IOException e) {
                    if (failures.isEmpty()) {
                        // Counted from here, because a transfer can take longer than retryTimeout before it fails.
                        deadlineNs = System.nanoTime() + retryTimeout.toNanos();
                    }
                    failures.put(url, String.valueOf(e.getMessage()));
                }
            }
            Thread.sleep(RETRY_DELAY);
        } while (deadlineNs - System.nanoTime() > 0);
        throw new IOException(
                "no coordinator served the request within " + Durations.format(retryTimeout) + ": " + failures);
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    private byte[] sendOnce(HttpRequest request, @Nullable Path responseFile, Duration timeout)
            throws IOException, InterruptedException {
        // The timeout of an HttpRequest would not cover the response body.
        Future<HttpResponse<byte[]>> exchange = client.sendAsync(
                request,
                head -> responseFile == null || head.statusCode() != 200
                        ? HttpResponse.BodySubscribers.ofByteArray()
                        : HttpResponse.BodySubscribers.mapping(
                                HttpResponse.BodySubscribers.ofFile(
                                        responseFile,
                                        StandardOpenOption.CREATE,
                                        StandardOpenOption.WRITE,
                                        StandardOpenOption.TRUNCATE_EXISTING),
                                _ -> new byte[0]));
        try {
            return checkResponse(exchange.get(timeout.toMillis(), TimeUnit.MILLISECONDS));
        } catch (ExecutionException e) {
            throw new IOException(e.getMessage(), e);
        } catch (TimeoutException e) {
            throw new IOException("no response within " + Durations.format(timeout), e);
        } finally {
            exchange.cancel(true);
        }
    }

    private static byte[] checkResponse(HttpResponse<byte[]> response) throws IOException {
        int status = response.statusCode();
        if (status == 200) {
            return response.body();
        }
        boolean isJson = response.headers().allValues("Content-Type").contains("application/json");
        String message = isJson ? Json.decode(response.body(), ApiError.class).error() : "HTTP status " + status;
        if (status == 503) {
            throw new IOException(message);
        }
        throw new HttpStatusException(status, message);
    }

    private static SSLContext createSslContext(String authorityPem) {
        try {
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            trusted.setCertificateEntry(
                    "lab",
                    CertificateFactory.getInstance("X.509")
                            .generateCertificate(
                                    new ByteArrayInputStream(authorityPem.getBytes(StandardCharsets.UTF_8))));
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(trusted);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, factory.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw new InvalidInputException(
                    "certificateAuthority: expected an X.509 certificate as PEM: " + e.getMessage(), e);
        }
    }
}
