package dev.effectcert.lab.store;

import dev.effectcert.evidence.stream.FileSync;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.node.HttpCall;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;

/** One coordinator's copies of the records that prove the violations of unfinished runs, in one archive for each run. Thread-safe. */
public final class ViolationDirectory {
    static final String CONTENT_PATH = "/violations/v1/content/";

    /** Returns the byte count of a run's archive, or 0 if there is none. */
    static final Endpoint<String, Long> GET_SIZE = new Endpoint<>("/violations/v1/size", String.class, Long.class);

    static final Endpoint<Empty, String[]> LIST_RUN_IDS =
            new Endpoint<>("/violations/v1/list", Empty.class, String[].class);

    /** Takes a run id. */
    static final Endpoint<String, Boolean> DELETE_ARCHIVE =
            new Endpoint<>("/violations/v1/delete", String.class, Boolean.class);

    private static final Pattern RUN_ID = Pattern.compile("[A-Za-z0-9-]{1,128}");

    private final Path directory;
    private final Path scratchParent;

    private ViolationDirectory(Path directory, Path scratchParent) {
        this.directory = directory;
        this.scratchParent = scratchParent;
    }

    /** {@code scratchParent} is on the file system of {@code dataDirectory}. */
    public static void addRoutes(JsonServer server, Path dataDirectory, Path scratchParent) {
        ViolationDirectory violations = new ViolationDirectory(dataDirectory.resolve("violations"), scratchParent);
        server.addRoute(GET_SIZE, runId -> violations.getFile(runId).toFile().length());
        server.addRoute(LIST_RUN_IDS, _ -> Uncheck.get(violations::listRunIds));
        server.addRoute(DELETE_ARCHIVE, runId -> Uncheck.apply(Files::deleteIfExists, violations.getFile(runId)));
        server.getRouter().put(CONTENT_PATH + ":runId").handler(HttpCall.createHandler(violations::receiveArchive));
        server.getRouter()
                .get(CONTENT_PATH + ":runId")
                .handler(HttpCall.createHandler(
                        call -> call.sendFile(violations.getFile(call.getPathParameter("runId")), "application/zip")));
    }

    private String[] listRunIds() throws IOException {
        if (Files.notExists(directory)) {
            return new String[0];
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString()).toArray(String[]::new);
        }
    }

    private void receiveArchive(HttpCall call) throws IOException {
        Path file = getFile(call.getPathParameter("runId"));
        FileSync.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        try (ScratchDirectory scratch = ScratchDirectory.createIn(scratchParent)) {
            long spareBytes = directory.toFile().getUsableSpace() - ArchiveKind.ORDINARY.getReservedBytes();
            call.receiveFile(scratch.resolve("archive"), Math.max(0, spareBytes));
            FileSync.replaceFile(scratch.resolve("archive"), file);
        }
        call.sendJson(Empty.INSTANCE);
    }

    private Path getFile(String runId) {
        if (!RUN_ID.matcher(runId).matches()) {
            throw new HttpStatusException(
                    400, "runId must be 1 to 128 letters, digits or hyphens, got '" + runId + "'");
        }
        return directory.resolve(runId);
    }
}
