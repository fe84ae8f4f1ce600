package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RecordFilter;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.plan.Plan;
import java.util.ArrayList;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class HeapLimitedEvidenceTest {
    @Test
    void shouldEndOnlyTheReaderThatRetainsMoreThanTheHeap() throws Exception {
        Process process = TestProcesses.startJvm(LargeEvidence.class);

        assertThat(process.inputReader().lines()).endsWith("read", "refused", "read");
        assertThat(process.waitFor()).isZero();
    }

    /** One stream of 320 MiB. */
    static final class LargeEvidence implements EvidenceSource {
        static void main() {
            readRecords(_ -> {});
            try {
                readRecords(new ArrayList<>()::add);
            } catch (HeapLimitedEvidence.HeapLimitError _) {
                System.out.println("refused");
            }
            readRecords(_ -> {});
        }

        private static void readRecords(Consumer<EvidenceRecord> consumer) {
            var _ = new HeapLimitedEvidence(new LargeEvidence())
                    .scanStream(new StreamId(0, 0, 0), RecordFilter.ALL, () -> consumer);
            System.out.println("read");
        }

        @Override
        public Optional<String> readStream(StreamId stream, Consumer<EvidenceRecord> consumer) {
            for (int sequence = 0; sequence < 20_480; sequence++) {
                consumer.accept(
                        new EvidenceRecord(new RecordId(0, sequence), 0, new HarnessFailed("x".repeat(16 << 10))));
            }
            return Optional.empty();
        }

        @Override
        public RunDescription getRun() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Plan getPlan() {
            throw new UnsupportedOperationException();
        }

        @Override
        public String getDigest() {
            throw new UnsupportedOperationException();
        }
    }
}
