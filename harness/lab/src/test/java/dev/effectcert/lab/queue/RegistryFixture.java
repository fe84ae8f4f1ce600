package dev.effectcert.lab.queue;

import dev.effectcert.lab.api.Submission;
import dev.effectcert.lab.store.ArchiveReplica;
import dev.effectcert.lab.store.ArchiveStore;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.registry.RegistryClient;
import dev.effectcert.registry.RegistryMember;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.PortReservation;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;

/** A registry of three members in this process. */
public abstract class RegistryFixture {
    protected static final Manifest MANIFEST = Manifests.load(Path.of("../../engines/reference/engine.yaml"));

    protected final Vertx vertx = VertxRuntime.createVertx(2);
    protected final Credentials credentials = Credentials.generateRandom();
    protected RegistryClient registry;
    protected ArchiveStore archives;

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final Deque<AutoCloseable> memberResources = new ArrayDeque<>();
    private List<Address> members;

    /** A second call replaces the registry, as if its disks had been replaced by {@code directory}. */
    protected void startRegistry(Path directory) throws IOException {
        members = Stream.generate(() -> Address.ofLoopback(
                        addResource(PortReservation.reserve()).getPort()))
                .limit(3)
                .toList();
        startMembers(directory);
        archives = addResource(new ArchiveStore(vertx, credentials, members));
        registry = addResource(new RegistryClient(vertx, credentials, members, Duration.ofMinutes(1)));
    }

    /** Stops the members, and starts them at the same addresses on a copy of {@code backup} in {@code directory}. */
    protected void restartRegistry(Path backup, Path directory) throws Exception {
        stopMembers();
        PathUtils.copyDirectory(backup, directory);
        startMembers(directory);
    }

    @AfterEach
    protected void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
        stopMembers();
        VertxRuntime.awaitResult(vertx.close());
    }

    protected <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }

    protected RegistrySession openSession() {
        return new RegistrySession(
                registry,
                registry.acquireEpoch(registry.getLease(), "coordinator").epoch());
    }

    public static RunSpec createSpec(String runId, String team, String buildId, String archiveDigest) {
        Submission submission = new Submission(team, "engine", null, "", "quick", 8, 1, 1);
        return new RunSpec(
                runId,
                Instant.EPOCH,
                1,
                null,
                submission,
                buildId,
                archiveDigest,
                "",
                List.of(8),
                runId,
                "",
                null,
                null);
    }

    private void startMembers(Path directory) throws IOException {
        for (int index = 0; index < members.size(); index++) {
            JsonServer server = new JsonServer(vertx, credentials, members.get(index));
            memberResources.push(server);
            memberResources.push(RegistryMember.start(
                    vertx, credentials, server, members, index, directory.resolve("member-" + index)));
            memberResources.push(new ArchiveReplica(server, directory.resolve("archives-" + index), () -> true));
            server.start();
        }
    }

    private void stopMembers() throws Exception {
        while (!memberResources.isEmpty()) {
            memberResources.pop().close();
        }
    }
}
