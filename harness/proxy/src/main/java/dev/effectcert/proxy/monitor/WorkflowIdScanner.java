package dev.effectcert.proxy.monitor;

import io.netty.util.ByteProcessor;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.function.LongConsumer;

/** Finds the workflow ids in one direction of a connection, even those that span two reads. */
final class WorkflowIdScanner implements ByteProcessor {
    private static final byte[] PREFIX = WorkflowIds.PREFIX.getBytes(StandardCharsets.US_ASCII);
    private static final long PREFIX_END = ByteBuffer.wrap(PREFIX).getLong(PREFIX.length - Long.BYTES);

    private final LongConsumer workflowConsumer;

    private long lastBytes;
    private int missingDigitCount;
    private long workflow;

    WorkflowIdScanner(LongConsumer workflowConsumer) {
        this.workflowConsumer = workflowConsumer;
    }

    @Override
    public boolean process(byte value) {
        lastBytes = (lastBytes << Byte.SIZE) | Byte.toUnsignedLong(value);
        if (lastBytes == PREFIX_END) {
            missingDigitCount = WorkflowIds.DIGIT_COUNT;
            workflow = 0;
        } else if (missingDigitCount > 0) {
            readDigit(value - '0');
        }
        return true;
    }

    private void readDigit(int digit) {
        if (digit < 0 || digit > 9) {
            missingDigitCount = 0;
            return;
        }
        workflow = 10 * workflow + digit;
        if (--missingDigitCount == 0) {
            workflowConsumer.accept(workflow);
        }
    }
}
