package dev.effectcert.evidence.stream;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.protocol.Json;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The stored form of a record. Attempts are nearly all records, so they are binary. Any other event is its simple
 * class name and its JSON, which makes the names of event classes and their components part of the format.
 * {@link RecordDecoder} reads it.
 */
public final class RecordCodec {
    static final byte ATTEMPT = 1;
    static final byte NAMED_EVENT = 2;
    /** Added to the kind of an event in a cell, whose number then follows the time. */
    static final byte IN_CELL_FLAG = 0x10;

    private static final int MAX_FIXED_BYTES = 128;

    private RecordCodec() {}

    public static byte[] encodeRecord(EvidenceRecord record) {
        Event event = record.event() instanceof InCell envelope ? envelope.event() : record.event();
        ByteBuffer output;
        if (event instanceof Attempt attempt) {
            int charCount = attempt.logicalId().length()
                    + attempt.deliveryId().length()
                    + attempt.executionId().length()
                    + attempt.payload().length();
            output = startRecord(record, ATTEMPT, Character.BYTES * charCount);
            putVarint(output, attempt.step());
            putVarint(output, attempt.sender().host());
            putVarint(output, attempt.sender().incarnation());
            putString(output, attempt.logicalId());
            putString(output, attempt.deliveryId());
            putString(output, attempt.executionId());
            putString(output, attempt.payload());
        } else {
            String typeName = event.getClass().getSimpleName();
            byte[] json = Json.encode(event);
            output = startRecord(record, NAMED_EVENT, typeName.length() + json.length);
            putString(output, typeName);
            putVarint(output, json.length);
            output.put(json);
        }
        return Arrays.copyOf(output.array(), output.arrayOffset() + output.position());
    }

    private static ByteBuffer startRecord(EvidenceRecord record, byte kind, int variableBytes) {
        ByteBuffer output = ByteBuffer.allocate(MAX_FIXED_BYTES + variableBytes)
                .put(record.event() instanceof InCell ? (byte) (kind | IN_CELL_FLAG) : kind);
        putVarint(output, record.id().agent());
        putVarint(output, record.id().sequence());
        putVarint(output, record.timeNs());
        if (record.event() instanceof InCell envelope) {
            putVarint(output, envelope.cell());
        }
        return output;
    }

    /** UTF-8 would replace unpaired surrogates, which JSON can carry, and so merge distinct ids. */
    private static void putString(ByteBuffer output, String value) {
        if (isLatin1(value)) {
            putVarint(output, value.length());
            output.put(value.getBytes(StandardCharsets.ISO_8859_1));
        } else {
            putVarint(output, -(long) Character.BYTES * value.length());
            value.chars().forEach(codeUnit -> output.putChar((char) codeUnit));
        }
    }

    private static boolean isLatin1(String value) {
        int allBits = 0;
        for (int index = 0; index < value.length(); index++) {
            allBits |= value.charAt(index);
        }
        return allBits <= 0xFF;
    }

    private static void putVarint(ByteBuffer output, long value) {
        long zigzag = (value << 1) ^ (value >> 63);
        while ((zigzag & ~0x7FL) != 0) {
            output.put((byte) (zigzag | 0x80));
            zigzag >>>= 7;
        }
        output.put((byte) zigzag);
    }
}
