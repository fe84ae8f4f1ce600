package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Frames a PostgreSQL CancelRequest, which has a connection of its own. The server closes that without a reply. */
record CancelRequestFramer(@Nullable MessageSplitter splitter) implements Framer {
    @Override
    public boolean readClientData(ByteBuf data) {
        if (splitter != null) {
            splitter.endClientControl(0);
        }
        return false;
    }

    @Override
    public CloseNotice getCloseNotice() {
        return CloseNotice.ONE_WAY_REQUEST;
    }
}
