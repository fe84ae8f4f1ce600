package dev.effectcert.evidence.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RecordFilter;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.evidence.stream.BatchSink;
import dev.effectcert.evidence.stream.HashChain;
import dev.effectcert.evidence.stream.RecordCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentedStreamTest {
    private static final StreamId STREAM = new StreamId(0, 0, 0);
    private static final int RECORD_COUNT = 24;
    // One record is one batch, and about five batches are one segment.
    private static final List<EvidenceRecord> RECORDS = IntStream.range(0, RECORD_COUNT)
            .mapToObj(index -> new EvidenceRecord(
                    new RecordId(0, index),
                    index,
                    index % 6 == 5
                            ? new GateEntered(index * 3000, new Sender(0, 1), "E")
                            : new Attempt(
                                    index * 3000,
                                    new Sender(0, 1),
                                    "\u0416",
                                    "D",
                                    "E",
                                    "p".repeat(StreamFile.SEGMENT_BYTES / 4))))
            .toList();

    @TempDir
    Path directory;

    @Test
    void shouldReadOnlyBatchesBeforeBrokenLink() throws IOException {
        writeBundle();
        byte[] original = Files.readAllBytes(getFile());
        for (int index = 0; index < RECORD_COUNT; index++) {
            // The substitute has a valid checksum and a valid link to its predecessor, so only its successor shows it.
            HashChain chain = createChain(index);
            Batch substitute = chain.createBatch(2, List.of(RecordCodec.encodeRecord(RECORDS.get(index))));
            Files.write(
                    getFile(),
                    ByteBuffer.wrap(original.clone())
                            .put((int) substitute.getOffset(), substitute.getBytes())
                            .array());
            List<EvidenceRecord> records = Collections.synchronizedList(new ArrayList<>());

            assertThat(Bundle.open(directory)
                            .scanStream(STREAM, RecordFilter.ALL, () -> records::add)
                            .orElseThrow())
                    .contains("hash chain mismatch in batch " + (index + 1) + " ");
            assertThat(records).containsExactlyInAnyOrderElementsOf(RECORDS.subList(0, index + 1));
        }
    }

    @Test
    void shouldSelectSameRecordsBeforeAndAfterFullRead() throws IOException {
        Bundle indexed = writeBundle();
        List<EvidenceRecord> all = new ArrayList<>();
        assertThat(indexed.readStream(STREAM, all::add)).isEmpty();
        assertThat(all).isEqualTo(RECORDS);

        for (Bundle bundle : List.of(indexed, Bundle.open(directory))) {
            for (EvidenceRecord expected : RECORDS) {
                BitSet steps = new BitSet();
                steps.set(expected.getStep());
                List<EvidenceRecord> records = Collections.synchronizedList(new ArrayList<>());
                bundle.scanRecords(RecordFilter.selectRecords(steps, List.of()), records::add);
                assertThat(records).containsExactly(expected);
            }
        }
    }

    @Test
    void shouldDetectChangeAfterVerification() throws IOException {
        Bundle bundle = writeBundle();
        assertThat(bundle.findAlterations()).isEmpty();
        byte[] bytes = Files.readAllBytes(getFile());
        bytes[bytes.length / 2] ^= 1;
        Files.write(getFile(), bytes);

        assertThat(bundle.readStream(STREAM, _ -> {}).orElseThrow()).contains("changed after they were verified");
    }

    @ParameterizedTest
    @CsvSource({"10, 15, 5", "10, 10, 0", "15, 10, 10"})
    void shouldContinueUnsealedPrefixUnlessItExceedsSeal(int unsealedCount, int sealedCount, int expectedCopyCount)
            throws IOException {
        BundleWriter writer = new BundleWriter(directory, BundleTest.RUN);
        writer.writeUnsealed((chain, _, sink) -> supplyBatches(chain, unsealedCount, sink));
        assertThatThrownBy(() -> Bundle.open(directory)).hasMessageContaining("seals.json is missing");
        AtomicLong copyCount = new AtomicLong();

        Bundle bundle = writer.writeSealed(List.of(createChain(sealedCount).toSeal()), (chain, batchCount, sink) -> {
            copyCount.addAndGet(batchCount - chain.getBatchCount());
            supplyBatches(chain, batchCount, sink);
        });

        List<EvidenceRecord> records = new ArrayList<>();
        assertThat(bundle.readStream(STREAM, records::add).orElseThrow()).contains("not closed by its writer");
        assertThat(records).isEqualTo(RECORDS.subList(0, sealedCount));
        assertThat(bundle.findAlterations()).isEmpty();
        assertThat(copyCount).hasValue(expectedCopyCount);
    }

    private static HashChain createChain(int batchCount) throws IOException {
        HashChain chain = new HashChain(BundleTest.RUN.runId(), STREAM);
        supplyBatches(chain, batchCount, _ -> {});
        return chain;
    }

    private static void supplyBatches(HashChain chain, long batchCount, BatchSink sink) throws IOException {
        while (chain.getBatchCount() < batchCount) {
            sink.acceptBatch(
                    chain.createBatch(1, List.of(RecordCodec.encodeRecord(RECORDS.get((int) chain.getBatchCount())))));
        }
    }

    private Bundle writeBundle() throws IOException {
        return new BundleWriter(directory, BundleTest.RUN).writeClosed(Map.of(STREAM, RECORDS));
    }

    private Path getFile() {
        return directory.resolve(STREAM + ".stream");
    }
}
