package dev.effectcert.variants;

import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.PeriodicTask;
import dev.effectcert.reference.host.ReferenceHost;
import dev.effectcert.reference.store.Claim;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.sdk.EngineHost;
import dev.effectcert.sdk.Threads;
import dev.effectcert.variants.HonestRunners.SendThenRecord;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Kind A: the rescuer of an expired workflow hands its interrupted step to another host, and also runs it itself. */
final class DoubleRequeue extends SendThenRecord implements HostExtension {
    private static final String QUEUE_PREFIX = "requeued-step-";
    private static final String CONSUMER_SUFFIX = "/consumer";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final int MAX_HANDOVER_POLLS = 20;

    private final String processId = UUID.randomUUID().toString();
    private final Set<Claim> rescuedClaims = ConcurrentHashMap.newKeySet();
    private final AtomicInteger nextRowIndex = new AtomicInteger();

    record QueueEntry(String rescuerId, Claim claim, int stepIndex) {}

    DoubleRequeue(HostContext context) {
        super(context);
    }

    @Override
    public EngineHost extendHost(ReferenceHost host) {
        var _ = new PeriodicTask(POLL_INTERVAL, 1, this::consumeEntries);
        return host;
    }

    @Override
    public void runStep(Snapshot snapshot, int stepIndex) {
        if (snapshot.claim().epoch() > 1 && rescuedClaims.add(snapshot.claim())) {
            handOverStep(new QueueEntry(processId, snapshot.claim(), stepIndex));
        }
        super.runStep(snapshot, stepIndex);
    }

    /** Waits for a consumer, so that both executions begin before the workflow completes. */
    private void handOverStep(QueueEntry entry) {
        String rowId = MarkerRows.appendValue(
                context.store(), QUEUE_PREFIX, Json.MAPPER.valueToTree(entry).toString());
        for (int pollCount = 0;
                pollCount < MAX_HANDOVER_POLLS
                        && MarkerRows.readValue(context.store(), rowId + CONSUMER_SUFFIX)
                                .isEmpty();
                pollCount++) {
            Threads.sleep(POLL_INTERVAL);
        }
    }

    private void consumeEntries() {
        while (true) {
            String rowId = QUEUE_PREFIX + nextRowIndex.get();
            Optional<String> value = MarkerRows.readValue(context.store(), rowId);
            if (value.isEmpty()) {
                return;
            }
            nextRowIndex.incrementAndGet();
            QueueEntry entry = Json.decode(value.get().getBytes(StandardCharsets.UTF_8), QueueEntry.class);
            if (!entry.rescuerId().equals(processId)
                    && MarkerRows.writeOnce(context.store(), rowId + CONSUMER_SUFFIX, processId)) {
                Workflow workflow = context.store()
                        .readSnapshot(entry.claim().workflowId())
                        .orElseThrow()
                        .workflow();
                Thread.startVirtualThread(() -> runAndSend(workflow, entry.stepIndex()));
            }
        }
    }
}
