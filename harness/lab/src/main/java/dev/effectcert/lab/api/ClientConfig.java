package dev.effectcert.lab.api;

import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.config.YamlFiles;
import dev.effectcert.transport.Address;
import java.net.URI;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one file that a team needs to use a lab.
 *
 * @param urls every coordinator, of which one is active
 * @param certificateAuthority the lab's CA certificate as PEM; null for a lab without TLS
 */
public record ClientConfig(
        List<URI> urls, String token, @Nullable String certificateAuthority) {
    public static ClientConfig loadFile(Path file) {
        ClientConfig config = parseFile(file);
        FieldChecks checks = new FieldChecks(file.toString());
        checks.require(!config.urls.isEmpty(), "urls", "must have at least one entry");
        checks.require(config.token.matches("\\p{Graph}+"), "token", "must be visible ASCII characters");
        for (URI url : config.urls) {
            checks.require(
                    url.getHost() != null
                            && ("https".equals(url.getScheme())
                                    || ("http".equals(url.getScheme()) && new Address(url.getHost(), 0).isLoopback())),
                    "urls",
                    url + " must use https, or http on loopback");
        }
        return config;
    }

    /** A parser's message quotes the file, and would put the token into a team's CI log. */
    private static ClientConfig parseFile(Path file) {
        try {
            return YamlFiles.bindTree(file.toString(), YamlFiles.readTree(file), ClientConfig.class);
        } catch (InvalidInputException e) {
            throw e.getCause() instanceof FileSystemException
                    ? e
                    : new InvalidInputException(
                            file
                                    + ": expected a client file from \"effectcert lab credentials\", with the keys urls, token and, for TLS, certificateAuthority");
        }
    }

    @Override
    public String toString() {
        return "ClientConfig[urls=" + urls + "]";
    }
}
