package dev.effectcert.verdict;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.plan.Plan;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The evidence of a lost task: no stream of {@code source} is closed, and it has only the records that are {@code isStored}. */
public record FencedEvidence(EvidenceSource source, Predicate<EvidenceRecord> isStored, String defect)
        implements EvidenceSource {
    public FencedEvidence(EvidenceSource source, Predicate<EvidenceRecord> isStored) {
        this(source, isStored, UNCLOSED_STREAM_DEFECT);
    }

    @Override
    public RunDescription getRun() {
        return source.getRun();
    }

    @Override
    public Plan getPlan() {
        return source.getPlan();
    }

    @Override
    public String getDigest() {
        return source.getDigest();
    }

    @Override
    public Optional<String> readStream(StreamId stream, Consumer<EvidenceRecord> consumer) {
        return source.readStream(stream, record -> {
                    if (isStored.test(record)) {
                        consumer.accept(record);
                    }
                })
                .or(() -> Optional.of("stream " + stream + defect));
    }
}
