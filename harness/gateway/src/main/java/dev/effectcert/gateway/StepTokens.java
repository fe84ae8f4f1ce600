package dev.effectcert.gateway;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Mints and resolves the step tokens of one run, with no table. A token is one AES block that holds the step index, the
 * deployment and 64 zero bits, so a forged token is accepted in a deployment with probability 2^-96. It is
 * written in hexadecimal, which the proxy removes whole from the shape of a request. Thread-safe.
 */
public final class StepTokens {
    /** The step of a token, and its {@link Tenant#getCell}. */
    record Target(int cell, int step) {}

    private static final int BLOCK_BYTES = 16;
    private static final HexFormat HEX = HexFormat.of();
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

    /** Mints the token of a step of the main deployment. */
    public String mintToken(int step) {
        return mintCellToken(Tenant.MAIN_DEPLOYMENT, step);
    }

    public String mintCellToken(int cell, int step) {
        byte[] block =
                ByteBuffer.allocate(BLOCK_BYTES).putInt(step).putInt(cell + 1).array();
        return HEX.formatHex(transformBlock(encryptor.get(), block));
    }

    /** Returns null for a token that this run did not mint. */
    @Nullable
    Target resolveToken(String token) {
        // The parser would also accept upper case.
        if (token.length() != 2 * BLOCK_BYTES || !token.equals(token.toLowerCase(Locale.ROOT))) {
            return null;
        }
        try {
            ByteBuffer block = ByteBuffer.wrap(transformBlock(decryptor.get(), HEX.parseHex(token)));
            int step = block.getInt();
            int cell = block.getInt() - 1;
            return step >= 0 && block.getLong() == 0 ? new Target(cell, step) : null;
        } catch (IllegalArgumentException _) {
            return null;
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
