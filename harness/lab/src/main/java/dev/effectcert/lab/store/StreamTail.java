package dev.effectcert.lab.store;

import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.evidence.stream.HashChain;
import dev.effectcert.protocol.Json;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/** Stands for {@code streamFile} in an archive: the seal of a prefix that the witness holds, and the bytes after it. */
record StreamTail(Path streamFile) {
    /** Splits {@code source} at the last boundary of a batch within {@code maxPrefixBytes}, and returns that offset. */
    long writeTail(Path source, String runId, StreamId stream, long maxPrefixBytes) throws IOException {
        HashChain prefix = new HashChain(runId, stream);
        try (InputStream input = new BufferedInputStream(Files.newInputStream(source));
                OutputStream tail = Files.newOutputStream(getTailFile())) {
            Batch batch = Batch.readBatch(input, 0);
            for (;
                    batch != null && batch.getEndOffset() <= maxPrefixBytes;
                    batch = Batch.readBatch(input, prefix.getEndOffset())) {
                prefix.verifyBatch(batch);
            }
            if (batch != null) {
                tail.write(batch.getBytes());
                input.transferTo(tail);
            }
        }
        Files.write(getSealFile(), Json.encode(prefix.toSeal()));
        return prefix.getEndOffset();
    }

    /** Returns empty if the archive has no tail of this stream. */
    Optional<StreamSeal> readPrefixSeal() throws IOException {
        return Files.exists(getSealFile())
                ? Optional.of(Json.MAPPER.readValue(Files.readAllBytes(getSealFile()), StreamSeal.class))
                : Optional.empty();
    }

    /** Appends any tail to the prefix in {@code streamFile}, and deletes the tail's own files. */
    void mergeTail() throws IOException {
        if (Files.deleteIfExists(getSealFile())) {
            try (OutputStream output = Files.newOutputStream(streamFile, StandardOpenOption.APPEND)) {
                Files.copy(getTailFile(), output);
            }
            Files.delete(getTailFile());
        }
    }

    private Path getTailFile() {
        return streamFile.resolveSibling(streamFile.getFileName() + ".tail");
    }

    private Path getSealFile() {
        return streamFile.resolveSibling(streamFile.getFileName() + ".prefix");
    }
}
