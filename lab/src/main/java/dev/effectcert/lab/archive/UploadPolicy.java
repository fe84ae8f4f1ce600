package dev.effectcert.lab.archive;

import dev.effectcert.protocol.config.FieldChecks;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Refuses to upload files that a team did not mean to publish. Omitting them instead would change the build digest. */
public final class BuildSecrets {
    private static final Pattern ENVIRONMENT_FILE_NAME =
            Pattern.compile("\\.env(?!.*\\.(example|sample|template)$)(\\..+)?");
    // A client file has about 1 KiB.
    private static final long MAX_CLIENT_FILE_BYTES = 64 << 10;
    private static final String REMEDY =
            "; move it out of the build, or list the build's files under \"files\" (name it there to upload it)";

    private BuildSecrets() {}

    /**
     * Refuses a client file with {@code token} anywhere in the build. Refuses an environment file, or a link that leaves
     * the build, unless one of {@code entries} names it or a subdirectory that contains it.
     */
    public static void requireNoSecrets(Path manifestFile, List<String> entries, String token) throws IOException {
        FieldChecks checks = new FieldChecks(manifestFile.toString());
        Path buildDirectory = manifestFile.toAbsolutePath().resolveSibling("").toRealPath();
        // The entry "." normalizes to the empty path, which is no prefix of any name.
        List<Path> listedPaths =
                entries.stream().map(entry -> Path.of(entry).normalize()).toList();
        for (String name : BuildDigest.listFiles(manifestFile, entries)) {
            Path path = Path.of(name);
            checks.require(
                    !containsToken(buildDirectory.resolve(path), token),
                    "files",
                    "\"" + name + "\" contains the team's lab token; move it out of the build,"
                            + " or list the build's files under \"files\" without it");
            if (path.equals(manifestFile.getFileName()) || listedPaths.stream().anyMatch(path::startsWith)) {
                continue;
            }
            for (int nameCount = 1; nameCount <= path.getNameCount(); nameCount++) {
                Path prefix = path.subpath(0, nameCount);
                Path file = buildDirectory.resolve(prefix);
                checks.require(
                        !Files.isSymbolicLink(file) || file.toRealPath().startsWith(buildDirectory),
                        "files",
                        "\"" + prefix + "\" is a symbolic link to a path outside " + buildDirectory + REMEDY);
            }
            checks.require(
                    !ENVIRONMENT_FILE_NAME
                            .matcher(String.valueOf(path.getFileName()))
                            .matches(),
                    "files",
                    "\"" + name + "\" is an environment file, which may contain secrets" + REMEDY);
        }
    }

    /** Compares content, not paths, so that a copy of the client file is found too. */
    private static boolean containsToken(Path file, String token) throws IOException {
        return Files.size(file) <= MAX_CLIENT_FILE_BYTES
                && Files.readString(file, StandardCharsets.ISO_8859_1).contains(token);
    }
}
