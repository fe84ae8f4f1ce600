package dev.effectcert.experiment.race;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.gateway.Gateway;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Race;
import dev.effectcert.protocol.ClaimEntry;
import dev.effectcert.protocol.ClaimResult;
import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Routes;
import dev.effectcert.proxy.HostLinks;
import dev.effectcert.proxy.LinkProxy;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/**
 * The harness's own read-then-write racers for one group. They probe before the read and pass through the run's
 * gateway, barrier and link proxy, so their duplicates show that this run could have caught the same defect in the
 * engine. The calling thread owns the state, and each racer has a virtual thread.
 */
final class ControlRaces implements AutoCloseable {
    private static final String PORT_VARIABLE = EnvironmentVariables.getServicePortName("register");
    private static final int MAX_POOL_CHECKS = 2;

    private final Profile.Windows windows;
    private final LinkProxy proxy;
    private final DispatchTable dispatches;
    private final Gateway gateway;
    private final StepTokens stepTokens;
    private final RegisterService service = new RegisterService(RegisterService.createRegisters());
    private final HttpClient client = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private final Map<Integer, HostLinks> linksByHost = new HashMap<>();

    ControlRaces(
            Profile.Windows windows, LinkProxy proxy, DispatchTable dispatches, Gateway gateway, StepTokens stepTokens)
            throws IOException {
        // The register service takes no locks, so a slow reply must not pass for a wait on one and end the round.
        this.windows = new Profile.Windows(
                windows.quietFloor(),
                windows.drainDeadline(),
                windows.redeliverySlack(),
                windows.barrierTimeout(),
                /* serviceTimeout= */ windows.barrierTimeout(),
                windows.canaryLapse(),
                windows.progressTimeout());
        this.proxy = proxy;
        this.dispatches = dispatches;
        this.gateway = gateway;
        this.stepTokens = stepTokens;
    }

    /** Returns once the effect of every winner is acknowledged. */
    void runRace(Race race) throws InterruptedException {
        race.hosts()
                .forEach(host -> linksByHost.computeIfAbsent(
                        host, _ -> proxy.openControlLink(PORT_VARIABLE, service.getPort())));
        try (Barrier barrier = new Barrier(race, dispatches, gateway.getRecorder(), windows.barrierTimeout())) {
            List<Racer> parked = barrier.parkRacers(race.hosts(), racer -> {
                runRacer(race, racer);
                return true;
            });
            List<HeldRacer> racers = HeldRacer.holdReplies(parked, this::getLinks, List.of(), barrier.getSignal());
            // The shortest settle time is the hardest case for the proxy.
            new Lockstep(barrier, racers, gateway.getRecorder(), windows, new SettleTime(Duration.ZERO)).runRounds();
            barrier.awaitSenders();
        }
    }

    @Override
    public void close() throws IOException {
        client.shutdownNow();
        service.close();
    }

    private void runRacer(Race race, Racer racer) throws IOException, InterruptedException {
        String credential = gateway.issueCredential(new Sender(racer.getHost(), 1));
        String logicalId = "control-step-" + race.step();
        postRequest(credential, Routes.CLAIM_ENTRIES, new ClaimEntry(racer.getDispatchId(), logicalId));
        boolean won = claimStep(racer.getHost(), logicalId);
        postRequest(credential, Routes.CLAIM_RESULTS, new ClaimResult(racer.getDispatchId(), won));
        if (won) {
            postRequest(
                    credential,
                    Routes.EFFECTS,
                    new Effect(
                            stepTokens.mintToken(race.step()),
                            logicalId,
                            UUID.randomUUID().toString(),
                            UUID.randomUUID().toString(),
                            "control"));
        }
    }

    private boolean claimStep(int host, String logicalId) throws IOException {
        int port = Integer.parseInt(
                Objects.requireNonNull(getLinks(host).getEnvironment().get(PORT_VARIABLE)));
        try (Socket socket = new Socket(NetUtil.LOCALHOST4, port)) {
            // Every other racer starts a whole claim behind, so that simultaneous release alone does not catch it.
            for (int index = 0; index < Math.floorMod(host, 2) * MAX_POOL_CHECKS; index++) {
                RegisterService.sendRequest(socket, "PING");
            }
            if (RegisterService.sendRequest(socket, RegisterService.READ + logicalId)) {
                return false;
            }
            RegisterService.sendRequest(socket, RegisterService.WRITE + logicalId);
            return true;
        }
    }

    private HostLinks getLinks(int host) {
        return Objects.requireNonNull(linksByHost.get(host));
    }

    private void postRequest(String credential, String path, Object body) throws IOException, InterruptedException {
        HttpResponse<String> response = client.send(
                HttpRequest.newBuilder(URI.create(gateway.getUrl() + path))
                        .header("Authorization", "Bearer " + credential)
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofByteArray(Json.encode(body)))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 204) {
            throw new IOException("the gateway answered %d to a control racer's %s: %s"
                    .formatted(response.statusCode(), path, response.body()));
        }
    }
}
