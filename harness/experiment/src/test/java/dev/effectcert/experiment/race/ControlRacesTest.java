package dev.effectcert.experiment.race;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.gateway.Gateway;
import dev.effectcert.gateway.GatewayConfig;
import dev.effectcert.gateway.GatewayHooks;
import dev.effectcert.gateway.HttpGateway;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.ClaimEntry;
import dev.effectcert.protocol.ClaimResult;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.PortReservation;
import dev.effectcert.transport.VertxRuntime;
import dev.effectcert.witness.WitnessNode;
import dev.effectcert.witness.WitnessTopology;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the control racers against a real gateway and a real witness shard. */
@Timeout(60)
class ControlRacesTest implements GatewayHooks {
    private final Credentials credentials = Credentials.generateRandom();
    private final List<AutoCloseable> resources = new ArrayList<>();
    private final List<Attempt> attempts = new CopyOnWriteArrayList<>();
    private ThreadEngine engine;

    @TempDir
    Path directory;

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldStoreAnEffectOfEveryControlRacer(boolean claimLink) throws Exception {
        engine = new ThreadEngine(Profiles.load("quick"), claimLink, _ -> false, ThreadEngine.COMPARE_AND_SET);
        resources.add(engine);
        Plan plan = engine.links.plan;
        StepTokens stepTokens = new StepTokens(StepTokens.generateKey());
        RunDescription run =
                new RunDescription("run-1", "test", "sha256:0", 1, plan.getManifest(), plan.getProfile(), 1, 1, 1);
        Gateway gateway = HttpGateway.start(
                new GatewayConfig(run, plan, 0, stepTokens, List.of(startShard()), credentials), this);
        resources.add(() -> gateway.close().join());

        engine.races.runControlRaces(plan.getGroups().getFirst(), gateway, stepTokens);

        assertThat(plan.getControlRaces())
                .isNotEmpty()
                .allSatisfy(race -> assertThat(attempts)
                        .filteredOn(attempt -> attempt.step() == race.step())
                        .extracting(attempt -> attempt.sender().host())
                        .containsExactlyInAnyOrderElementsOf(race.hosts()));
        assertThat(attempts).extracting(Attempt::deliveryId).doesNotHaveDuplicates();
    }

    @Override
    public void onAttemptStored(Attempt attempt, PendingResponse ack) {
        attempts.add(attempt);
        ack.sendResponse();
    }

    @Override
    public void onClaimEntry(Sender sender, ClaimEntry entry, PendingResponse response) {
        engine.races.enterClaim(sender, entry, response);
    }

    @Override
    public void onClaimResult(Sender sender, ClaimResult result, PendingResponse response) {
        engine.races.reportClaim(sender, result, response);
    }

    private List<Address> startShard() throws IOException {
        Vertx vertx = VertxRuntime.createVertx(2);
        resources.add(() -> vertx.close().await());
        List<PortReservation> ports =
                Stream.generate(PortReservation::reserve).limit(3).toList();
        resources.addAll(ports);
        List<Address> addresses =
                ports.stream().map(port -> Address.ofLoopback(port.getPort())).toList();
        for (int index = 0; index < addresses.size(); index++) {
            JsonServer server = new JsonServer(vertx, credentials, addresses.get(index));
            resources.add(WitnessNode.start(
                    vertx,
                    credentials,
                    server,
                    new WitnessTopology(addresses),
                    index,
                    directory.resolve("node-" + index)));
            resources.add(server);
            server.start();
        }
        return addresses;
    }
}
