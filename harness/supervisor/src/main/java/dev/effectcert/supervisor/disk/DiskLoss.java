package dev.effectcert.supervisor.disk;

/**
 * What one loss of power took from a data directory.
 *
 * @param droppedBytes those that were written and not synced
 * @param revertedFileCount the files and directories whose creation, renaming or deletion was undone
 */
public record DiskLoss(long droppedBytes, long revertedFileCount) {}
