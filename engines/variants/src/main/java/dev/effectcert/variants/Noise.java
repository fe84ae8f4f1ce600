package dev.effectcert.variants;

import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.sdk.EngineHost;
import dev.effectcert.sdk.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/** Harmless behavior that resembles a stall. A manifest's {@code host.environment} adds it to any variant. */
final class Noise {
    private static final String HEALTH_DELAY_VARIABLE = "VARIANT_HEALTH_DELAY_MS";
    private static final String LONG_POLL_VARIABLE = "VARIANT_LONG_POLL";
    private static final Duration IDLE_POLL_DURATION = Duration.ofSeconds(1);

    private Noise() {}

    static EngineHost addHealthDelay(EngineHost host) {
        String delayMs = System.getenv(HEALTH_DELAY_VARIABLE);
        if (delayMs == null) {
            return host;
        }
        Duration delay = Duration.ofMillis(Long.parseLong(delayMs));
        return new HostExtension.Decorator(host) {
            @Override
            public void checkHealth() {
                Threads.sleep(delay);
            }
        };
    }

    static StepRunner addLongPoll(HostContext context, StepRunner runner) {
        return Boolean.parseBoolean(System.getenv(LONG_POLL_VARIABLE)) ? new LongPoll(context, runner) : runner;
    }

    /** Keeps a request to the store open at all times, for 1 s each, as an idle worker's long poll does. */
    static Thread startIdlePolls(HostContext context) {
        return Thread.startVirtualThread(() -> {
            while (true) {
                try (Socket socket = new Socket()) {
                    LongPoll.startPoll(context, socket);
                    Threads.sleep(IDLE_POLL_DURATION);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        });
    }

    /** Keeps a request to the store unanswered for as long as a step runs, as a poll for its cancellation would. */
    private static final class LongPoll extends ForwardingRunner {
        // The last string encodes a null body, which the store never answers.
        private static final byte[] REQUEST =
                "*3\r\n$17\r\nAwaitCancellation\r\n$1\r\n0\r\n$1\r\n\377\r\n".getBytes(StandardCharsets.ISO_8859_1);

        LongPoll(HostContext context, StepRunner runner) {
            super(context, runner);
        }

        @Override
        public void runStep(Snapshot snapshot, int stepIndex) {
            try (Socket socket = new Socket()) {
                startPoll(context, socket);
                super.runStep(snapshot, stepIndex);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private static void startPoll(HostContext context, Socket socket) {
            try {
                socket.connect(context.environment().getServiceAddress(HostContext.STORE_SERVICE));
                socket.getOutputStream().write(REQUEST);
            } catch (IOException _) {
                // The step runs without a poll while the store is down.
            }
        }
    }
}
