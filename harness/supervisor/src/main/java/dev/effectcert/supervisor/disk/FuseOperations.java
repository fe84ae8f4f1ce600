package dev.effectcert.supervisor.disk;

import dev.effectcert.supervisor.disk.FuseDevice.Request;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Applies the requests of version 7.31 of the FUSE protocol to a {@link FileTree}. The kernel keeps locks itself, and
 * sends each write at once, except those to a mapping. Not thread-safe.
 */
final class FuseOperations {
    private static final int LOOKUP = 1;
    private static final int FORGET = 2;
    private static final int GETATTR = 3;
    private static final int SETATTR = 4;
    private static final int READLINK = 5;
    private static final int SYMLINK = 6;
    private static final int MKNOD = 8;
    private static final int MKDIR = 9;
    private static final int UNLINK = 10;
    private static final int RMDIR = 11;
    private static final int RENAME = 12;
    private static final int LINK = 13;
    private static final int OPEN = 14;
    private static final int READ = 15;
    private static final int WRITE = 16;
    private static final int STATFS = 17;
    private static final int RELEASE = 18;
    private static final int FSYNC = 20;
    private static final int INIT = 26;
    private static final int OPENDIR = 27;
    private static final int READDIR = 28;
    private static final int RELEASEDIR = 29;
    private static final int FSYNCDIR = 30;
    private static final int CREATE = 35;
    private static final int INTERRUPT = 36;
    private static final int BATCH_FORGET = 42;
    private static final int FALLOCATE = 43;
    private static final int RENAME2 = 45;

    private static final int FATTR_MODE = 1;
    private static final int FATTR_UID = 2;
    private static final int FATTR_GID = 4;
    private static final int FATTR_SIZE = 8;
    private static final int FATTR_ATIME = 16;
    private static final int FATTR_MTIME = 32;
    private static final int FUSE_BIG_WRITES = 32;
    private static final int FOPEN_KEEP_CACHE = 2;
    private static final int FALLOC_FL_KEEP_SIZE = 1;
    private static final int FALLOC_FL_PUNCH_HOLE = 2;
    private static final int FALLOC_FL_ZERO_RANGE = 16;
    private static final int RENAME_NOREPLACE = 1;
    private static final int RENAME_EXCHANGE = 2;
    private static final int WRITE_IN_BYTES = 40;
    private static final int DIRENT_BYTES = 24;
    private static final int DIRENT_TYPE_SHIFT = 12;

    /** Every change but a loss of power passes through the kernel, so its cache stays valid. */
    private static final long CACHE_SECONDS = 86_400;

    private final FileTree tree;
    private final ByteBuffer output = FuseDevice.allocateBuffer(FuseDevice.BUFFER_BYTES);

    FuseOperations(FileTree tree) {
        this.tree = tree;
    }

    static boolean isSync(Request request) {
        return request.opcode() == FSYNC || request.opcode() == FSYNCDIR;
    }

    /** Returns the thread that opened the file of {@code sync}. Its id serves as the file handle. */
    static int readOpenerId(Request sync) {
        return (int) sync.body().getLong(0);
    }

    static boolean needsReply(Request request) {
        return request.opcode() != FORGET && request.opcode() != BATCH_FORGET && request.opcode() != INTERRUPT;
    }

    /** Returns the body of the reply, which is valid until the next call. */
    ByteBuffer applyRequest(Request request) throws IOException {
        tree.commitJournalIfFull();
        output.clear();
        ByteBuffer input = request.body();
        switch (request.opcode()) {
            case INIT -> putSettings(input.getInt(8));
            case INTERRUPT, RELEASEDIR -> {}
            case FORGET -> tree.forgetInode(request.inodeId(), input.getLong());
            case BATCH_FORGET -> forgetInodes(input);
            case STATFS -> putCapacity();
            case LOOKUP -> putEntry(tree.getChild(getInode(request), readName(input)));
            case GETATTR -> putAttributes(getInode(request));
            case SETATTR -> setAttributes(getInode(request), input);
            case READLINK -> output.put(getInode(request).linkTarget.getBytes(StandardCharsets.ISO_8859_1));
            case SYMLINK -> createLink(request);
            case MKNOD -> putEntry(createChild(request, input.getInt(0), 16));
            case MKDIR -> putEntry(createChild(request, Inode.S_IFDIR | input.getInt(0), 8));
            case CREATE -> createFile(request);
            case LINK -> addHardLink(tree.getInode(input.getLong()), request);
            case UNLINK, RMDIR -> tree.removeEntry(getInode(request), readName(input));
            case RENAME, RENAME2 -> renameEntry(request);
            case OPEN -> openFile(getInode(request), request);
            case RELEASE -> releaseFile(getInode(request));
            case READ -> output.put(getContent(getInode(request)).readBytes(input.getLong(8), input.getInt(16)));
            case WRITE -> writeFile(getInode(request), input);
            case FALLOCATE -> allocateRange(getInode(request), input);
            case FSYNC, FSYNCDIR -> tree.syncInode(request.inodeId());
            case OPENDIR -> output.putLong(request.threadId()).putLong(0);
            case READDIR -> putDirectory(getInode(request), input.getLong(8), input.getInt(16));
            default -> throw new FuseException(FuseException.ENOSYS);
        }
        return output;
    }

    private Inode getInode(Request request) {
        return tree.getInode(request.inodeId());
    }

    private static VolatileContent getContent(Inode inode) {
        return Objects.requireNonNull(inode.content, "the inode is no regular file");
    }

    /** Each character stands for one byte, since a name need not be text. */
    private static String readName(ByteBuffer input) {
        StringBuilder name = new StringBuilder();
        for (byte next = input.get(); next != 0; next = input.get()) {
            name.append((char) Byte.toUnsignedInt(next));
        }
        return name.toString();
    }

    private void putSettings(int maxReadAhead) {
        output.putInt(7).putInt(31).putInt(maxReadAhead).putInt(FUSE_BIG_WRITES);
        output.putInt(0).putInt(FuseDevice.MAX_DATA_BYTES).putInt(1).put(new byte[36]);
    }

    private void forgetInodes(ByteBuffer input) throws IOException {
        int count = input.getInt();
        input.position(8);
        for (int index = 0; index < count; index++) {
            tree.forgetInode(input.getLong(), input.getLong());
        }
    }

    private void putCapacity() {
        File directory = tree.getBackingDirectory().toFile();
        long freeBlocks = directory.getUsableSpace() / Inode.BLOCK_BYTES;
        output.putLong(directory.getTotalSpace() / Inode.BLOCK_BYTES)
                .putLong(freeBlocks)
                .putLong(freeBlocks)
                .putLong(FileTree.MAX_ENTRY_COUNT)
                .putLong(
                        Math.max(0, FileTree.MAX_ENTRY_COUNT - tree.listInodes().size()))
                .putInt(Inode.BLOCK_BYTES)
                .putInt(FileTree.MAX_NAME_LENGTH)
                .putInt(Inode.BLOCK_BYTES)
                .put(new byte[28]);
    }

    private void putEntry(Inode inode) {
        inode.lookupCount++;
        output.putLong(inode.id)
                .putLong(0)
                .putLong(CACHE_SECONDS)
                .putLong(CACHE_SECONDS)
                .putLong(0);
        inode.putAttributes(output);
    }

    private void putAttributes(Inode inode) {
        inode.putAttributes(output.putLong(CACHE_SECONDS).putLong(0));
    }

    /** The offsets are those of {@code fuse_setattr_in}. */
    private void setAttributes(Inode inode, ByteBuffer input) throws IOException {
        int fields = input.getInt(0);
        if ((fields & FATTR_SIZE) != 0) {
            getContent(inode).setSize(input.getLong(16));
            inode.markModified();
            closeIfUnopened(inode);
        }
        if ((fields & FATTR_MODE) != 0) {
            inode.mode = (inode.mode & Inode.S_IFMT) | (input.getInt(68) & ~Inode.S_IFMT);
        }
        if ((fields & FATTR_UID) != 0) {
            inode.userId = input.getInt(76);
        }
        if ((fields & FATTR_GID) != 0) {
            inode.groupId = input.getInt(80);
        }
        if ((fields & FATTR_ATIME) != 0) {
            inode.accessTime = readTime(input.getLong(32), input.getInt(56));
        }
        if ((fields & FATTR_MTIME) != 0) {
            inode.modificationTime = readTime(input.getLong(40), input.getInt(60));
        }
        inode.changeTime = Instant.now();
        putAttributes(inode);
    }

    private static Instant readTime(long seconds, int nanoseconds) {
        return Instant.ofEpochSecond(
                Math.clamp(seconds, Instant.MIN.getEpochSecond(), Instant.MAX.getEpochSecond()), nanoseconds);
    }

    private Inode createChild(Request request, int mode, int nameOffset) throws FuseException {
        String name = readName(request.body().position(nameOffset));
        return tree.createChild(getInode(request), name, mode, request.userId(), request.groupId());
    }

    private void createLink(Request request) throws FuseException {
        Inode link = createChild(request, Inode.S_IFLNK | 0777, 0);
        link.linkTarget = readName(request.body());
        putEntry(link);
    }

    private void createFile(Request request) throws FuseException {
        Inode file = createChild(request, request.body().getInt(4), 16);
        putEntry(file);
        openFile(file, request);
    }

    private void addHardLink(Inode inode, Request request) throws FuseException {
        tree.addEntry(getInode(request), readName(request.body()), inode);
        putEntry(inode);
    }

    /** The kernel has checked the condition of {@code RENAME_NOREPLACE}. */
    private void renameEntry(Request request) throws IOException {
        ByteBuffer input = request.body();
        Inode newParent = tree.getInode(input.getLong());
        int flags = 0;
        if (request.opcode() == RENAME2) {
            flags = input.getInt();
            input.position(16);
        }
        switch (flags) {
            case 0, RENAME_NOREPLACE ->
                tree.renameEntry(getInode(request), readName(input), newParent, readName(input));
            case RENAME_EXCHANGE ->
                tree.exchangeEntries(getInode(request), readName(input), newParent, readName(input));
            default -> throw new FuseException(FuseException.EINVAL);
        }
    }

    private void openFile(Inode inode, Request request) {
        inode.openCount++;
        output.putLong(request.threadId()).putInt(FOPEN_KEEP_CACHE).putInt(0);
    }

    private void releaseFile(Inode inode) throws IOException {
        inode.openCount--;
        closeIfUnopened(inode);
        tree.deleteIfUnused(inode);
    }

    private static void closeIfUnopened(Inode inode) throws IOException {
        if (inode.openCount == 0) {
            getContent(inode).closeFiles();
        }
    }

    private void writeFile(Inode inode, ByteBuffer input) throws IOException {
        byte[] bytes = new byte[input.getInt(16)];
        input.get(WRITE_IN_BYTES, bytes);
        getContent(inode).writeBytes(input.getLong(8), bytes);
        inode.markModified();
        output.putInt(bytes.length).putInt(0);
    }

    private static void allocateRange(Inode inode, ByteBuffer input) throws IOException {
        long end = input.getLong(8) + input.getLong(16);
        int mode = input.getInt(24);
        if ((mode & ~(FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0) {
            throw new FuseException(FuseException.EOPNOTSUPP);
        }
        if ((mode & ~FALLOC_FL_KEEP_SIZE) != 0) {
            getContent(inode).clearRange(input.getLong(8), end);
            inode.markModified();
        }
        if ((mode & FALLOC_FL_KEEP_SIZE) == 0 && end > getContent(inode).getSize()) {
            getContent(inode).setSize(end);
        }
    }

    private void putDirectory(Inode directory, long lastPosition, int maxBytes) {
        List<Inode.Entry> ownEntries =
                new ArrayList<>(List.of(new Inode.Entry(".", directory, 1), new Inode.Entry("..", directory, 2)));
        ownEntries.removeIf(entry -> entry.position() <= lastPosition);
        for (Iterable<Inode.Entry> entries : List.of(
                ownEntries,
                directory.entriesByPosition.tailMap(lastPosition, false).values())) {
            for (Inode.Entry entry : entries) {
                int length = entry.name().length();
                int padding = -length & (Long.BYTES - 1);
                if (output.position() + DIRENT_BYTES + length + padding > maxBytes) {
                    return;
                }
                output.putLong(entry.inode().id)
                        .putLong(entry.position())
                        .putInt(length)
                        .putInt(entry.inode().mode >> DIRENT_TYPE_SHIFT)
                        .put(entry.name().getBytes(StandardCharsets.ISO_8859_1))
                        .put(new byte[padding]);
            }
        }
    }
}
