package dev.effectcert.supervisor.disk;

import dev.effectcert.supervisor.namespace.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** The messages on one descriptor of /dev/fuse, as linux/fuse.h defines them. One thread reads, and any may write. */
final class FuseDevice {
    static final int MAX_DATA_BYTES = 128 << 10;
    static final int BUFFER_BYTES = MAX_DATA_BYTES + 4096;

    private static final int IN_HEADER_BYTES = 40;
    private static final int OUT_HEADER_BYTES = 16;
    private static final int NOTIFY_INVAL_INODE = 2;
    private static final int NOTIFY_INVAL_ENTRY = 3;
    private static final int INVAL_INODE_BYTES = 24;
    private static final int INVAL_ENTRY_BYTES = 16;
    private static final int EINTR = 4;
    private static final int ENODEV = 19;
    private static final int ECONNABORTED = 103;

    private final int descriptor;
    private final MemorySegment input = Arena.ofAuto().allocate(BUFFER_BYTES, Long.BYTES);

    /** {@code body} is valid until the next request is read. */
    record Request(int opcode, long id, long inodeId, int userId, int groupId, int threadId, ByteBuffer body) {}

    FuseDevice(int descriptor) {
        this.descriptor = descriptor;
    }

    static ByteBuffer allocateBuffer(int capacity) {
        return ByteBuffer.allocate(capacity).order(ByteOrder.nativeOrder());
    }

    /** Blocks, and returns empty once the file system is unmounted. */
    Optional<Request> readRequest() throws IOException {
        while (true) {
            try {
                int length = Libc.callFunction("read", descriptor, input.address(), BUFFER_BYTES);
                ByteBuffer message = input.asSlice(0, length).asByteBuffer().order(ByteOrder.nativeOrder());
                var _ = message.getInt();
                return Optional.of(new Request(
                        message.getInt(),
                        message.getLong(),
                        message.getLong(),
                        message.getInt(),
                        message.getInt(),
                        message.getInt(),
                        message.position(IN_HEADER_BYTES).slice().order(ByteOrder.nativeOrder())));
            } catch (Libc.CallException e) {
                if (e.getErrno() == ENODEV || e.getErrno() == ECONNABORTED) {
                    return Optional.empty();
                }
                if (e.getErrno() != EINTR && e.getErrno() != FuseException.ENOENT) {
                    throw e;
                }
            }
        }
    }

    /** Sends the bytes of {@code body} before its position. */
    void sendReply(long requestId, ByteBuffer body) throws IOException {
        writeMessage(requestId, 0, body);
    }

    void sendStatus(long requestId, int errno) throws IOException {
        writeMessage(requestId, -errno, allocateBuffer(0));
    }

    /** Discards the kernel's cached pages and attributes. It waits for reads in progress, so the reader must be free. */
    void invalidateInode(long inodeId) throws IOException {
        writeMessage(
                0,
                NOTIFY_INVAL_INODE,
                allocateBuffer(INVAL_INODE_BYTES).putLong(inodeId).putLong(0).putLong(0));
    }

    /** Discards the kernel's cached result of looking up {@code name}. The reader must be free. */
    void invalidateEntry(long parentId, String name) throws IOException {
        writeMessage(
                0,
                NOTIFY_INVAL_ENTRY,
                allocateBuffer(INVAL_ENTRY_BYTES + name.length() + 1)
                        .putLong(parentId)
                        .putInt(name.length())
                        .putInt(0)
                        .put(name.getBytes(StandardCharsets.ISO_8859_1))
                        .put((byte) 0));
    }

    private void writeMessage(long requestId, int code, ByteBuffer body) throws IOException {
        int length = OUT_HEADER_BYTES + body.position();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment message = arena.allocate(length, Long.BYTES);
            message.asByteBuffer()
                    .order(ByteOrder.nativeOrder())
                    .putInt(length)
                    .putInt(code)
                    .putLong(requestId)
                    .put(body.flip());
            Libc.callFunction("write", descriptor, message.address(), length);
        } catch (Libc.CallException e) {
            // The kernel no longer has that request or inode.
            if (e.getErrno() != FuseException.ENOENT && e.getErrno() != ENODEV) {
                throw e;
            }
        }
    }
}
