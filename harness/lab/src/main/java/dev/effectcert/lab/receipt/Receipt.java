package dev.effectcert.lab.receipt;

import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.LostWrite;
import dev.effectcert.lab.api.LostWrite.Kind;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.protocol.Json;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A fact that the registry has committed, with the record of its run. Nodes outside the registry keep a copy. */
record Receipt(Kind kind, RunRecord run) {
    private static final String LOST_SUBMISSION =
            "the run was lost when the lab was restored from older disks; submit it again";
    private static final String LOST_RESULTS =
            "The lab lost this run's files when it was restored from older disks. The verdict stands, and a copy that was fetched before is valid.";

    /** The stored form. Equal names mean equal facts. */
    record Encoded(String name, String content) {}

    static Stream<Receipt> listReceipts(RunRecord run) {
        return Stream.of(Kind.values())
                .filter(kind -> switch (kind) {
                    case QUEUED -> true;
                    case CANCELLED -> run.cancelRequested();
                    case PUBLISHED -> run.completion() != null;
                    case FINISHED -> run.getState() == RunState.FINISHED;
                    case PURGED -> run.archives().evidencePurged();
                    case EVIDENCE -> false;
                })
                .map(kind -> new Receipt(kind, run));
    }

    /** A second verdict of a run is recorded as a warning that names its receipt. */
    static boolean isRecorded(String name, RunRecord run) {
        return listReceipts(run).map(Receipt::getName).anyMatch(name::equals)
                || Stream.ofNullable(run.completion())
                        .flatMap(completion -> completion.warnings().stream())
                        .anyMatch(warning -> warning.contains(name));
    }

    static String getNamePrefix(String runId) {
        return runId + ".";
    }

    static String parseRunId(String name) {
        return name.substring(0, name.indexOf('.'));
    }

    static Receipt decodeReceipt(Encoded encoded) {
        return new Receipt(
                Json.MAPPER.convertValue(encoded.name().split("[.]", -1)[1], Kind.class),
                RunRecord.FORMAT.decodeValue(encoded.content()));
    }

    Encoded encodeReceipt() {
        return new Encoded(getName(), RunRecord.FORMAT.encodeValue(run));
    }

    String getName() {
        String name = getNamePrefix(run.getId()) + kind.getCode();
        return kind == Kind.PUBLISHED
                ? name + "." + getCompletion().outcome().getCode() + "."
                        + getCompletion().evidenceDigest()
                : name;
    }

    LostWrite describeLoss() {
        return new LostWrite(run.getId(), run.getTeam(), kind, kind == Kind.PUBLISHED ? run.getOutcome() : null);
    }

    /** Returns the record that has this fact again. A run that the registry does not know may have lost its build too. */
    RunRecord restoreRecord(Optional<RunRecord> stored, @Nullable String rerunId) {
        RunRecord base =
                stored.orElseGet(() -> RunRecord.createQueued(run.spec()).withRejection(LOST_SUBMISSION));
        return switch (kind) {
            case QUEUED -> base;
            case CANCELLED ->
                new RunRecord(
                        base.spec(),
                        base.allocation(),
                        true,
                        base.archives(),
                        base.completion(),
                        base.rejection(),
                        base.rolledBack(),
                        run.cancelledBy());
            // The signed report may quote the lost logs, so writing the files again could give a second certificate.
            case PUBLISHED, FINISHED ->
                new RunRecord(
                        base.spec(),
                        run.allocation(),
                        // The lab, not the team, cancelled a run that has a rejection.
                        run.cancelRequested() || (base.cancelRequested() && base.rejection() == null),
                        base.archives(),
                        restoreCompletion(base, rerunId),
                        null,
                        true,
                        run.cancelledBy() == null ? base.cancelledBy() : run.cancelledBy());

            case PURGED -> base.withPurgedEvidence();
            case EVIDENCE -> throw new IllegalStateException("kind " + kind + " has no receipt");
        };
    }

    private Completion restoreCompletion(RunRecord base, @Nullable String rerunId) {
        Completion published = getCompletion();
        if (base.getState() != RunState.FINISHED) {
            return published.withRerunId(rerunId).withWarning(LOST_RESULTS);
        }
        // Every node with the receipt was down while the lab ran the run again.
        return Objects.requireNonNull(base.completion()).withOtherVerdict(published.outcome(), getName());
    }

    private Completion getCompletion() {
        return Objects.requireNonNull(run.completion());
    }
}
