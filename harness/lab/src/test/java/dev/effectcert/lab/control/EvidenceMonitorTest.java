package dev.effectcert.lab.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.LostWrite;
import dev.effectcert.lab.archive.ZipWriter;
import dev.effectcert.lab.queue.Allocation;
import dev.effectcert.lab.queue.RegistryFixture;
import dev.effectcert.lab.queue.RegistrySession;
import dev.effectcert.lab.queue.RunArchives;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.lab.queue.StreamSizes;
import dev.effectcert.lab.store.BundleStore;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.PortReservation;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.witness.WitnessClient;
import dev.effectcert.witness.WitnessTopology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EvidenceMonitorTest extends RegistryFixture {
    private static final RunDescription RUN = new RunDescription("run", "1", "sha256:0", 1, null, null, 1, 1, 2);

    private final List<PortReservation> ports =
            Stream.generate(PortReservation::reserve).limit(3).toList();
    private RegistrySession session;

    @TempDir
    Path directory;

    @BeforeEach
    void writeBundle() throws IOException {
        startRegistry(directory);
        session = openSession();
        new BundleWriter(directory.resolve("output/evidence"), RUN).writeClosed(Map.of());
    }

    @AfterEach
    void releaseWitnessPorts() {
        ports.forEach(PortReservation::close);
    }

    @Test
    void shouldExpectTheStreamsOfTheLastAttemptToPublish() throws IOException {
        StreamSizes.storeSizes(session, "run", Map.of());
        RegistrySession successor = openSession();

        StreamSizes.storeSizes(
                successor,
                "run",
                Map.of(
                        "run-t0",
                        Map.of(
                                RUN.listStreams().getFirst(),
                                65L,
                                RUN.listStreams().getLast(),
                                65L)));

        assertThat(StreamSizes.loadSizes(successor, registry, "run").get("run-t0"))
                .containsOnlyKeys(RUN.listStreams());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldListAStreamOfARemovedShardUnlessTheArchiveHoldsIt(boolean isArchived) throws Exception {
        Path archive = directory.resolve("archive");
        ZipWriter.writeDirectory(
                directory.resolve("output"),
                file -> isArchived || !file.toString().endsWith(".stream"),
                archive);
        StreamSizes.storeSizes(
                session, "run", Map.of("run", Map.of(RUN.listStreams().getLast(), 65L)));
        EvidenceMonitor monitor = finishRun(archives.storeFile(archive));

        monitor.checkRuns();

        assertThat(monitor.listLosses()).hasSize(isArchived ? 0 : 1);
    }

    @Test
    void shouldListArchivesThatNoWitnessHoldsUntilTheLossIsAccepted() throws Exception {
        EvidenceMonitor monitor = finishRun(Sha256.digestBytes(new byte[1]));

        monitor.checkRuns();

        assertThat(monitor.acceptLosses())
                .extracting(LostWrite::kind)
                .containsExactly(LostWrite.Kind.FINISHED, LostWrite.Kind.EVIDENCE);
        monitor.checkRuns();
        assertThat(monitor.listLosses()).isEmpty();
        assertThat(EvidenceMonitor.listExpectedArchives(new RunStore(session).getRun("run")))
                .isEmpty();
    }

    private EvidenceMonitor finishRun(String archiveDigest) {
        RunArchives.Archive archive = new RunArchives.Archive(archiveDigest, 1);
        RunStore runs = new RunStore(session);
        runs.addRun(createSpec("run", "red", "", ""));
        runs.updateRun(
                "run",
                run -> run.withAllocation(new Allocation(Instant.EPOCH, List.of(), 1))
                        .withEvidence(archive)
                        .withCompletion(
                                archive,
                                new Completion(
                                        Instant.EPOCH, Outcome.PASS, false, "", "sha256:0", null, null, List.of())));
        // The run's second shard is not in this topology, and no witness node listens for the first.
        WitnessTopology topology = new WitnessTopology(
                ports.stream().map(port -> Address.ofLoopback(port.getPort())).toList());
        return new EvidenceMonitor(
                session,
                registry,
                runs,
                new BundleStore(archives, new WitnessClient(vertx, credentials, topology), Duration.ZERO, directory));
    }
}
