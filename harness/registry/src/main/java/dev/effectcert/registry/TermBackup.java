package dev.effectcert.registry;

import dev.effectcert.evidence.stream.FileSync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/**
 * A copy of the file in which Ratis keeps its term and vote. If a write fails, as on a full disk, Ratis still renames the
 * empty result over that file, and cannot load it again. Thread-safe.
 */
final class TermBackup {
    private final Path termFile;
    private final Path backupFile;
    private byte[] savedContent = {};

    TermBackup(Path groupDirectory) {
        termFile = groupDirectory.resolve("current", "raft-meta");
        backupFile = termFile.resolveSibling("raft-meta.backup");
    }

    boolean isTermLost() throws IOException {
        return Files.exists(termFile) && Files.size(termFile) == 0;
    }

    /** Must precede every vote and acknowledgement, so that a restored term and vote revoke none of them. */
    synchronized void saveTerm() throws IOException {
        byte[] content = Files.readAllBytes(termFile);
        if (content.length == 0) {
            throw new IOException("the last write of " + termFile + " failed");
        }
        if (!Arrays.equals(content, savedContent)) {
            writeFile(backupFile, content);
            savedContent = content;
        }
    }

    /** If Ratis cannot create this file for its next term, it remains a candidate and never asks for a vote again. */
    void checkTermWritable() throws IOException {
        Files.write(
                termFile.resolveSibling("raft-meta.tmp"),
                new byte[0],
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
    }

    void restoreLostTerm() throws IOException {
        if (isTermLost()) {
            writeFile(termFile, Files.readAllBytes(backupFile));
        }
    }

    private static void writeFile(Path file, byte[] content) throws IOException {
        FileSync.replaceFile(Files.write(file.resolveSibling("raft-meta.backup.tmp"), content), file);
    }
}
