package dev.effectcert.lab.control;

import dev.effectcert.lab.api.Build;
import dev.effectcert.lab.api.BuildPreview;
import dev.effectcert.lab.archive.BuildArchive;
import dev.effectcert.lab.archive.BuildContents;
import dev.effectcert.lab.archive.BuildDigest;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.archive.UploadPolicy;
import dev.effectcert.lab.archive.ZipWriter;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Validates uploaded builds and stores them. Thread-safe. */
public final class BuildService {
    private static final int MAX_MANIFEST_BYTES = 64 << 10;
    private static final String BUILD_DIRECTORY = "build";

    /** An archive that a client is about to send. {@code receiver} writes its {@code byteCount} bytes to the given file. */
    public record Upload(String team, @Nullable String manifestName, long byteCount, Consumer<Path> receiver) {}

    @FunctionalInterface
    private interface UploadHandler<T> {
        T handleBuild(BuildContents contents, ScratchDirectory scratch) throws IOException, InterruptedException;
    }

    private final LabContext lab;
    private final ProfileOffers offers;
    // Bounds the scratch space and the processor time of extraction.
    private final Semaphore extractions = new Semaphore(4, true);
    // One permit for each MiB, so that a team's concurrent uploads cannot fill the coordinator's disk.
    private final Map<String, Semaphore> uploadSpaceByTeam = new ConcurrentHashMap<>();

    BuildService(LabContext lab, ProfileOffers offers) {
        this.lab = lab;
        this.offers = offers;
    }

    /** Returns once a majority of witness nodes holds the build, which must not contain the team's {@code token}. */
    public Build addBuild(Upload upload, String token) throws IOException, InterruptedException {
        return readUpload(upload, (contents, scratch) -> {
            UploadPolicy.requireNoToken(contents, token);
            return storeBuild(upload.team(), contents, scratch.resolve("build.zip"));
        });
    }

    /** Stores nothing. The result depends on the content of no file but the manifest. */
    public BuildPreview previewBuild(Upload upload) throws IOException, InterruptedException {
        return readUpload(upload, (contents, scratch) -> {
            Path root = scratch.resolve(BUILD_DIRECTORY).toRealPath();
            SortedSet<String> archivePaths = new TreeSet<>();
            SortedSet<String> checkedArchivePaths = new TreeSet<>();
            Manifest manifest = Manifests.load(contents.manifestFile());
            for (String name : contents.listFilesWithManifest()) {
                String archivePath =
                        root.relativize(contents.resolvePath(name).toRealPath()).toString();
                archivePaths.add(archivePath);
                if (UploadPolicy.needsContentCheck(name, manifest, contents)) {
                    checkedArchivePaths.add(archivePath);
                }
            }
            return new BuildPreview(
                    manifest.name(),
                    manifest.version(),
                    contents.listFilesAndLinks(),
                    contents.omittedPaths(),
                    archivePaths,
                    contents.countBytes(),
                    checkedArchivePaths,
                    UploadPolicy.getBrowserPattern(),
                    offers.listOffers(upload.team(), manifest));
        });
    }

    private <T> T readUpload(Upload upload, UploadHandler<T> handler) throws IOException, InterruptedException {
        String manifestName = upload.manifestName();
        new FieldChecks("request")
                .require(
                        manifestName == null || manifestName.matches("\\w[\\w. -]{0,127}"),
                        "manifest",
                        "must be the name of a file in the archive's root");
        lab.quota().requireSpace(upload.team(), 0);
        Semaphore uploadSpace = uploadSpaceByTeam.computeIfAbsent(
                upload.team(), _ -> new Semaphore(lab.config().limits().buildMib(), true));
        int uploadMib = Math.toIntExact(Math.ceilDiv(upload.byteCount(), 1 << 20));
        uploadSpace.acquire(uploadMib);
        try (ScratchDirectory scratch = lab.createScratch()) {
            upload.receiver().accept(scratch.resolve("upload"));
            extractions.acquire();
            try {
                return BuildArchive.readBuild(
                        scratch.resolve("upload"),
                        manifestName,
                        scratch.resolve(BUILD_DIRECTORY),
                        lab.config().limits().getBuildBytes(),
                        contents -> handler.handleBuild(contents, scratch));
            } finally {
                extractions.release();
            }
        } finally {
            uploadSpace.release(uploadMib);
        }
    }

    private Build storeBuild(String team, BuildContents contents, Path archive)
            throws IOException, InterruptedException {
        String manifestName = contents.getManifestName();
        Manifest manifest = Manifests.load(contents.manifestFile());
        new FieldChecks("archive")
                .require(
                        Json.encode(manifest).length <= MAX_MANIFEST_BYTES,
                        manifestName,
                        "exceeds the limit of " + MAX_MANIFEST_BYTES + " bytes");
        String buildDigest = BuildDigest.computeDigest(contents);
        String buildId =
                Sha256.digestBytes(Json.encode(List.of(buildDigest, manifestName, contents.listExecutables())));
        // Agents get a new archive, so that no file outside the digest can affect a run.
        ZipWriter.writeBuild(contents, lab.builds().getArchiveLabel(team, buildId), archive);
        Build build = new Build(buildId, Sha256.digestFile(archive), buildDigest, manifestName, manifest);
        lab.quota().reserveArchive(team, build, Files.size(archive));
        lab.archives().storeFile(archive);
        lab.builds().commitBuild(build);
        return build;
    }
}
