package dev.effectcert.lab.archive;

import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.config.YamlFiles;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Refuses a build that has a file which its team did not choose to upload. The allowlist is the manifest: its {@code
 * files} other than ".", and the paths in its commands. The search for credentials only backs that up.
 */
public final class UploadPolicy {
    private static final Pattern CREDENTIAL_FILE_NAME = Pattern.compile(
            "(?i).*\\.(env(\\.(local|prod|production|staging))?|p12|pfx|kdbx|keytab|keystore|tfstate(\\.backup)?|tfvars(\\.json)?)"
                    + "|(credentials|secrets?)(([._-](local|prod|production|staging))?\\.(json|ya?ml|toml|ini|properties|txt|csv))?"
                    + "|keystore\\.jks|master\\.key|_?netrc|pgpass(\\.conf)?|client_secret.*\\.json");
    /** Only formats that identify a real credential, because a test store's password belongs in a build. The lab page runs it too, as JavaScript. */
    private static final Pattern CREDENTIAL_CONTENT = Pattern.compile(String.join(
            "|",
            "-----BEGIN [A-Z ]{0,20}PRIVATE KEY( BLOCK)?-----(\\s|\\\\[rn]){1,80}([\\w+/-]{9}|Version:|Comment:)",
            "^PuTTY-User-Key-File-",
            "(client-key-data|tls\\.key)\"?: \"?LS0tLS1CRUdJT",
            "_authToken=[\\w-]{20}",
            "\"auths\"\\s*:[^}]{0,200}\"auth\"\\s*:\\s*\"\\w",
            // The tokens of AWS, GitHub, GitLab, npm, PyPI, Slack and Stripe.
            "\\bAKIA(?!\\w{9}EXAMPLE)[A-Z2-7]{16}\\b",
            "\\b(gh[pousr]|npm)_[A-Za-z0-9]{36}\\b",
            "\\b(github_pat_|glpat-|pypi-AgE|xox[bp]-\\d|[sr]k_live_)[\\w-]{20}"));
    // A client file has about 1 KiB, and a private key up to 13 KiB.
    private static final long MAX_CREDENTIAL_BYTES = 64 << 10;
    private static final int CHUNK_BYTES = 1 << 20;

    private UploadPolicy() {}

    /** Scans the build of {@code manifestFile}, and throws {@link InvalidInputException} unless it can be uploaded. */
    public static BuildContents selectContents(Path manifestFile, BuildScanner.Source source) throws IOException {
        Manifest manifest = Manifests.load(manifestFile);
        BuildContents contents = BuildScanner.scanBuild(manifestFile, manifest.files(), source);
        FieldChecks checks = new FieldChecks(manifestFile.toString());
        SortedSet<String> commandPaths = listCommandPaths(manifest, contents);
        Set<Path> namedPaths = Stream.of(manifest.files(), commandPaths, List.of(contents.getManifestName()))
                .flatMap(Collection::stream)
                .map(name -> Path.of(name).normalize())
                .collect(Collectors.toSet());
        SortedSet<String> names = contents.listFilesAndLinks();
        for (String name : names) {
            checks.require(
                    listPrefixes(name).anyMatch(namedPaths::contains),
                    "files",
                    "\"%s\" is not listed, and only listed paths are uploaded. List the files and directories that the engine needs under \"files\", without \".\", as in files: [%s]"
                            .formatted(name, commandPaths.isEmpty() ? "bin, lib" : String.join(", ", commandPaths)));
        }
        for (String image : manifest.listImages()) {
            checks.require(
                    contents.files().stream()
                            .anyMatch(name -> Path.of("/", name)
                                    .startsWith(Path.of("/", image).normalize())),
                    "image",
                    "\"" + image
                            + "\" is not a file or directory of the build; if it is a link, list it under \"files\"");
        }
        for (String name : commandPaths) {
            checks.require(
                    Files.isDirectory(contents.resolvePath(name))
                            || listPrefixes(name).map(Path::toString).anyMatch(prefix -> names.contains(prefix)),
                    "files",
                    "\"" + name + "\" is used by a command, but is not in the build; list it under \"files\"");
        }
        for (String name : contents.files()) {
            checks.require(
                    isExempt(name, manifest, contents) || !isCredential(contents.resolvePath(name)),
                    "files",
                    "\"" + name
                            + "\" appears to hold credentials; move it out of the build or, if it is no secret, list the file itself under \"files\"");
        }
        return contents;
    }

    /** Returns whether the content of the file {@code name} must not match {@link #getBrowserPattern}. */
    public static boolean needsContentCheck(String name, Manifest manifest, BuildContents contents) throws IOException {
        return !isExempt(name, manifest, contents) && Files.size(contents.resolvePath(name)) <= MAX_CREDENTIAL_BYTES;
    }

    /** Matches the content of a credential file. A browser has no YAML parser, so a client file is known by its keys. */
    public static String getBrowserPattern() {
        String key = "(?=([^]*\\n|\\s*\\{[^{]*)?\\b%s\"?\\s*:)";
        return CREDENTIAL_CONTENT.pattern() + "|^" + key.formatted("urls") + key.formatted("token");
    }

    private static boolean isExempt(String name, Manifest manifest, BuildContents contents) {
        return name.equals(contents.getManifestName())
                || BuildScanner.isInInstalledPackage(name)
                || manifest.files().stream()
                        .anyMatch(entry -> Path.of(entry).normalize().equals(Path.of(name)));
    }

    /** Refuses a build in which any file, even a listed one, contains {@code token}. */
    public static void requireNoToken(BuildContents contents, String token) throws IOException {
        for (String name : contents.listFilesWithManifest()) {
            new FieldChecks(contents.manifestFile().toString())
                    .require(
                            !containsText(contents.resolvePath(name), token),
                            "files",
                            "\"" + name
                                    + "\" contains the team's lab token; move it out of the build, or narrow \"files\"");
        }
    }

    /** Returns the images, and the arguments that are paths of files below the manifest's directory. */
    private static SortedSet<String> listCommandPaths(Manifest manifest, BuildContents contents) {
        Stream<String> arguments = Stream.concat(
                        manifest.host().command().stream(),
                        manifest.services().stream()
                                .flatMap(service -> Stream.of(
                                                service.command(), service.readinessCommand(), service.listArguments())
                                        .flatMap(List::stream)))
                // A bare word is a subcommand or a program on the PATH, even if a file has its name.
                .filter(argument -> argument.contains("/") || argument.contains("."))
                .filter(argument -> !argument.startsWith("/")
                        && !Path.of(argument).normalize().startsWith(".."))
                .filter(argument -> Files.isRegularFile(contents.resolvePath(argument)));
        return Stream.concat(arguments, manifest.listImages().stream())
                .map(name -> Path.of(name).normalize().toString())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static Stream<Path> listPrefixes(String name) {
        return Stream.iterate(Path.of(name), Objects::nonNull, Path::getParent);
    }

    private static boolean isCredential(Path file) throws IOException {
        if (CREDENTIAL_FILE_NAME.matcher(file.getFileName().toString()).matches()) {
            return true;
        }
        if (Files.size(file) > MAX_CREDENTIAL_BYTES) {
            return false;
        }
        String content = Files.readString(file, StandardCharsets.ISO_8859_1);
        return CREDENTIAL_CONTENT.matcher(content).find() || (content.contains("urls") && isClientFile(file));
    }

    private static boolean isClientFile(Path file) {
        try {
            JsonNode tree = YamlFiles.readTree(file);
            return tree.has("urls") && tree.has("token");
        } catch (InvalidInputException _) {
            return false;
        }
    }

    private static boolean containsText(Path file, String text) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            String window = "";
            for (byte[] chunk = input.readNBytes(CHUNK_BYTES);
                    chunk.length > 0;
                    chunk = input.readNBytes(CHUNK_BYTES)) {
                window = window.substring(Math.max(0, window.length() - text.length()))
                        + new String(chunk, StandardCharsets.ISO_8859_1);
                if (window.contains(text)) {
                    return true;
                }
            }
            return false;
        }
    }
}
