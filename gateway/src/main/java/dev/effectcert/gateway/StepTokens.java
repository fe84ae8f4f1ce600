package dev.effectcert.gateway;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/**
 * Mints and resolves the step tokens of one run, with no table. A token is one AES block that holds the step index and
 * 96 zero bits, so a forged token is accepted with probability 2^-96. Thread-safe.
 */
public final class StepTokens {
    /** What {@link #resolveStep} returns for a token that this run did not mint. */
    public static final int NO_STEP = -1;

    private static final int BLOCK_BYTES = 16;
    private static final int TOKEN_LENGTH = 22;
    // The decoder ignores the low 4 bits of the last character. They are zero in these.
    private static final String LAST_CHARACTERS = "AQgw";
    private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();
    private static final SecureRandom RANDOM = new SecureRandom();

    @SuppressWarnings("ThreadLocalUsage") // A cipher is not thread-safe, and holds the key of this instance.
    private final ThreadLocal<Cipher> encryptor;

    @SuppressWarnings("ThreadLocalUsage") // As above.
    private final ThreadLocal<Cipher> decryptor;

    /** Takes a {@code key} from {@link #generateKey}. */
    public StepTokens(String key) {
        SecretKeySpec secret = new SecretKeySpec(Base64.getUrlDecoder().decode(key), "AES");
        encryptor = ThreadLocal.withInitial(() -> createCipher(Cipher.ENCRYPT_MODE, secret));
        decryptor = ThreadLocal.withInitial(() -> createCipher(Cipher.DECRYPT_MODE, secret));
    }

    /** Returns 128 random bits as base64url. */
    public static String generateKey() {
        byte[] key = new byte[BLOCK_BYTES];
        RANDOM.nextBytes(key);
        return ENCODER.encodeToString(key);
    }

    public String mintToken(int step) {
        byte[] block = ByteBuffer.allocate(BLOCK_BYTES).putInt(step).array();
        return ENCODER.encodeToString(transformBlock(encryptor.get(), block));
    }

    /** Returns the step of {@code token}, or {@link #NO_STEP}. */
    public int resolveStep(String token) {
        if (token.length() != TOKEN_LENGTH || LAST_CHARACTERS.indexOf(token.charAt(TOKEN_LENGTH - 1)) < 0) {
            return NO_STEP;
        }
        try {
            ByteBuffer block = ByteBuffer.wrap(
                    transformBlock(decryptor.get(), Base64.getUrlDecoder().decode(token)));
            int step = block.getInt();
            return step >= 0 && block.getInt() == 0 && block.getLong() == 0 ? step : NO_STEP;
        } catch (IllegalArgumentException _) {
            return NO_STEP;
        }
    }

    @SuppressWarnings("InsecureCryptoUsage") // ECB on a single block is the plain AES permutation.
    private static Cipher createCipher(int mode, SecretKeySpec secret) {
        try {
            Cipher cipher = Cipher.getInstance("AES/ECB/NoPadding");
            cipher.init(mode, secret);
            return cipher;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static byte[] transformBlock(Cipher cipher, byte[] block) {
        try {
            return cipher.doFinal(block);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
