package dev.effectcert.evidence.bundle;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RecordFilter;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.evidence.stream.CorruptStreamException;
import dev.effectcert.evidence.stream.HashChain;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A verified stream file. It is divided into segments, which are verified and read in parallel: a run has few streams,
 * and each batch holds its predecessor's hash. Thread-safe.
 *
 * @param segments the intact prefix of the file
 * @param alteration how the file differs from the one that was exported
 */
record StreamFile(Path file, List<Segment> segments, Optional<String> alteration) {
    static final int SEGMENT_BYTES = 1 << 18;

    static StreamFile verifyFile(Path directory, BundleIndex index, String runId, StreamId stream) {
        Path file = directory.resolve(BundleIndex.getFileName(stream));
        List<Long> offsets;
        try {
            offsets = listSegmentOffsets(file);
        } catch (IOException e) {
            return new StreamFile(file, List.of(), Optional.of(describeFailure(file, e)));
        }
        List<Segment> segments = IntStream.range(1, offsets.size())
                .parallel()
                .mapToObj(next ->
                        new Segment(file, offsets.get(next - 1), offsets.get(next), new HashChain(runId, stream)))
                .toList();
        for (int count = 1; count <= segments.size(); count++) {
            IOException failure = segments.get(count - 1).getFailure();
            if (failure != null) {
                return new StreamFile(file, segments.subList(0, count), Optional.of(describeFailure(file, failure)));
            }
        }
        return new StreamFile(
                file,
                segments,
                index.exported().contains(segments.getLast().getChainEnd())
                        ? Optional.empty()
                        : Optional.of(file.getFileName() + " does not match its batch count and hash in "
                                + BundleIndex.INDEX_FILE));
    }

    Optional<String> readRecords(Consumer<EvidenceRecord> consumer) {
        return segments.stream()
                .flatMap(segment -> readSegment(segment, RecordFilter.ALL, consumer).stream())
                .findFirst()
                .or(() -> alteration);
    }

    Optional<String> scanRecords(RecordFilter filter, Supplier<Consumer<EvidenceRecord>> consumers) {
        // No short circuit, so that the records which are read do not depend on thread timing.
        return segments.parallelStream()
                .flatMap(segment -> readSegment(segment, filter, consumers.get()).stream())
                .reduce((first, _) -> first)
                .or(() -> alteration);
    }

    private Optional<String> readSegment(Segment segment, RecordFilter filter, Consumer<EvidenceRecord> consumer) {
        try {
            segment.readRecords(filter, consumer);
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(describeFailure(file, e));
        }
    }

    /** Follows the batch headers while they are plausible. The last segment has no end, so it covers the rest. */
    private static List<Long> listSegmentOffsets(Path file) throws IOException {
        List<Long> offsets = new ArrayList<>(List.of(0L));
        ByteBuffer block = ByteBuffer.allocateDirect(SEGMENT_BYTES);
        try (FileChannel channel = FileChannel.open(file)) {
            long size = channel.size();
            while (true) {
                long offset = offsets.getLast();
                channel.read(block.clear(), offset);
                block.flip();
                int length = 0;
                while (Batch.hasHeader(block, length, offset + length)) {
                    length += Batch.getLength(block, length);
                }
                if (length == 0 || offset + length >= size) {
                    offsets.add(Long.MAX_VALUE);
                    return offsets;
                }
                offsets.add(offset + length);
            }
        }
    }

    private static String describeFailure(Path file, IOException failure) {
        return file.getFileName()
                + switch (failure) {
                    case NoSuchFileException _ -> " is missing";
                    case CorruptStreamException _ -> " is corrupt: " + failure.getMessage();
                    // The message would hold an absolute path, and a verdict must not depend on the bundle's location.
                    default -> " cannot be read: " + failure.getClass().getSimpleName();
                };
    }
}
