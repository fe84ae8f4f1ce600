package dev.effectcert.lab.queue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.lab.archive.ArchiveExtractor;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.archive.ZipWriter;
import dev.effectcert.lab.queue.RunArchives.Archive;
import dev.effectcert.lab.store.ArchiveStore;
import dev.effectcert.lab.store.MissingDataException;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Archives a run's schedule before the run is registered, so that a successor of any version judges against it. */
public record RunPlans(RunStore store, ArchiveStore archives, ScratchDirectory scratch) {
    /** The lab accepted the run, but cannot plan it. */
    public static final class RejectedRunException extends Exception {
        public RejectedRunException(String message) {
            super(message);
        }

        RejectedRunException(InvalidInputException cause) {
            super("the lab was upgraded, and no longer accepts this run: " + cause.getMessage(), cause);
        }
    }

    /** Gives a built-in profile that an older version stored the settings that have been added since, so that it still certifies. */
    public static Profile upgradeProfile(Profile stored) {
        if (!Profiles.isBuiltIn(stored.name())) {
            return stored;
        }
        ObjectNode settings = Json.MAPPER.valueToTree(Profiles.load(stored.name()));
        settings.setAll(Json.MAPPER.<ObjectNode>valueToTree(stored));
        return Json.MAPPER.convertValue(settings, Profile.class);
    }

    /** A registered run without an archived schedule was registered by harness 0.1.0. */
    public Plan loadPlan(RunDescription run, boolean isRegistered)
            throws IOException, InterruptedException, RejectedRunException {
        if (!isRegistered) {
            return createPlan(run);
        }
        Archive schedule = store.getRun(run.runId()).archives().schedule();
        if (schedule == null) {
            return Plan.createEmpty(run.seed(), run.profile(), run.manifest());
        }
        try {
            archives.fetchFile(schedule.digest(), getArchivePath());
        } catch (MissingDataException e) {
            return rebuildPlan(run, schedule, e);
        }
        ArchiveExtractor.extractArchive(getArchivePath(), getDirectory(), Long.MAX_VALUE);
        return Plan.decodeSchedule(Files.readAllBytes(getSchedulePath(run)), run.profile(), run.manifest());
    }

    private Plan createPlan(RunDescription run) throws IOException, InterruptedException, RejectedRunException {
        Plan plan;
        try {
            Manifests.validateManifest("manifest", run.manifest());
            plan = run.createPlan();
        } catch (InvalidInputException e) {
            throw new RejectedRunException(e);
        }
        writeArchive(run, plan);
        Archive schedule = new Archive(archives.storeFile(getArchivePath()), Files.size(getArchivePath()));
        store.updateRun(run.runId(), record -> record.withSchedule(schedule));
        return plan;
    }

    /** The harness version that registered a run draws the same schedule again, which the digest proves. */
    private Plan rebuildPlan(RunDescription run, Archive schedule, MissingDataException loss)
            throws IOException, InterruptedException, RejectedRunException {
        Plan plan = run.createPlan();
        Files.deleteIfExists(getArchivePath());
        writeArchive(run, plan);
        if (Sha256.digestFile(getArchivePath()).equals(schedule.digest())) {
            archives.storeFile(getArchivePath());
            return plan;
        }
        if (store.getRun(run.runId()).cancelRequested()) {
            throw new RejectedRunException("the lab lost the schedule of this run, so it cannot be judged");
        }
        throw loss;
    }

    private void writeArchive(RunDescription run, Plan plan) throws IOException {
        Files.createDirectory(getDirectory());
        Files.write(getSchedulePath(run), plan.encodeSchedule());
        ZipWriter.writeDirectory(getDirectory(), _ -> true, getArchivePath());
    }

    private Path getArchivePath() {
        return scratch.resolve("schedule.zip");
    }

    private Path getDirectory() {
        return scratch.resolve("schedule");
    }

    /** With the run id in it, no two runs share an archive, so the end of one deletes nothing that another needs. */
    private Path getSchedulePath(RunDescription run) {
        return getDirectory().resolve(run.runId() + ".json");
    }
}
