package dev.effectcert.report;

import dev.effectcert.evidence.stream.FileSync;
import dev.effectcert.protocol.InvalidInputException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Objects;

/** The Ed25519 key pair of a lab. Its PEM file holds both keys, because the JDK cannot derive the public one. */
public final class SigningKey {
    private static final String PEM_LABEL = "PRIVATE KEY";

    private final PrivateKey privateKey;
    private final VerificationKey verificationKey;

    private SigningKey(PrivateKey privateKey, VerificationKey verificationKey) {
        this.privateKey = privateKey;
        this.verificationKey = verificationKey;
    }

    public static SigningKey generate() {
        try {
            KeyPair pair =
                    KeyPairGenerator.getInstance(VerificationKey.ALGORITHM).generateKeyPair();
            return new SigningKey(pair.getPrivate(), new VerificationKey(pair.getPublic()));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Reads the key pair in {@code file}, or throws {@link InvalidInputException}. */
    public static SigningKey load(Path file) throws IOException {
        try {
            PrivateKey privateKey = KeyFactory.getInstance(VerificationKey.ALGORITHM)
                    .generatePrivate(new PKCS8EncodedKeySpec(Pem.readBlock(file, PEM_LABEL)));
            SigningKey key = new SigningKey(privateKey, VerificationKey.load(file));
            if (!key.verificationKey.verifySignature(new byte[0], key.signMessage(new byte[0]))) {
                throw new InvalidInputException(file + ": the public key does not belong to the private key");
            }
            return key;
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new InvalidInputException(file + ": is not an Ed25519 private key", e);
        }
    }

    /** Creates {@code file}, readable by its owner alone, unless it exists. Concurrent callers get the same key. */
    public static SigningKey loadOrCreate(Path file) throws IOException {
        if (Files.notExists(file)) {
            Path directory = FileSync.createDirectories(
                    Objects.requireNonNull(file.toAbsolutePath().getParent()));
            Path temporaryFile = Files.createTempFile(directory, "key", ".tmp");
            try {
                FileSync.syncPath(Files.writeString(temporaryFile, generate().encodePem()));
                // Unlike a rename, a link never replaces a key that another process has already used.
                Files.createLink(file, temporaryFile);
                FileSync.syncPath(directory);
            } catch (FileAlreadyExistsException _) {
                return load(file);
            } finally {
                Files.delete(temporaryFile);
            }
        }
        return load(file);
    }

    public VerificationKey getVerificationKey() {
        return verificationKey;
    }

    byte[] signMessage(byte[] message) {
        try {
            Signature signer = Signature.getInstance(VerificationKey.ALGORITHM);
            signer.initSign(privateKey);
            signer.update(message);
            return signer.sign();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private String encodePem() {
        return Pem.encodeBlock(PEM_LABEL, privateKey.getEncoded()) + verificationKey.encodePem();
    }
}
