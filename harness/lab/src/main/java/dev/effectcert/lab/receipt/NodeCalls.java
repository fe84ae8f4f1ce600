package dev.effectcert.lab.receipt;

import dev.effectcert.transport.Address;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Calls the {@link ReceiptDirectory} of several nodes. */
final class NodeCalls {
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    static final int RECEIPTS_PER_CALL = 16;

    private NodeCalls() {}

    /** Calls all {@code targets} at once, and returns those for which {@code call} succeeded. */
    static Set<Address> callNodes(List<Address> targets, Consumer<Address> call) {
        Set<Address> succeeded = ConcurrentHashMap.newKeySet();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Address node : targets) {
                var _ = executor.submit(() -> {
                    call.accept(node);
                    succeeded.add(node);
                });
            }
        }
        return succeeded;
    }
}
