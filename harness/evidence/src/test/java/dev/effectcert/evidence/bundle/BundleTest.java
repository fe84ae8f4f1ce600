package dev.effectcert.evidence.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.DeliveryEvent;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.stream.HashChain;
import dev.effectcert.evidence.stream.RecordCodec;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.protocol.UnsupportedVersionException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BundleTest {
    static final RunDescription RUN = new RunDescription("run-1", "1", "sha256:0", 1, null, null, 1, 2, 1);
    private static final StreamId FIRST = new StreamId(0, 0, 0);
    private static final StreamId SECOND = new StreamId(0, 1, 0);
    private static final List<EvidenceRecord> RECORDS = List.of(
            new EvidenceRecord(
                    new RecordId(0, 0), 5, new DeliveryEvent.Attempt(1, new Sender(2, 1), "l", "d", "e", "p")),
            new EvidenceRecord(new RecordId(0, 1), 9, new RunEvent.Sealed()));

    @TempDir
    Path directory;

    @Test
    void shouldReadBackTheRunAndItsRecords() throws IOException {
        Bundle bundle = writeBundle();
        List<EvidenceRecord> records = new ArrayList<>();

        assertThat(bundle.readStream(FIRST, records::add)).isEmpty();
        assertThat(records).isEqualTo(RECORDS);
        assertThat(bundle.getRun()).isEqualTo(RUN);
        assertThat(bundle.findAlterations()).isEmpty();
        assertThat(bundle.getDigest())
                .isEqualTo(Sha256.digestBytes(Files.readAllBytes(directory.resolve("seals.json"))));
    }

    @Test
    void shouldNameTheFileOfEveryChangedRemovedOrAddedByte() throws IOException {
        writeBundle();
        for (String name : List.of("seals.json", "run.json", "schedule.json", FIRST + ".stream", SECOND + ".stream")) {
            Path file = directory.resolve(name);
            byte[] original = Files.readAllBytes(file);
            List<byte[]> alterations = new ArrayList<>();
            alterations.add(Arrays.copyOf(original, original.length + 1));
            for (int index = 0; index < original.length; index++) {
                alterations.add(Arrays.copyOf(original, index));
                alterations.add(original.clone());
                alterations.getLast()[index] ^= 1;
            }
            for (byte[] altered : alterations) {
                Files.write(file, altered);
                assertThat(describeDefects())
                        .as(new String(altered, StandardCharsets.ISO_8859_1))
                        .contains(name);
            }
            Files.delete(file);
            assertThat(describeDefects()).contains(name + " is missing");
            Files.write(file, original);
        }
    }

    @Test
    void shouldNameExtraAndSubstitutedFiles() throws IOException {
        Bundle bundle = writeBundle();
        Files.write(directory.resolve(SECOND + ".stream"), Files.readAllBytes(directory.resolve(FIRST + ".stream")));
        Files.createFile(directory.resolve("notes.txt"));

        assertThat(bundle.findAlterations())
                .containsExactly(
                        SECOND + ".stream is corrupt: hash chain mismatch in batch 0 at offset 0",
                        "notes.txt is not part of the bundle");
    }

    @Test
    void shouldReportDefectiveStreamsOfAnUnalteredBundle() throws IOException {
        HashChain chain = new HashChain(RUN.runId(), FIRST);
        StreamSeal empty = chain.toSeal();
        Bundle recovered = new BundleWriter(directory, RUN).writeSealed(List.of(empty), (_, _, _) -> {});
        assertThat(recovered.readStream(FIRST, _ -> {}).orElseThrow()).contains("not closed by its writer");
        assertThat(recovered.readStream(SECOND, _ -> {}).orElseThrow()).contains("has no seal");

        chain.createCloseBatch(1);
        Bundle incomplete = new BundleWriter(directory, RUN).writeSealed(List.of(chain.toSeal()), (_, _, _) -> {});
        assertThat(incomplete.readStream(FIRST, _ -> {}).orElseThrow()).contains("did not supply");
        assertThat(incomplete.findAlterations()).isEmpty();
    }

    @Test
    void shouldRefuseAnUnknownFormatVersion() throws IOException {
        Files.writeString(directory.resolve("seals.json"), "{\"formatVersion\":7}");

        assertThatThrownBy(() -> Bundle.open(directory))
                .hasMessage("seals.json has formatVersion 7, but only 1 to 6 are supported");
    }

    @Test
    void shouldKeepRecordsOfStreamWithoutSeal() throws IOException {
        BundleWriter writer = new BundleWriter(directory, RUN, "{}".getBytes(StandardCharsets.UTF_8));
        writer.writeUnsealed(supplyRecords(1));

        Bundle bundle = writer.writeSealed(List.of(), supplyRecords(RECORDS.size()));

        List<EvidenceRecord> records = new ArrayList<>();
        assertThat(bundle.readStream(FIRST, records::add).orElseThrow()).contains("has no seal");
        assertThat(records).isEqualTo(RECORDS);
        assertThat(bundle.findAlterations()).isEmpty();
        assertThat(bundle.listCompleteSeals()).isEmpty();
    }

    @Test
    void shouldCopyOnlySealedStreamsWithoutSchedule() throws IOException {
        Bundle copy = new BundleWriter(directory, RUN).writeSealed(List.of(), supplyRecords(RECORDS.size()));

        assertThat(copy.getStreamPath(FIRST)).isEmptyFile();
    }

    private static BundleWriter.StreamSupplier supplyRecords(int availableCount) {
        return (chain, batchCount, sink) -> {
            while (chain.getBatchCount() < Math.min(batchCount, availableCount)) {
                EvidenceRecord record = RECORDS.get(Math.toIntExact(chain.getBatchCount()));
                sink.acceptBatch(chain.createBatch(1, List.of(RecordCodec.encodeRecord(record))));
            }
        };
    }

    private Bundle writeBundle() throws IOException {
        return new BundleWriter(directory, RUN, "{}".getBytes(StandardCharsets.UTF_8))
                .writeClosed(Map.of(FIRST, RECORDS));
    }

    private String describeDefects() throws IOException {
        try {
            Bundle bundle = Bundle.open(directory);
            return bundle.findAlterations()
                    + bundle.readStream(FIRST, _ -> {}).orElse("")
                    + bundle.readStream(SECOND, _ -> {}).orElse("");
        } catch (InvalidBundleException | UnsupportedVersionException e) {
            return e.getMessage();
        }
    }
}
