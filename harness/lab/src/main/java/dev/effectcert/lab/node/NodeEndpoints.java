package dev.effectcert.lab.node;

import dev.effectcert.lab.credentials.CredentialFiles;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.TlsFiles;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.http.HttpHeaders;
import java.io.IOException;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The health and Prometheus endpoints of a daemon. Thread-safe. */
public final class NodeEndpoints {
    private final Supplier<NodeHealth> health;
    private final Consumer<MeterRegistry> roleMetrics;
    private @Nullable PrometheusMeterRegistry meters;

    private NodeEndpoints(Supplier<NodeHealth> health, Consumer<MeterRegistry> roleMetrics) {
        this.health = health;
        this.roleMetrics = roleMetrics;
    }

    /** {@code roleMetrics} registers the daemon's own meters, at the first scrape. */
    public static void addRoutes(
            JsonServer server,
            Credentials credentials,
            Supplier<NodeHealth> health,
            Consumer<MeterRegistry> roleMetrics)
            throws IOException {
        TlsFiles tls = credentials.tls();
        NodeEndpoints endpoints = new NodeEndpoints(
                health, tls == null ? roleMetrics : roleMetrics.andThen(createCertificateMetric(tls)));
        server.getRouter().get(NodeHealth.PATH).handler(HttpCall.createHandler(call -> {
            NodeHealth report = health.get();
            call.routing().response().setStatusCode(report.healthy() ? 200 : 503);
            call.sendJson(report);
        }));
        server.getRouter()
                .get("/metrics")
                .handler(HttpCall.createHandler(call -> call.routing()
                        .response()
                        .putHeader(HttpHeaders.CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")
                        .end(endpoints.scrapeMetrics())));
    }

    // The file is read now, because the node keeps presenting this certificate after the file is replaced.
    private static Consumer<MeterRegistry> createCertificateMetric(TlsFiles tls) throws IOException {
        Instant expiry = CredentialFiles.readCertificateExpiry(tls);
        return registry -> Gauge.builder("effectcert.certificate.expiry.timestamp.seconds", expiry::getEpochSecond)
                .register(registry);
    }

    // The meters are created on demand, so that the nodes of a local run do not load Micrometer at start-up.
    private synchronized String scrapeMetrics() {
        if (meters == null) {
            PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
            Stream.of(
                            new JvmMemoryMetrics(),
                            new JvmGcMetrics(),
                            new JvmThreadMetrics(),
                            new FileDescriptorMetrics(),
                            new ProcessorMetrics(),
                            new UptimeMetrics())
                    .forEach(binder -> binder.bindTo(registry));
            Gauge.builder("effectcert.healthy", () -> health.get().healthy() ? 1 : 0)
                    .register(registry);
            Gauge.builder("effectcert.disk.free.bytes", () -> health.get().freeDiskBytes())
                    .register(registry);
            roleMetrics.accept(registry);
            meters = registry;
        }
        return meters.scrape();
    }
}
