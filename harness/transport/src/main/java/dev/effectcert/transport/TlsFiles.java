package dev.effectcert.transport;

import java.nio.file.Path;

/**
 * PEM files for mutual TLS.
 *
 * @param certificate this process's certificate chain, valid for the host in its address
 * @param privateKey the certificate's unencrypted PKCS #8 key
 * @param certificateAuthority the certificates that peers' chains must lead to
 */
public record TlsFiles(Path certificate, Path privateKey, Path certificateAuthority) {}
