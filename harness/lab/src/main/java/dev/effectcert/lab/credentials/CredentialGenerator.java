package dev.effectcert.lab.credentials;

import dev.effectcert.evidence.stream.FileSync;
import dev.effectcert.lab.api.ClientConfig;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.config.LabFile;
import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.report.SigningKey;
import dev.effectcert.transport.Credentials;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates the credentials that a lab lacks and keeps those that it has, so it also serves to add a node or a team. */
public final class CredentialGenerator {
    private CredentialGenerator() {}

    public static void generateCredentials(LabFile lab) throws IOException {
        new FieldChecks(lab.path().toString())
                .require(!lab.config().coordinators().isEmpty(), "coordinators", "must have at least one entry");
        CredentialFiles files = new CredentialFiles(lab);
        requireCounterpart(
                files,
                files.getFile(CredentialFiles.PUBLIC_KEY),
                files.getFile(CredentialFiles.SIGNING_KEY),
                "move public-key.pem elsewhere to generate a new key pair; earlier verdicts verify only with the old public key");
        if (lab.config().tls()) {
            validateKeyPairs(files);
        }
        if (Files.notExists(files.getFile(CredentialFiles.INTERNAL_TOKEN))) {
            files.writeInternalToken(Credentials.generateRandom().token());
        }
        SigningKey signingKey = SigningKey.loadOrCreate(files.getFile(CredentialFiles.SIGNING_KEY));
        Files.writeString(
                files.getFile(CredentialFiles.PUBLIC_KEY),
                signingKey.getVerificationKey().encodePem());
        writeClientFiles(files, lab.config().tls() ? issueCertificates(files) : null);
    }

    /** Refuses, before any file is written, a state in which a key would be overwritten or a node could not start. */
    private static void validateKeyPairs(CredentialFiles files) {
        Path authorityCertificate = files.getFile(CredentialFiles.AUTHORITY_CERTIFICATE);
        Path authorityKey = files.getFile(CredentialFiles.AUTHORITY_KEY);
        String authorityRemedy = "delete ca.crt, ca.key and nodes/ to replace the authority and every certificate";
        requireCounterpart(files, authorityKey, authorityCertificate, authorityRemedy);
        for (NodeConfig node : files.lab().config().listNodes()) {
            Path certificate = files.getFile(CredentialFiles.getCertificateName(node));
            Path key = files.getFile(CredentialFiles.getKeyName(node));
            String nodeRemedy = "delete both files to issue a new certificate for " + node.name();
            requireCounterpart(files, key, certificate, nodeRemedy);
            requireCounterpart(files, certificate, key, nodeRemedy);
            requireCounterpart(files, certificate, authorityCertificate, authorityRemedy);
            // The authority's key may be kept offline while no certificate has to be issued.
            if (Files.notExists(certificate)) {
                requireCounterpart(files, authorityCertificate, authorityKey, authorityRemedy);
            }
        }
    }

    private static void requireCounterpart(CredentialFiles files, Path file, Path counterpart, String remedy) {
        new FieldChecks(files.lab().path().toString())
                .require(
                        !Files.exists(file) || Files.exists(counterpart),
                        "credentialsDirectory",
                        counterpart + " is missing, but " + file + " exists. Nothing was changed."
                                + " Restore the missing file, or " + remedy);
    }

    /** Returns the authority's certificate as PEM. */
    private static String issueCertificates(CredentialFiles files) throws IOException {
        Path certificateFile = files.getFile(CredentialFiles.AUTHORITY_CERTIFICATE);
        Path keyFile = files.getFile(CredentialFiles.AUTHORITY_KEY);
        if (Files.notExists(certificateFile)) {
            CertifiedKey.createAuthority().writeFiles(certificateFile, keyFile);
        }
        for (NodeConfig node : files.lab().config().listNodes()) {
            Path nodeCertificateFile = files.getFile(CredentialFiles.getCertificateName(node));
            if (Files.notExists(nodeCertificateFile)) {
                CertifiedKey.readFiles(certificateFile, keyFile)
                        .issueCertificate(node)
                        .writeFiles(nodeCertificateFile, files.getFile(CredentialFiles.getKeyName(node)));
            }
        }
        return Files.readString(certificateFile);
    }

    private static void writeClientFiles(CredentialFiles files, @Nullable String authorityPem) throws IOException {
        LabConfig config = files.lab().config();
        Map<String, String> teamsByDigest = new HashMap<>();
        for (String team : Stream.concat(Stream.of(LabConfig.ADMIN), config.teams().stream())
                .toList()) {
            Path file = files.getClientFile(team);
            String token = Files.exists(file)
                    ? ClientConfig.loadFile(file).token()
                    : Credentials.generateRandom().token();
            writeJson(file, new ClientConfig(config.listApiUrls(), token, authorityPem));
            String otherTeam = teamsByDigest.put(CredentialFiles.digestToken(token), team);
            new FieldChecks(files.lab().path().toString())
                    .require(
                            otherTeam == null,
                            "credentialsDirectory",
                            file + " has the same token as the client file of " + otherTeam
                                    + ". The valid tokens are unchanged. Restore the right file, or delete it to generate a new token");
        }
        retireClientFiles(files, teamsByDigest.values());
        writeJson(files.getFile(CredentialFiles.TOKEN_DIGESTS), new CredentialFiles.TokenDigests(teamsByDigest));
    }

    /** A removed team's file would make its token valid again if the name is added later. */
    private static void retireClientFiles(CredentialFiles files, Collection<String> currentTeams) throws IOException {
        List<Path> currentFiles =
                currentTeams.stream().map(files::getClientFile).toList();
        try (DirectoryStream<Path> clientFiles = Files.newDirectoryStream(files.getFile("clients"), "*.yaml")) {
            for (Path file : clientFiles) {
                if (!currentFiles.contains(file)) {
                    FileSync.replaceFile(file, file.resolveSibling(file.getFileName() + ".revoked"));
                }
            }
        }
    }

    private static void writeJson(Path file, Record value) throws IOException {
        CredentialFiles.writeSecret(file, Json.MAPPER.valueToTree(value).toPrettyString());
    }
}
