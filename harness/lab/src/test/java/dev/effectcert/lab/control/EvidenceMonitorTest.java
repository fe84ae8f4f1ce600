package dev.effectcert.lab.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.bundle.Bundle;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EvidenceMonitorTest extends RegistryFixture {
    private static final RunDescription RUN = new RunDescription("run", "1", "sha256:0", 1, null, null, 1, 1, 2);

    private RegistrySession session;
    private Bundle bundle;

    @TempDir
    Path directory;

    @BeforeEach
    void writeBundle() throws IOException {
        startRegistry(directory);
        session = openSession();
        bundle = new BundleWriter(directory.resolve("output/evidence"), RUN).writeClosed(Map.of());
    }

    @Test
    void shouldExpectTheStreamsOfTheLastAttemptToPublish() throws IOException {
        StreamSizes.storeSizes(session, bundle, List.of());
        RegistrySession successor = openSession();

        StreamSizes.storeSizes(successor, bundle, bundle.listCompleteSeals());

        assertThat(StreamSizes.loadSizes(successor, registry, "run")).containsOnlyKeys(RUN.listStreams());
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
                session, bundle, List.of(bundle.listCompleteSeals().getLast()));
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
        // The run's second shard is not in this topology, so no node is called.
        WitnessTopology topology =
                new WitnessTopology(Stream.of(1, 2, 3).map(Address::ofLoopback).toList());
        return new EvidenceMonitor(
                session,
                registry,
                runs,
                new BundleStore(archives, new WitnessClient(vertx, credentials, topology), Duration.ZERO, directory));
    }
}
