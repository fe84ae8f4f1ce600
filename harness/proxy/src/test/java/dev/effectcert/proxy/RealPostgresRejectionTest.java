package dev.effectcert.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.effectcert.proxy.PostgresSequences.Request;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compares the proxy's rejections with errors that PostgreSQL raises itself: every reply, and the rows that were committed. */
@Tag("adapters")
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RealPostgresRejectionTest {
    private static final int SEQUENCE_COUNT = Integer.getInteger("rejections.sequenceCount", 300);

    /** PostgreSQL refuses to run as root. The capability lets it reach a directory below a private one. */
    private static final String START_SCRIPT = """
            PATH=$PATH:$(echo /usr/lib/postgresql/*/bin | tr ' ' :)
            [ "$(id -u)" != 0 ] || prefix='setpriv --reuid 65534 --regid 65534 --clear-groups
              --inh-caps +dac_override --ambient-caps +dac_override'
            $prefix initdb --pgdata data --username test --auth trust --no-locale --no-sync &&
              exec $prefix postgres -D data -F -h 127.0.0.1 -k '' -p "$0"
            """;

    @Test
    void shouldLeaveTheStateThatARealErrorLeaves(@TempDir Path directory) throws IOException {
        assumeTrue(Files.isDirectory(Path.of("/usr/lib/postgresql")), "PostgreSQL is not installed");
        try (RealStore store = new RealStore(
                        port -> List.of("sh", "-c", START_SCRIPT, "" + port),
                        directory.resolve("log"),
                        "ready to accept connections");
                Socket direct = startSession(store.connectDirectly(), /* fails= */ true);
                Socket proxied = startSession(
                        store.connectThroughProxy(message -> message.containsText(PostgresSequences.MARK)),
                        /* fails= */ false)) {
            assertThat(exchangeMessages(direct, encodeQuery(PostgresSequences.SCHEMA), 1))
                    .noneMatch(reply -> reply.startsWith("E"));

            for (int seed = 0; seed < SEQUENCE_COUNT; seed++) {
                List<Request> requests = new PostgresSequences(seed).generateRequests();
                boolean isPipelined = seed % 2 == 0;

                assertThat(runRequests(proxied, requests, isPipelined))
                        .as("seed %s: %s", seed, requests)
                        .isEqualTo(runRequests(direct, requests, isPipelined));
            }
            assertThat(store.listRejectionCodes()).contains("40P01", "40001");
        }
    }

    private static Socket startSession(Socket socket, boolean fails) throws IOException {
        // A start-up message has no type byte.
        exchangeMessages(
                socket,
                encodeMessage(' ', "\0\3\0\0user\0test\0database\0postgres\0test.fails\0" + fails + "\0\0")
                        .substring(1),
                1);
        return socket;
    }

    /** Unless {@code isPipelined}, it awaits each ReadyForQuery before the next request. */
    private static List<String> runRequests(Socket socket, List<Request> requests, boolean isPipelined)
            throws IOException {
        List<String> replies = new ArrayList<>();
        StringBuilder unsent = new StringBuilder();
        int readyCount = 0;
        for (int index = 0; index < requests.size(); index++) {
            unsent.append(encodeRequest(requests.get(index), index));
            readyCount += requests.get(index).ending() == 'H' ? 0 : 1;
            if (readyCount > 0 && (!isPipelined || index == requests.size() - 1)) {
                replies.addAll(exchangeMessages(socket, unsent.toString(), readyCount));
                unsent.setLength(0);
                readyCount = 0;
            }
        }
        String cleanUp = "SHOW lock_timeout; SELECT id FROM items ORDER BY id; DELETE FROM items; RESET lock_timeout";
        replies.addAll(exchangeMessages(socket, encodeQuery("ROLLBACK") + encodeQuery(cleanUp), 2));
        return replies;
    }

    private static String encodeRequest(Request request, int requestIndex) {
        List<String> statements = request.statements();
        if (request.ending() == 'Q') {
            return encodeQuery(String.join("; ", statements));
        }
        StringBuilder messages = new StringBuilder();
        StringBuilder executions = request.bindsAhead() ? new StringBuilder() : messages;
        IntStream.range(0, statements.size()).forEach(index -> {
            String portal = request.bindsAhead() ? requestIndex + "-" + index : "";
            messages.append(encodeMessage('P', "\0" + statements.get(index) + "\0\0\0"))
                    .append(encodeMessage('B', portal + "\0".repeat(8)))
                    .append(encodeMessage('D', "P" + portal + "\0"));
            executions.append(encodeMessage('E', portal + "\0".repeat(5)));
        });
        return messages + (request.bindsAhead() ? executions.toString() : "") + encodeMessage(request.ending(), "");
    }

    /** Returns the type and the body of each reply. Of an error or a notice, only the SQLSTATE counts. */
    private static List<String> exchangeMessages(Socket socket, String messages, int readyCount) throws IOException {
        socket.getOutputStream().write(messages.getBytes(ISO_8859_1));
        DataInputStream input = new DataInputStream(socket.getInputStream());
        List<String> replies = new ArrayList<>();
        for (int remainingCount = readyCount; remainingCount > 0; ) {
            char type = (char) input.readByte();
            String body = new String(input.readNBytes(input.readInt() - Integer.BYTES), ISO_8859_1);
            replies.add(
                    type + " " + (type == 'E' || type == 'N' ? body.replaceAll("(?s).*\0C(\\w{5})\0.*", "$1") : body));
            remainingCount -= type == 'Z' ? 1 : 0;
        }
        return replies;
    }

    private static String encodeQuery(String text) {
        return encodeMessage('Q', text + "\0");
    }

    private static String encodeMessage(char type, String body) {
        byte[] length = ByteBuffer.allocate(Integer.BYTES)
                .putInt(Integer.BYTES + body.length())
                .array();
        return type + new String(length, ISO_8859_1) + body;
    }
}
