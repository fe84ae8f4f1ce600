package dev.effectcert.lab.credentials;

import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.transport.Address;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A P-256 private key with its X.509 certificate. */
record CertifiedKey(X509CertificateHolder certificate, PrivateKey privateKey) {
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
    private static final Duration NODE_VALIDITY = Duration.ofDays(730);
    private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);
    private static final SecureRandom RANDOM = new SecureRandom();

    static CertifiedKey createAuthority() throws IOException {
        try {
            KeyPair keys = generateKeys();
            X500Name name = new X500Name("CN=effectcert lab CA");
            X509v3CertificateBuilder builder = createBuilder(name, name, keys, AUTHORITY_VALIDITY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            return new CertifiedKey(signCertificate(builder, keys.getPrivate()), keys.getPrivate());
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException(e);
        }
    }

    static CertifiedKey readFiles(Path certificateFile, Path keyFile) throws IOException {
        return new CertifiedKey(
                readCertificate(certificateFile),
                new JcaPEMKeyConverter().getPrivateKey(readPem(keyFile, PrivateKeyInfo.class)));
    }

    static X509CertificateHolder readCertificate(Path file) throws IOException {
        return readPem(file, X509CertificateHolder.class);
    }

    /** Issues a certificate that {@code node} presents both as a server and as a client. */
    CertifiedKey issueCertificate(NodeConfig node) throws IOException {
        GeneralName[] hosts = node.listAddresses().stream()
                .map(Address::host)
                .distinct()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        try {
            KeyPair keys = generateKeys();
            X509v3CertificateBuilder builder = createBuilder(
                            certificate.getSubject(), new X500Name("CN=" + node.name()), keys, NODE_VALIDITY)
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils()
                                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hosts));
            return new CertifiedKey(signCertificate(builder, privateKey), keys.getPrivate());
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Writes the certificate last, because its presence marks the pair as complete. */
    void writeFiles(Path certificateFile, Path keyFile) throws IOException {
        writePem(keyFile, new JcaPKCS8Generator(privateKey, null));
        writePem(certificateFile, certificate);
    }

    @Override
    public String toString() {
        return "CertifiedKey[" + certificate.getSubject() + "]";
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM),
                        Date.from(now.minus(MAX_CLOCK_SKEW)),
                        Date.from(now.plus(validity)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static X509CertificateHolder signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey)
            throws OperatorCreationException {
        return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey));
    }

    private static <T> T readPem(Path file, Class<T> type) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            Object value = parser.readObject();
            if (!type.isInstance(value)) {
                throw new InvalidInputException(file + ": expected a PEM file that holds a " + type.getSimpleName());
            }
            return type.cast(value);
        }
    }

    private static void writePem(Path file, Object value) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        CredentialFiles.writeSecret(file, text.toString());
    }
}
