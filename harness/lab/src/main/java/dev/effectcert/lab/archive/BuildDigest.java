package dev.effectcert.lab.archive;

import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Identifies a build by its manifest, the path, content and executable bit of each file, and the path and target of each link. */
public final class BuildDigest {
    /** Marks the output directory of a run, which is no part of a build. */
    public static final String OUTPUT_MARKER_FILE = ".effectcert-output";

    private BuildDigest() {}

    /** Returns the digest of a build that runs in its own directory. */
    public static String computeDigest(Path manifestFile, List<String> entries) throws IOException {
        return computeDigest(BuildScanner.scanBuild(manifestFile, entries, BuildScanner.Source.LOCAL));
    }

    public static String computeDigest(BuildContents contents) throws IOException {
        return computeDigest(contents, contents.listExecutables());
    }

    public static boolean matchesDigest(Path manifestFile, List<String> entries, String digest) throws IOException {
        return matchesDigest(BuildScanner.scanBuild(manifestFile, entries, BuildScanner.Source.LOCAL), digest);
    }

    /** Also accepts the digest without executable bits, under which releases before 0.4.0 stored a build. */
    public static boolean matchesDigest(BuildContents contents, String digest) throws IOException {
        return computeDigest(contents).equals(digest)
                || computeDigest(contents, List.of()).equals(digest);
    }

    private static String computeDigest(BuildContents contents, List<String> executables) throws IOException {
        SortedMap<String, String> fileDigests = new TreeMap<>();
        for (String name : contents.files()) {
            fileDigests.put(name, Sha256.digestFile(contents.resolvePath(name)));
        }
        // Two manifests in one directory can list the same files.
        Map<String, Object> parts =
                new TreeMap<>(Map.of("manifest", Sha256.digestFile(contents.manifestFile()), "files", fileDigests));
        // An empty map would change the digest of every stored build.
        if (!contents.links().isEmpty()) {
            parts.put("links", contents.links());
        }
        if (!executables.isEmpty()) {
            parts.put("executables", executables);
        }
        return Sha256.digestBytes(Json.encode(parts));
    }
}
