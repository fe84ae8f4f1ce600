package dev.effectcert.lab.receipt;

import dev.effectcert.evidence.stream.FileSync;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;

/** The receipts on one node, each in a file that is never deleted. Thread-safe. */
public final class ReceiptDirectory {
    /** Lists the names that start with a prefix. */
    static final Endpoint<String, String[]> LIST_NAMES =
            new Endpoint<>("/receipts/v1/list", String.class, String[].class);

    static final Endpoint<String[], Receipt.Encoded[]> READ_RECEIPTS =
            new Endpoint<>("/receipts/v1/read", String[].class, Receipt.Encoded[].class);
    static final Endpoint<Receipt.Encoded[], Empty> STORE_RECEIPTS =
            new Endpoint<>("/receipts/v1/store", Receipt.Encoded[].class, Empty.class);

    private static final Pattern NAME =
            Pattern.compile("[A-Za-z0-9-]+[.](queued|cancelled|published[.][a-z_]+[.][a-z0-9:]*)");

    private final Path directory;

    private ReceiptDirectory(Path directory) {
        this.directory = directory;
    }

    public static void addRoutes(JsonServer server, Path dataDirectory) {
        ReceiptDirectory receipts = new ReceiptDirectory(dataDirectory.resolve("receipts"));
        server.addRoute(LIST_NAMES, prefix -> Uncheck.apply(receipts::listNames, prefix));
        server.addRoute(
                READ_RECEIPTS,
                names -> Stream.of(names)
                        .map(name -> Uncheck.apply(receipts::readReceipt, name))
                        .toArray(Receipt.Encoded[]::new));
        server.addRoute(STORE_RECEIPTS, batch -> Uncheck.apply(receipts::storeReceipts, batch));
    }

    private String[] listNames(String prefix) throws IOException {
        if (Files.notExists(directory)) {
            return new String[0];
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name ->
                            name.startsWith(prefix) && NAME.matcher(name).matches())
                    .toArray(String[]::new);
        }
    }

    private Receipt.Encoded readReceipt(String name) throws IOException {
        return new Receipt.Encoded(name, Files.readString(getFile(name)));
    }

    private synchronized Empty storeReceipts(Receipt.Encoded[] batch) throws IOException {
        FileSync.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        for (Receipt.Encoded receipt : batch) {
            FileSync.replaceFile(
                    Files.write(directory.resolve("pending"), receipt.content().getBytes(StandardCharsets.UTF_8)),
                    getFile(receipt.name()));
        }
        return Empty.INSTANCE;
    }

    private Path getFile(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new HttpStatusException(400, "'" + name + "' is not the name of a receipt");
        }
        return directory.resolve(name);
    }
}
