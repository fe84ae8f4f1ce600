package dev.effectcert.lab.credentials;

import dev.effectcert.evidence.stream.FileSync;
import dev.effectcert.lab.config.LabFile;
import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.report.SigningKey;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.TlsFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/** The layout of a lab's credentials directory. Each daemon reads only the files of its own role. */
public record CredentialFiles(LabFile lab) {
    static final String INTERNAL_TOKEN = "internal.token";
    static final String AUTHORITY_CERTIFICATE = "ca.crt";
    static final String AUTHORITY_KEY = "ca.key";
    static final String SIGNING_KEY = "signing-key.pem";
    static final String PUBLIC_KEY = "public-key.pem";
    static final String TOKEN_DIGESTS = "token-digests.json";

    /** Coordinators hold only the digests of API tokens. */
    record TokenDigests(Map<String, String> teamsByDigest) {}

    public Credentials loadCredentials(NodeConfig node) throws IOException {
        TlsFiles tls = lab.config().tls()
                ? new TlsFiles(
                        requireFile(getCertificateName(node)),
                        requireFile(getKeyName(node)),
                        requireFile(AUTHORITY_CERTIFICATE))
                : null;
        Path tokenFile = requireFile(INTERNAL_TOKEN);
        try {
            return new Credentials(Files.readString(tokenFile).strip(), tls);
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException(tokenFile + ": " + e.getMessage(), e);
        }
    }

    public static Instant readCertificateExpiry(TlsFiles tls) throws IOException {
        return CertifiedKey.readCertificate(tls.certificate()).getNotAfter().toInstant();
    }

    public SigningKey loadSigningKey() throws IOException {
        return SigningKey.load(requireFile(SIGNING_KEY));
    }

    public void requireTokenDigests() {
        requireFile(TOKEN_DIGESTS);
    }

    /** Reads the digests on each call, so that adding or revoking a token needs no restart. */
    public Optional<String> findTeam(String token) throws IOException {
        TokenDigests digests = Json.decode(Files.readAllBytes(getFile(TOKEN_DIGESTS)), TokenDigests.class);
        return Optional.ofNullable(digests.teamsByDigest().get(digestToken(token)));
    }

    public Path getClientFile(String team) {
        return getFile("clients/" + team + ".yaml");
    }

    public void writeInternalToken(String token) throws IOException {
        writeSecret(getFile(INTERNAL_TOKEN), token);
    }

    Path getFile(String name) {
        return lab.getCredentialsDirectory().resolve(name);
    }

    static String getCertificateName(NodeConfig node) {
        return "nodes/" + node.name() + ".crt";
    }

    static String getKeyName(NodeConfig node) {
        return "nodes/" + node.name() + ".key";
    }

    static String digestToken(String token) {
        return Sha256.digestBytes(token.getBytes(StandardCharsets.UTF_8));
    }

    /** Replaces {@code file} atomically. A temporary file is created with mode 0600. */
    static void writeSecret(Path file, String content) throws IOException {
        Path directory = FileSync.createDirectories(
                file.resolveSibling(""),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        FileSync.replaceFile(
                Files.writeString(Files.createTempFile(directory, "secret", ".tmp"), content.strip() + "\n"), file);
    }

    private Path requireFile(String name) {
        Path file = getFile(name);
        new FieldChecks(lab.path().toString())
                .require(
                        Files.isReadable(file),
                        "credentialsDirectory",
                        file + " is missing or unreadable; \"effectcert lab credentials\" generates it");
        return file;
    }
}
