package dev.effectcert.lab.queue;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The results of a run in the archive store.
 *
 * @param schedule deleted once the run has {@code reports}; {@code evidence} holds the schedule too
 * @param purgedReports the archive with logs that {@code reports} has replaced
 */
public record RunArchives(
        @Nullable Archive schedule,
        @Nullable Archive evidence,
        @Nullable Archive reports,
        boolean evidencePurged,
        @Nullable Archive purgedReports) {
    static final RunArchives NONE = new RunArchives(null, null, null, false, null);

    public record Archive(String digest, long byteCount) {}

    public String getEvidenceArchiveDigest() {
        return Objects.requireNonNull(evidence).digest();
    }

    public String getReportArchiveDigest() {
        return Objects.requireNonNull(reports).digest();
    }

    Stream<Archive> listStored() {
        return Stream.concat(
                Stream.ofNullable(reports == null ? schedule : reports),
                Stream.ofNullable(evidencePurged ? null : evidence));
    }

    Stream<Archive> listPurged() {
        return Stream.of(purgedReports, evidencePurged ? evidence : null, reports == null ? null : schedule)
                .filter(Objects::nonNull);
    }

    RunArchives withSchedule(Archive archive) {
        return new RunArchives(archive, evidence, reports, evidencePurged, purgedReports);
    }

    RunArchives withEvidence(Archive archive) {
        return new RunArchives(schedule, archive, reports, evidencePurged, purgedReports);
    }

    RunArchives withReports(Archive archive) {
        return new RunArchives(schedule, evidence, archive, evidencePurged, purgedReports);
    }

    RunArchives withPurgedEvidence() {
        return new RunArchives(schedule, evidence, reports, true, purgedReports);
    }

    RunArchives withPurgedLogs(Archive reportsWithoutLogs) {
        return purgedReports != null || reportsWithoutLogs.equals(reports)
                ? this
                : new RunArchives(schedule, evidence, reportsWithoutLogs, evidencePurged, reports);
    }
}
