package dev.effectcert.lab.receipt;

import dev.effectcert.evidence.stream.FileSync;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.function.Uncheck;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The receipts on one node, each in a file that is never deleted, and is compressed for the checksum. Thread-safe. */
public final class ReceiptDirectory {
    /** Lists the names that start with a prefix. */
    static final Endpoint<String, String[]> LIST_NAMES =
            new Endpoint<>("/receipts/v1/list", String.class, String[].class);

    /** Leaves out a receipt that is corrupt. */
    static final Endpoint<String[], Receipt.Encoded[]> READ_RECEIPTS =
            new Endpoint<>("/receipts/v1/read", String[].class, Receipt.Encoded[].class);

    static final Endpoint<Receipt.Encoded[], Empty> STORE_RECEIPTS =
            new Endpoint<>("/receipts/v1/store", Receipt.Encoded[].class, Empty.class);

    /** A start is no receipt, since a lab can recover from its loss without the operator. */
    static final Endpoint<Starts, Empty> STORE_STARTS =
            new Endpoint<>("/receipts/v1/store-starts", Starts.class, Empty.class);

    /** Takes a run id. */
    static final Endpoint<String, Integer> COUNT_STARTS =
            new Endpoint<>("/receipts/v1/count-starts", String.class, Integer.class);

    /** Identifies this process, during whose life its disk cannot have been restored. */
    static final Endpoint<Empty, String> GET_INSTANCE_ID =
            new Endpoint<>("/receipts/v1/instance", Empty.class, String.class);

    private static final Logger LOG = LoggerFactory.getLogger(ReceiptDirectory.class);
    private static final Pattern NAME =
            Pattern.compile("[A-Za-z0-9-]+[.](queued|cancelled|finished|purged|published[.][a-z_]+[.][a-z0-9:]*)");

    private static final Pattern START_NAME = Pattern.compile("[A-Za-z0-9-]+[.]started(-[0-9]+)?");

    /** At least {@code count} executions of the run have begun. */
    record Starts(String runId, int count) {}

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
                        .flatMap(name -> receipts.readReceipt(name).stream())
                        .toArray(Receipt.Encoded[]::new));
        server.addRoute(STORE_RECEIPTS, batch -> Uncheck.apply(receipts::storeReceipts, batch));
        server.addRoute(STORE_STARTS, starts -> Uncheck.apply(receipts::storeStarts, starts));
        String instanceId = UUID.randomUUID().toString();
        server.addRoute(GET_INSTANCE_ID, _ -> instanceId);
        server.addRoute(COUNT_STARTS, receipts::countStarts);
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

    private Optional<Receipt.Encoded> readReceipt(String name) {
        try (InputStream file = Files.newInputStream(getFile(name));
                InputStream content = new GZIPInputStream(file)) {
            return Optional.of(new Receipt.Encoded(name, new String(content.readAllBytes(), StandardCharsets.UTF_8)));
        } catch (IOException e) {
            LOG.error("Cannot read {}: {}", getFile(name), e.toString());
            return Optional.empty();
        }
    }

    private synchronized Empty storeReceipts(Receipt.Encoded[] batch) throws IOException {
        createDirectory();
        for (Receipt.Encoded receipt : batch) {
            Path pendingFile = directory.resolve("pending");
            try (OutputStream file = Files.newOutputStream(pendingFile);
                    OutputStream content = new GZIPOutputStream(file)) {
                content.write(receipt.content().getBytes(StandardCharsets.UTF_8));
            }
            FileSync.replaceFile(pendingFile, getFile(receipt.name()));
        }
        return Empty.INSTANCE;
    }

    private synchronized int countStarts(String runId) {
        int count = 0;
        while (Files.exists(getStartFile(runId, count))) {
            count++;
        }
        return count;
    }

    private synchronized Empty storeStarts(Starts starts) throws IOException {
        createDirectory();
        for (int index = countStarts(starts.runId()); index < starts.count(); index++) {
            FileSync.syncPath(Files.write(getStartFile(starts.runId(), index), new byte[0]));
        }
        FileSync.syncPath(directory);
        return Empty.INSTANCE;
    }

    private void createDirectory() throws IOException {
        FileSync.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    private Path getStartFile(String runId, int index) {
        return getFile(runId + ".started" + (index == 0 ? "" : "-" + index), START_NAME);
    }

    private Path getFile(String name) {
        return getFile(name, NAME);
    }

    private Path getFile(String name, Pattern pattern) {
        if (!pattern.matcher(name).matches()) {
            throw new HttpStatusException(400, "'" + name + "' is not the name of a receipt");
        }
        return directory.resolve(name);
    }
}
