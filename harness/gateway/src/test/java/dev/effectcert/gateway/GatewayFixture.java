package dev.effectcert.gateway;

import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Routes;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.HostSpec;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.TrafficLimits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A real gateway on 2 in-memory lanes, with and without sharing, and with a stall threshold of 500 ms and a quiet window of 1 s. */
@ParameterizedClass(name = "{0} connection loops")
@ValueSource(ints = {2, 5})
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class GatewayFixture {
    static final int AGENT = 1;
    static final Sender HOST = new Sender(3, 2);
    static final String ACK = "HTTP/1.1 204";

    final StepTokens stepTokens = new StepTokens(StepTokens.generateKey());
    final List<MemoryWriter> writers = new CopyOnWriteArrayList<>();
    private final List<RawClient> clients = new ArrayList<>();
    Plan plan;
    Gateway gateway;
    TrafficLimits limits = TrafficLimits.UNLIMITED;

    @Parameter
    int connectionLoopCount;

    @TempDir
    Path directory;

    @AfterEach
    void closeGateway() throws IOException {
        for (RawClient client : clients) {
            client.close();
        }
        gateway.close().orTimeout(20, TimeUnit.SECONDS).join();
    }

    void startGateway() throws IOException {
        startGateway(new GatewayHooks() {});
    }

    void startGateway(GatewayHooks hooks) throws IOException {
        Path profile = Files.writeString(
                directory.resolve("profile.yaml"), "{extends: quick, windows: {quietFloor: 1s, canaryLapse: 1s}}");
        Duration second = Duration.ofSeconds(1);
        Manifest manifest = new Manifest(
                "engine",
                null,
                Guarantee.EXACTLY_ONCE,
                List.of(),
                List.of(),
                new Timings(null, second, second, second.dividedBy(2), null),
                new HostSpec(List.of("true"), Map.of("STORE_PASSWORD", "hunter2"), 2, second),
                List.of());
        RunDescription run =
                new RunDescription("run", "test", "sha256:0", 1, manifest, Profiles.load(profile.toString()), 2, 2, 3);
        plan = run.createPlan();
        gateway = new HttpGateway(
                new GatewayConfig(
                        run,
                        plan,
                        AGENT,
                        stepTokens,
                        List.of(),
                        Credentials.generateRandom(),
                        limits,
                        connectionLoopCount),
                hooks,
                (context, lane) -> {
                    writers.add(new MemoryWriter(context, lane));
                    return writers.getLast();
                });
    }

    RawClient openClient() throws IOException {
        clients.add(new RawClient(gateway.getUrl()));
        return clients.getLast();
    }

    String formatEffect(int step, String deliveryId) {
        return new String(
                Json.encode(new Effect(stepTokens.mintToken(step), "L", deliveryId, "E", "P")),
                StandardCharsets.ISO_8859_1);
    }

    String formatHead(String path) {
        return "POST " + path + " HTTP/1.1\r\nAuthorization: Bearer " + gateway.issueCredential(HOST) + "\r\n";
    }

    String formatRequest(String path, String body) {
        return formatHead(path) + "Content-Length: " + body.length() + "\r\n\r\n" + body;
    }

    String formatAttempt(String deliveryId) {
        return formatRequest(Routes.EFFECTS, formatEffect(7, deliveryId));
    }

    static Attempt createAttempt(String deliveryId) {
        return new Attempt(7, HOST, "L", deliveryId, "E", "P");
    }

    List<EvidenceRecord> listRecords() {
        return writers.stream()
                .flatMap(writer -> writer.records.stream())
                .sorted(Comparator.comparing(EvidenceRecord::id))
                .toList();
    }

    <T extends Event> List<T> listEvents(Class<T> type) {
        return listRecords().stream()
                .map(EvidenceRecord::event)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    <T extends Event> List<T> awaitEvents(Class<T> type, int count) {
        return await().pollInterval(Duration.ofMillis(5))
                .until(() -> listEvents(type), events -> events.size() >= count);
    }
}
