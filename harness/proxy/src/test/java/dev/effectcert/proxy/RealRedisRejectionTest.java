package dev.effectcert.proxy;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compares the proxy's rejections with a Redis that is really busy, on seeded pipelines between which a rival writes. */
@Tag("adapters")
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RealRedisRejectionTest {
    private static final Path SERVER = Path.of("/usr/bin/redis-server");
    private static final int SEQUENCE_COUNT = 60;
    private static final List<String> COMMANDS = List.of(
            "WATCH key",
            "WATCH key",
            "UNWATCH",
            "MULTI",
            "MULTI",
            "EXEC",
            "EXEC",
            "EXEC",
            "DISCARD",
            "INCR key",
            "GET key",
            "EVAL return(redis.call('INCR','key')) 0");

    /** The commands from MULTI to EXEC are one message. */
    private record Command(String text, boolean endsMessage, boolean isRejected) {}

    @Test
    void shouldAnswerAsABusyServerDoes(@TempDir Path directory) throws IOException {
        assumeTrue(Files.isExecutable(SERVER), "Redis is not installed");
        try (RealStore store = new RealStore(
                        port -> List.of(
                                SERVER.toString(),
                                "--bind",
                                "127.0.0.1",
                                "--port",
                                "" + port,
                                "--save",
                                "",
                                "--lua-time-limit",
                                "1"),
                        directory.resolve("log"),
                        "Ready to accept connections");
                Client rival = new Client(store.connectDirectly());
                Client script = new Client(store.connectDirectly())) {
            for (int seed = 0; seed < SEQUENCE_COUNT; seed++) {
                List<List<Command>> pipelines = generatePipelines(new Random(seed));

                assertThat(runThroughProxy(store, pipelines, rival))
                        .as("seed %s: %s", seed, pipelines)
                        .isEqualTo(runDirectly(store, pipelines, rival, script));
            }
            assertThat(store.listRejectionCodes()).contains("BUSY", "EXECABORT");
        }
    }

    private static List<List<Command>> generatePipelines(Random random) {
        List<List<Command>> pipelines = new ArrayList<>();
        boolean isInTransaction = false;
        while (pipelines.size() < 6) {
            List<Command> pipeline = new ArrayList<>();
            for (int count = random.nextInt(1, 6); count > 0; count--) {
                String text = COMMANDS.get(random.nextInt(COMMANDS.size()));
                boolean isStrayExec = text.equals("EXEC") && !isInTransaction;
                isInTransaction = text.equals("MULTI") || (isInTransaction && !text.matches("EXEC|DISCARD"));
                pipeline.add(new Command(
                        text, !isInTransaction, !isInTransaction && !isStrayExec && random.nextInt(3) == 0));
            }
            pipelines.add(pipeline);
        }
        return pipelines;
    }

    private static List<String> runThroughProxy(RealStore store, List<List<Command>> pipelines, Client rival)
            throws IOException {
        Iterator<Command> messages = pipelines.stream()
                .flatMap(List::stream)
                .filter(Command::endsMessage)
                .toList()
                .iterator();
        List<String> replies = new ArrayList<>(List.of(rival.callServer("FLUSHALL")));
        try (Client client =
                new Client(store.connectThroughProxy(_ -> messages.next().isRejected()))) {
            for (List<Command> pipeline : pipelines) {
                client.sendCommands(pipeline.stream().map(Command::text).toList());
                for (Command _ : pipeline) {
                    replies.add(client.readReply());
                }
                replies.add(rival.callServer("INCR key"));
            }
        }
        return replies;
    }

    private static List<String> runDirectly(RealStore store, List<List<Command>> pipelines, Client rival, Client script)
            throws IOException {
        List<String> replies = new ArrayList<>(List.of(rival.callServer("FLUSHALL")));
        try (Client client = new Client(store.connectDirectly())) {
            for (List<Command> pipeline : pipelines) {
                for (Command command : pipeline) {
                    if (command.isRejected()) {
                        script.sendCommands(List.of("EVAL while(true)do\tend 0"));
                        while (!rival.callServer("GET other").startsWith("-BUSY")) {
                            Thread.onSpinWait();
                        }
                    }
                    replies.add(client.callServer(command.text()));
                    if (command.isRejected()) {
                        rival.callServer("SCRIPT KILL");
                        script.readReply();
                    }
                }
                replies.add(rival.callServer("INCR key"));
            }
        }
        return replies;
    }

    private record Client(Socket socket, BufferedReader input) implements AutoCloseable {
        Client(Socket socket) throws IOException {
            this(socket, new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII)));
        }

        String callServer(String command) throws IOException {
            sendCommands(List.of(command));
            return readReply();
        }

        void sendCommands(List<String> commands) throws IOException {
            StringBuilder text = new StringBuilder();
            for (String command : commands) {
                List<String> words = List.of(command.split(" "));
                text.append('*').append(words.size()).append("\r\n");
                words.forEach(word -> text.append("$%s\r\n%s\r\n".formatted(word.length(), word)));
            }
            socket.getOutputStream().write(text.toString().getBytes(US_ASCII));
        }

        String readReply() throws IOException {
            String line = input.readLine();
            StringBuilder reply = new StringBuilder(line);
            if (line.matches("\\$\\d+")) {
                reply.append(' ').append(input.readLine());
            }
            for (int count = line.startsWith("*") ? Integer.parseInt(line.substring(1)) : 0; count > 0; count--) {
                reply.append(' ').append(readReply());
            }
            return reply.toString();
        }

        @Override
        public void close() throws IOException {
            socket.close();
        }
    }
}
