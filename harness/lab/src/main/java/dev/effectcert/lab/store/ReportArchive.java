package dev.effectcert.lab.store;

import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.lab.archive.ZipWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The stored archive of a run's output directory without {@code evidence/}. */
public record ReportArchive(String digest, long byteCount, boolean omitsLogs) {
    /**
     * Leaves out the logs if they do not fit. A run can be purged only once it has its reports, so waiting for space could last for ever.
     *
     * @param archiveFile is overwritten
     */
    public static ReportArchive storeReports(ArchiveStore archives, Path outputDirectory, Path archiveFile)
            throws IOException, InterruptedException {
        Path evidenceDirectory = outputDirectory.resolve(RunExecution.EVIDENCE_DIRECTORY);
        Path logDirectory = outputDirectory.resolve(RunExecution.LOG_DIRECTORY);
        ZipWriter.writeDirectory(outputDirectory, file -> !file.startsWith(evidenceDirectory), archiveFile);
        try {
            return new ReportArchive(
                    archives.storeFile(archiveFile, ArchiveKind.RESULT), Files.size(archiveFile), false);
        } catch (InsufficientSpaceException _) {
            // A replica that has not responded may still be reading the old file.
            Files.delete(archiveFile);
            ZipWriter.writeDirectory(
                    outputDirectory,
                    file -> !file.startsWith(evidenceDirectory) && !file.startsWith(logDirectory),
                    archiveFile);
            return new ReportArchive(
                    archives.storeFile(archiveFile, ArchiveKind.REPLACEMENT), Files.size(archiveFile), true);
        }
    }

    public Optional<String> findWarning() {
        return omitsLogs
                ? Optional.of(
                        "The logs were not stored, because the disks of the lab's first shard had no space for them.")
                : Optional.empty();
    }
}
