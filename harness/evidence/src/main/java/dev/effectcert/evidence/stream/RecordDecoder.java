package dev.effectcert.evidence.stream;

import com.fasterxml.jackson.databind.ObjectReader;
import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RecordFilter;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.protocol.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes consecutive records, and skips those that a filter rejects. It indexes an array, because most of a command's
 * scan runs before the JVM has optimized the accessors of a buffer. Not thread-safe.
 */
final class RecordDecoder {
    private static final int STRINGS_PER_ATTEMPT = 4;
    private static final byte[] STEP_PREFIX = "{\"step\":".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] WORKFLOW_PREFIX = "{\"workflow\":".getBytes(StandardCharsets.US_ASCII);
    private static final Map<String, Class<? extends Event>> EVENT_TYPES =
            listEventTypes(Event.class).collect(Collectors.toUnmodifiableMap(Class::getSimpleName, type -> type));
    private static final ClassValue<ObjectReader> EVENT_READERS = new ClassValue<>() {
        @Override
        protected ObjectReader computeValue(Class<?> type) {
            return Json.MAPPER.readerFor(type);
        }
    };

    private final byte[] bytes;
    private final int limit;
    private final RecordFilter recordFilter;
    private int position;

    RecordDecoder(byte[] bytes, int position, int limit, RecordFilter filter) {
        this.bytes = bytes;
        this.position = position;
        this.limit = limit;
        recordFilter = filter;
    }

    void decodeRecords(Consumer<EvidenceRecord> consumer) throws CorruptStreamException {
        while (position < limit) {
            EvidenceRecord record = decodeRecord();
            if (record != null) {
                consumer.accept(record);
            }
        }
    }

    /** Advances past one record, and returns it if it matches the filter. */
    private @Nullable EvidenceRecord decodeRecord() throws CorruptStreamException {
        try {
            byte kind = bytes[skipBytes(1)];
            int agent = readInt();
            long sequence = readVarint();
            long timeNs = readVarint();
            Event event = (kind & RecordCodec.IN_CELL_FLAG) == 0
                    ? decodeEvent(kind, recordFilter)
                    : decodeCellEvent(kind & ~RecordCodec.IN_CELL_FLAG);
            if (event == null) {
                return null;
            }
            EvidenceRecord record = new EvidenceRecord(new RecordId(agent, sequence), timeNs, event);
            return kind == RecordCodec.ATTEMPT || recordFilter.matchesRecord(record) ? record : null;
        } catch (IOException | IndexOutOfBoundsException | ArithmeticException e) {
            throw new CorruptStreamException("a record cannot be decoded: " + e.getMessage(), e);
        }
    }

    private static Stream<Class<? extends Event>> listEventTypes(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(RecordDecoder::listEventTypes)
                : Stream.of(type.asSubclass(Event.class));
    }

    private @Nullable Event decodeEvent(int kind, RecordFilter filter) throws IOException {
        return switch (kind) {
            case RecordCodec.ATTEMPT -> decodeAttempt(filter);
            case RecordCodec.NAMED_EVENT -> decodeNamedEvent(filter);
            default -> throw new IOException("unknown record kind " + kind);
        };
    }

    private @Nullable InCell decodeCellEvent(int kind) throws IOException {
        int cell = readInt();
        Event event =
                decodeEvent(kind, recordFilter.mayMatchEvent(InCell.class, -1) ? RecordFilter.ALL : RecordFilter.NONE);
        return event == null ? null : new InCell(cell, event);
    }

    private @Nullable Attempt decodeAttempt(RecordFilter filter) {
        int step = readInt();
        int host = readInt();
        int incarnation = readInt();
        if (filter.matchesStep(step)) {
            return new Attempt(
                    step, new Sender(host, incarnation), readString(), readString(), readString(), readString());
        }
        for (int index = 0; index < STRINGS_PER_ATTEMPT; index++) {
            skipBytes(Math.abs(readInt()));
        }
        return null;
    }

    private @Nullable Event decodeNamedEvent(RecordFilter filter) throws IOException {
        String typeName = readString();
        Class<? extends Event> type = EVENT_TYPES.get(typeName);
        if (type == null) {
            throw new IOException("unknown event type " + typeName);
        }
        int length = readInt();
        int start = skipBytes(length);
        byte[] prefix = WorkflowEvent.class.isAssignableFrom(type) ? WORKFLOW_PREFIX : STEP_PREFIX;
        return filter.mayMatchEvent(type, parseFirstField(start, position, prefix))
                ? EVENT_READERS.get(type).readValue(bytes, start, length)
                : null;
    }

    /** Returns N if the JSON from {@code start} to {@code end} begins with {@code prefix} and "N,". Otherwise returns -1. */
    private int parseFirstField(int start, int end, byte[] prefix) {
        int index = start + prefix.length;
        if (index >= end || !Arrays.equals(bytes, start, index, prefix, 0, prefix.length)) {
            return -1;
        }
        int value = 0;
        for (; index < end && bytes[index] >= '0' && bytes[index] <= '9'; index++) {
            value = Math.toIntExact(value * 10L + (bytes[index] - '0'));
        }
        return index < end && bytes[index] == ',' ? value : -1;
    }

    private String readString() {
        int signedLength = readInt();
        int start = skipBytes(Math.abs(signedLength));
        return signedLength >= 0
                ? new String(bytes, start, signedLength, StandardCharsets.ISO_8859_1)
                : ByteBuffer.wrap(bytes, start, -signedLength).asCharBuffer().toString();
    }

    /** Returns the position of the skipped bytes. */
    private int skipBytes(int length) {
        int start = Objects.checkFromIndexSize(position, length, limit);
        position += length;
        return start;
    }

    private long readVarint() {
        long zigzag = 0;
        for (int shift = 0; shift < Long.SIZE && position < limit; shift += 7) {
            byte next = bytes[position++];
            zigzag |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return (zigzag >>> 1) ^ -(zigzag & 1);
            }
        }
        throw new ArithmeticException("varint is truncated or exceeds 64 bits");
    }

    private int readInt() {
        return Math.toIntExact(readVarint());
    }
}
