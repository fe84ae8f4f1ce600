package dev.effectcert.proxy.framing;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class MongoFramerTest extends FramerFixture {
    private static final int OP_MSG = 2013;
    private static final int INT32_TYPE = 0x10;

    private int requestCount;

    @Test
    void shouldJoinTheCommandsOfATransactionWithItsCommit() {
        sendCommand("hello");
        sendCommand("find", "startTransaction", "autocommit");
        sendCommand("ping");
        sendCommand("update", "autocommit");
        sendCommand("commitTransaction", "autocommit");
        sendCommand("find", "startTransaction", "autocommit");

        assertThat(listLabels())
                .map(label -> label.exchange().transactionIndex())
                .containsExactly(1, 2, 1, 1, 5);
    }

    private void sendCommand(String... fieldNames) {
        ByteBuf document = Unpooled.buffer().writeIntLE(0);
        for (String name : fieldNames) {
            document.writeByte(INT32_TYPE).writeBytes(encodeText(name + "\0")).writeIntLE(1);
        }
        document.writeByte(0).setIntLE(0, document.readableBytes());
        // The length, the id, the id of a request, the operation, the flags and the kind of the section.
        ByteBuf message = Unpooled.buffer()
                .writeIntLE(0)
                .writeIntLE(++requestCount)
                .writeIntLE(0)
                .writeIntLE(OP_MSG)
                .writeIntLE(0)
                .writeByte(0)
                .writeBytes(document);
        sendFromClient(message.setIntLE(0, message.readableBytes()));
    }
}
