package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.Set;

/** Reads the field names of BSON documents. Netty's buffers suffice for that, so MongoDB's library is not needed. */
final class BsonFields {
    private static final int MAX_NAME_COUNT = 64;

    private BsonFields() {}

    /** Returns the first field's name, which is the command, and its value if that is a string, which is the collection. */
    static String readCommand(ByteBuf document) {
        ByteBuf fields = document.slice().skipBytes(Integer.BYTES);
        byte type = fields.readByte();
        String name = readString(fields);
        return type == 0x02 ? name + " " + readString(fields.skipBytes(Integer.BYTES)) : name;
    }

    /** Adds the names at every depth of the document at the reader index, and skips that document. */
    static void collectNames(ByteBuf input, Set<String> names) {
        ByteBuf fields = input.readSlice(input.readIntLE() - Integer.BYTES);
        while (fields.isReadable() && names.size() < MAX_NAME_COUNT) {
            byte type = fields.readByte();
            // The type 0 ends a nested document.
            if (type != 0) {
                names.add(Shapes.removeIds(readString(fields)));
                fields.skipBytes(readValueLength(type, fields));
            }
        }
    }

    /** For a document or an array, returns only the size of its length, so that its fields are read next. */
    private static int readValueLength(byte type, ByteBuf fields) {
        return switch (type) {
            case 0x08 -> 1; // Boolean
            case 0x03, 0x04, 0x10 -> 4; // Document, array, 32-bit integer
            case 0x01, 0x09, 0x11, 0x12 -> 8; // Double, date, timestamp, 64-bit integer
            case 0x07 -> 12; // ObjectId
            case 0x13 -> 16; // Decimal
            case 0x02, 0x0D, 0x0E -> fields.readIntLE(); // String, code, symbol
            case 0x05 -> fields.readIntLE() + 1; // Binary data
            case 0x0B -> fields.skipBytes(fields.bytesBefore((byte) 0) + 1).bytesBefore((byte) 0) + 1; // Pattern
            case 0x06, 0x0A, 0x7F, -1 -> 0; // Undefined, null, maximum key, minimum key
            default -> throw new FramingException("a BSON field has the unknown type " + type);
        };
    }

    private static String readString(ByteBuf fields) {
        String text = fields.readString(fields.bytesBefore((byte) 0), StandardCharsets.ISO_8859_1);
        fields.skipBytes(1);
        return text;
    }
}
