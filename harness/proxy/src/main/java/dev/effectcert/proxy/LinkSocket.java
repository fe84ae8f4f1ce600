package dev.effectcert.proxy;

import io.netty.buffer.ByteBuf;

/** One end of a {@link Connection}. All calls, in both directions, are made on the connection's event loop. */
interface LinkSocket {
    /** Reports what the socket reads to {@code input}, and changes of its writability to {@code output}. */
    void attachPipes(Pipe input, Pipe output);

    void setReading(boolean reading);

    boolean isWritable();

    /** Takes ownership of {@code data}. */
    void writeData(ByteBuf data);

    /** Sends end of file after the written data. The socket closes once both of its directions have ended. */
    void shutdownOutput();

    /** Aborts the connection after the written data. */
    void resetConnection();
}
