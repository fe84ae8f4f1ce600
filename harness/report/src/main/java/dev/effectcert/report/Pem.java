package dev.effectcert.report;

import dev.effectcert.protocol.InvalidInputException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The PEM text of keys and certificates. The JDK's own encoder is a preview API in Java 25. */
final class Pem {
    private static final long MAX_FILE_BYTES = 64 << 20;
    private static final Base64.Encoder ENCODER = Base64.getMimeEncoder(64, new byte[] {'\n'});

    private Pem() {}

    static String encodeBlock(String label, byte[] der) {
        return "-----BEGIN " + label + "-----\n" + ENCODER.encodeToString(der) + "\n-----END " + label + "-----\n";
    }

    static byte[] readBlock(Path file, String label) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new InvalidInputException(file + ": no such file");
        }
        if (Files.size(file) > MAX_FILE_BYTES) {
            throw new InvalidInputException("%s: has %s bytes, but a PEM file of effectcert has at most %s"
                    .formatted(file, Files.size(file), MAX_FILE_BYTES));
        }
        Matcher block = Pattern.compile("-----BEGIN " + label + "-----([^-]+)-----END")
                .matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
        if (!block.find()) {
            throw new InvalidInputException(
                    file + ": expected a PEM block that starts with -----BEGIN " + label + "-----");
        }
        return Base64.getMimeDecoder().decode(block.group(1));
    }
}
