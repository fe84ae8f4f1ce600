package dev.effectcert.supervisor.namespace;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** Encodes the messages and attributes of nfnetlink. Headers are in the machine's byte order, and values in the network's. */
final class NetlinkMessages {
    private static final int MESSAGE_HEADER_BYTES = 16;
    private static final int ATTRIBUTE_HEADER_BYTES = 4;
    private static final int ALIGNMENT = 4;
    private static final int NLA_F_NESTED = 0x8000;

    private NetlinkMessages() {}

    static byte[] encodeMessage(int type, int flags, int family, int resourceId, byte[]... attributes) {
        byte[] payload =
                concatenateParts(new byte[] {(byte) family, 0}, encodeShort(resourceId), concatenateParts(attributes));
        return ByteBuffer.allocate(MESSAGE_HEADER_BYTES + payload.length)
                .order(ByteOrder.nativeOrder())
                .putInt(MESSAGE_HEADER_BYTES + payload.length)
                .putShort((short) type)
                .putShort((short) flags)
                .put(MESSAGE_HEADER_BYTES, payload)
                .array();
    }

    /** Returns the errno that {@code reply}, an NLMSG_ERROR message, reports. It is 0 in an acknowledgement. */
    static int decodeErrno(byte[] reply) {
        return -ByteBuffer.wrap(reply).order(ByteOrder.nativeOrder()).getInt(MESSAGE_HEADER_BYTES);
    }

    static byte[] encodeAttribute(int type, byte[] value) {
        int length = ATTRIBUTE_HEADER_BYTES + value.length;
        return ByteBuffer.allocate(Math.ceilDiv(length, ALIGNMENT) * ALIGNMENT)
                .order(ByteOrder.nativeOrder())
                .putShort((short) length)
                .putShort((short) type)
                .put(value)
                .array();
    }

    static byte[] encodeAttribute(int type, int value) {
        return encodeAttribute(
                type, ByteBuffer.allocate(Integer.BYTES).putInt(value).array());
    }

    static byte[] encodeAttribute(int type, String value) {
        return encodeAttribute(type, (value + "\0").getBytes(StandardCharsets.US_ASCII));
    }

    static byte[] encodeNested(int type, byte[]... attributes) {
        return encodeAttribute(type | NLA_F_NESTED, concatenateParts(attributes));
    }

    static byte[] encodeShort(int value) {
        return ByteBuffer.allocate(Short.BYTES).putShort((short) value).array();
    }

    static byte[] concatenateParts(byte[]... parts) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        for (byte[] part : parts) {
            output.writeBytes(part);
        }
        return output.toByteArray();
    }
}
