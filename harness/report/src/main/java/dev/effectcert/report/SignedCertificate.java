package dev.effectcert.report;

import dev.effectcert.protocol.InvalidInputException;
import java.io.IOException;
import java.nio.file.Path;

/** A certificate and its signature in one PEM file, which survives the changes of line endings that mail makes. */
public final class SignedCertificate {
    public static final String FILE = "certificate.signed";
    /** Releases with earlier rules did not write the file. */
    static final int FIRST_RULES_VERSION = 5;

    private static final String CERTIFICATE_LABEL = "EFFECTCERT CERTIFICATE";
    private static final String SIGNATURE_LABEL = "EFFECTCERT SIGNATURE";

    private SignedCertificate() {}

    static String encodePem(byte[] certificateJson, byte[] signature) {
        return Pem.encodeBlock(CERTIFICATE_LABEL, certificateJson) + Pem.encodeBlock(SIGNATURE_LABEL, signature);
    }

    /** Returns the certificate in {@code file} if {@code key} signed it, or throws {@link InvalidInputException}. */
    public static Certificate readVerified(Path file, VerificationKey key) throws IOException {
        try {
            byte[] certificateJson = Pem.readBlock(file, CERTIFICATE_LABEL);
            if (key.verifySignature(certificateJson, Pem.readBlock(file, SIGNATURE_LABEL))) {
                return Certificate.decodeJson(certificateJson);
            }
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException(file + " is not valid Base64: " + e.getMessage(), e);
        }
        throw new InvalidInputException("the signature is invalid: " + file + " was altered, or another key signed it");
    }
}
