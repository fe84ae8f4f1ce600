package dev.effectcert.supervisor.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The names and attributes of one data directory. They are in memory, so no name from the engine reaches the real file
 * system. Like ext4 and XFS, it commits the changes of names in order, and all earlier ones with any sync. Changes of attributes are
 * durable at once. The kernel checks permissions and file types. Not thread-safe.
 */
final class FileTree {
    static final int MAX_ENTRY_COUNT = 250_000;
    static final int MAX_NAME_LENGTH = 255;

    private static final long ROOT_ID = 1;
    /** A real journal also commits when it is full. */
    private static final int MAX_JOURNAL_LENGTH = 10_000;

    /** The addition or removal of one entry. A rename has several. */
    record Change(Inode parent, String name, Inode child, boolean isAddition) {}

    private final List<Change> journal = new ArrayList<>();

    private final Path backingDirectory;
    private final Map<Long, Inode> inodes = new HashMap<>();
    private long lastId = ROOT_ID;

    /** The first two are those of "." and "..". */
    private long lastPosition = 2;

    private int entryCount;

    /** {@code backingDirectory} gets the contents of the regular files, each under its inode's number. */
    FileTree(Path backingDirectory, int permissions, int userId, int groupId) {
        this.backingDirectory = backingDirectory;
        Inode root = new Inode(ROOT_ID, Inode.S_IFDIR | permissions, userId, groupId, null);
        root.linkCount = 1;
        inodes.put(ROOT_ID, root);
    }

    Path getBackingDirectory() {
        return backingDirectory;
    }

    Inode getInode(long id) {
        return Objects.requireNonNull(inodes.get(id), () -> "inode " + id + " does not exist");
    }

    Collection<Inode> listInodes() {
        return inodes.values();
    }

    Inode getChild(Inode parent, String name) throws FuseException {
        if (name.length() > MAX_NAME_LENGTH) {
            throw new FuseException(FuseException.ENAMETOOLONG);
        }
        Inode.Entry entry = parent.entriesByName.get(name);
        if (entry == null) {
            throw new FuseException(FuseException.ENOENT);
        }
        return entry.inode();
    }

    Inode createChild(Inode parent, String name, int mode, int userId, int groupId) throws FuseException {
        long id = ++lastId;
        VolatileContent content = switch (mode & Inode.S_IFMT) {
            case Inode.S_IFREG -> new VolatileContent(backingDirectory.resolve(Long.toString(id)));
            case Inode.S_IFDIR, Inode.S_IFLNK, Inode.S_IFSOCK, Inode.S_IFIFO -> null;
            default -> throw new FuseException(FuseException.EPERM);
        };
        Inode child = new Inode(id, mode, userId, groupId, content);
        addEntry(parent, name, child);
        inodes.put(id, child);
        return child;
    }

    void addEntry(Inode parent, String name, Inode child) throws FuseException {
        if (parent.entriesByName.containsKey(name)) {
            throw new FuseException(FuseException.EEXIST);
        }
        if (entryCount >= MAX_ENTRY_COUNT) {
            throw new FuseException(FuseException.ENOSPC);
        }
        applyChange(new Change(parent, name, child, /* isAddition= */ true));
    }

    private void attachEntry(Inode parent, String name, Inode child) {
        Inode.Entry entry = new Inode.Entry(name, child, ++lastPosition);
        parent.entriesByName.put(name, entry);
        parent.entriesByPosition.put(entry.position(), entry);
        parent.markModified();
        child.linkCount++;
        entryCount++;
    }

    void removeEntry(Inode parent, String name) throws FuseException {
        Inode child = getChild(parent, name);
        if (!child.entriesByName.isEmpty()) {
            throw new FuseException(FuseException.ENOTEMPTY);
        }
        applyChange(new Change(parent, name, child, /* isAddition= */ false));
    }

    void renameEntry(Inode parent, String name, Inode newParent, String newName) throws FuseException {
        Inode child = getChild(parent, name);
        if (newParent.entriesByName.containsKey(newName)) {
            removeEntry(newParent, newName);
        }
        applyChange(new Change(parent, name, child, /* isAddition= */ false));
        addEntry(newParent, newName, child);
    }

    void exchangeEntries(Inode parent, String name, Inode otherParent, String otherName) throws FuseException {
        Inode child = getChild(parent, name);
        Inode otherChild = getChild(otherParent, otherName);
        applyChange(new Change(parent, name, child, /* isAddition= */ false));
        applyChange(new Change(otherParent, otherName, otherChild, /* isAddition= */ false));
        addEntry(parent, name, otherChild);
        addEntry(otherParent, otherName, child);
    }

    /** Makes the content of the inode {@code id} durable, if it still exists, and every change of a name so far. */
    void syncInode(long id) throws IOException {
        Inode inode = inodes.get(id);
        if (inode != null && inode.content != null) {
            inode.content.syncWrites();
        }
        commitJournal();
    }

    /** Makes every change of a name so far durable. */
    void commitJournal() throws IOException {
        for (Change change : journal) {
            change.child().journalCount--;
            deleteIfUnused(change.child());
        }
        journal.clear();
    }

    /** Must be called between two operations, which stay atomic. */
    void commitJournalIfFull() throws IOException {
        if (journal.size() >= MAX_JOURNAL_LENGTH) {
            commitJournal();
        }
    }

    /** Undoes the changes of names since the last commit, and returns them. */
    List<Change> rollBackJournal() throws IOException {
        List<Change> changes = List.copyOf(journal);
        for (Change change : changes.reversed()) {
            if (change.isAddition()) {
                detachEntry(change.parent(), change.name());
            } else {
                attachEntry(change.parent(), change.name(), change.child());
            }
        }
        commitJournal();
        return changes;
    }

    void forgetInode(long id, long lookupCount) throws IOException {
        Inode inode = getInode(id);
        inode.lookupCount -= lookupCount;
        deleteIfUnused(inode);
    }

    private void applyChange(Change change) {
        journal.add(change);
        change.child().journalCount++;
        if (change.isAddition()) {
            attachEntry(change.parent(), change.name(), change.child());
        } else {
            detachEntry(change.parent(), change.name());
        }
    }

    private void detachEntry(Inode parent, String name) {
        Inode.Entry entry = Objects.requireNonNull(parent.entriesByName.remove(name));
        parent.entriesByPosition.remove(entry.position());
        parent.markModified();
        entry.inode().linkCount--;
        entryCount--;
    }

    /** The kernel sends the release of a file in the background, so that can follow its last lookup's end. */
    void deleteIfUnused(Inode inode) throws IOException {
        if (inode.linkCount == 0 && inode.lookupCount == 0 && inode.openCount == 0 && inode.journalCount == 0) {
            inodes.remove(inode.id);
            if (inode.content != null) {
                inode.content.deleteFiles();
            }
        }
    }
}
