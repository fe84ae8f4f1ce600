package dev.effectcert.lab.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.util.function.IntConsumer;
import org.apache.commons.io.channels.FilterSeekableByteChannel;

/** Reports the byte count of each read to a listener, which may throw to end the reading. */
final class MeteredChannel extends FilterSeekableByteChannel<SeekableByteChannel> {
    private final IntConsumer listener;

    MeteredChannel(SeekableByteChannel channel, IntConsumer listener) {
        super(channel);
        this.listener = listener;
    }

    @Override
    public int read(ByteBuffer destination) throws IOException {
        int readCount = super.read(destination);
        listener.accept(readCount);
        return readCount;
    }
}
