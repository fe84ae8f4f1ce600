package dev.effectcert.report;

import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Sha256;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;

/** The Ed25519 public key of a lab. */
public record VerificationKey(PublicKey key) {
    static final String ALGORITHM = "Ed25519";
    private static final String PEM_LABEL = "PUBLIC KEY";

    /** Reads the {@code PUBLIC KEY} block of the PEM {@code file}, or throws {@link InvalidInputException}. */
    public static VerificationKey load(Path file) throws IOException {
        try {
            return new VerificationKey(KeyFactory.getInstance(ALGORITHM)
                    .generatePublic(new X509EncodedKeySpec(Pem.readBlock(file, PEM_LABEL))));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new InvalidInputException(file + ": is not an Ed25519 public key", e);
        }
    }

    /** Returns the SHA-256 digest of the key's DER encoding. */
    public String getFingerprint() {
        return Sha256.digestBytes(key.getEncoded());
    }

    public String encodePem() {
        return Pem.encodeBlock(PEM_LABEL, key.getEncoded());
    }

    boolean verifySignature(byte[] message, byte[] signature) {
        try {
            Signature verifier = Signature.getInstance(ALGORITHM);
            verifier.initVerify(key);
            verifier.update(message);
            return verifier.verify(signature);
        } catch (GeneralSecurityException _) {
            // The signature or the key does not encode a point on the curve.
            return false;
        }
    }
}
