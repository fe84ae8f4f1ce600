package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The methods of AMQP 0-9-1 with which a client starts an exchange on a channel. */
enum AmqpMethod {
    CHANNEL_OPEN(20, 10, Reply.ALWAYS),
    CHANNEL_FLOW(20, 20, Reply.ALWAYS),
    CHANNEL_CLOSE(20, 40, Reply.ALWAYS),
    EXCHANGE_DECLARE(40, 10, 4, 4),
    EXCHANGE_DELETE(40, 20, 3, 1),
    EXCHANGE_BIND(40, 30, 5, 0),
    EXCHANGE_UNBIND(40, 40, 5, 0),
    QUEUE_DECLARE(50, 10, 3, 4),
    QUEUE_BIND(50, 20, 5, 0),
    QUEUE_PURGE(50, 30, 3, 0),
    QUEUE_DELETE(50, 40, 3, 2),
    QUEUE_UNBIND(50, 50, Reply.ALWAYS),
    BASIC_QOS(60, 10, Reply.ALWAYS),
    BASIC_CONSUME(60, 20, 4, 3),
    BASIC_CANCEL(60, 30, 1, 0),
    /** It has a reply only on a channel in confirm mode. */
    BASIC_PUBLISH(60, 40, Reply.NEVER),
    BASIC_GET(60, 70, Reply.ALWAYS),
    BASIC_ACK(60, 80, Reply.NEVER),
    BASIC_REJECT(60, 90, Reply.NEVER),
    BASIC_RECOVER(60, 110, Reply.ALWAYS),
    BASIC_NACK(60, 120, Reply.NEVER),
    CONFIRM_SELECT(85, 10, 0, 0),
    TX_SELECT(90, 10, Reply.ALWAYS),
    TX_COMMIT(90, 20, Reply.ALWAYS),
    TX_ROLLBACK(90, 30, Reply.ALWAYS);

    private static final Map<Integer, AmqpMethod> METHODS_BY_CODE =
            Arrays.stream(values()).collect(Collectors.toUnmodifiableMap(method -> method.code, method -> method));

    private final int code;
    private final Reply reply;
    private final int stringCount;
    private final int noWaitBit;

    private enum Reply {
        ALWAYS,
        NEVER,
        UNLESS_NO_WAIT
    }

    AmqpMethod(int classId, int methodId, Reply reply) {
        this(classId, methodId, reply, 0, 0);
    }

    /**
     * The flags, with {@code no-wait} at {@code noWaitBit}, follow {@code stringCount} short strings. A reserved 16-bit
     * field is always zero, and so counts as two empty strings.
     */
    AmqpMethod(int classId, int methodId, int stringCount, int noWaitBit) {
        this(classId, methodId, Reply.UNLESS_NO_WAIT, stringCount, noWaitBit);
    }

    AmqpMethod(int classId, int methodId, Reply reply, int stringCount, int noWaitBit) {
        code = classId << Short.SIZE | methodId;
        this.reply = reply;
        this.stringCount = stringCount;
        this.noWaitBit = noWaitBit;
    }

    /** {@code code} is the 16-bit id of the class, followed by that of the method. */
    static @Nullable AmqpMethod findMethod(int code) {
        return METHODS_BY_CODE.get(code);
    }

    boolean expectsReply(ByteBuf arguments) {
        if (reply != Reply.UNLESS_NO_WAIT) {
            return reply == Reply.ALWAYS;
        }
        ByteBuf remaining = arguments.slice();
        for (int index = 0; index < stringCount; index++) {
            remaining.skipBytes(remaining.readUnsignedByte());
        }
        return (remaining.readByte() & (1 << noWaitBit)) == 0;
    }

    /** Returns the name in the specification and, for a publication, the exchange and the routing key. */
    String formatCall(ByteBuf arguments) {
        String call = name().toLowerCase(Locale.ROOT).replace('_', '.');
        if (this != BASIC_PUBLISH) {
            return call;
        }
        ByteBuf remaining = arguments.slice().skipBytes(Short.BYTES);
        String exchange = remaining.readString(remaining.readUnsignedByte(), StandardCharsets.ISO_8859_1);
        String routingKey = remaining.readString(remaining.readUnsignedByte(), StandardCharsets.ISO_8859_1);
        // The names that the broker generates are random.
        return call + " " + exchange + " " + (routingKey.startsWith("amq.") ? "?" : routingKey);
    }
}
