package dev.effectcert.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Clients append unique elements to one document by compare-and-set, so its final value shows the order of writes. */
final class AppendWorkload implements AutoCloseable {
    private static final String KEY = "list";

    private final Queue<Document> observed = new ConcurrentLinkedQueue<>();
    private final Queue<String> refusedElements = new ConcurrentLinkedQueue<>();
    private final AtomicLong lastElement = new AtomicLong();
    private final AtomicLong highestVersion = new AtomicLong();
    private final List<CompletableFuture<Void>> workers = new ArrayList<>();
    private final RegistryClient reader;
    private volatile boolean isStopped;

    AppendWorkload(ProcessCluster cluster, long epoch) {
        reader = cluster.client;
        reader.putDocument(epoch, KEY, 0, "");
        for (int index = 0; index < 4; index++) {
            RegistryClient client = cluster.createClient(ProcessCluster.TIMEOUT);
            workers.add(CompletableFuture.runAsync(() -> appendElements(client, epoch), Thread::startVirtualThread));
        }
    }

    void awaitProgress() {
        long expectedVersion = highestVersion.get() + 20;
        await().atMost(ProcessCluster.TIMEOUT).until(() -> highestVersion.get() >= expectedVersion);
    }

    void stopAndCheckHistory() {
        close();
        String finalValue = reader.getDocument(KEY).orElseThrow().value();
        assertThat(observed).isNotEmpty().allMatch(document -> finalValue.startsWith(document.value()));
        assertThat(refusedElements).isNotEmpty().noneMatch(finalValue::contains);
    }

    @Override
    public void close() {
        isStopped = true;
        workers.forEach(CompletableFuture::join);
    }

    private void appendElements(RegistryClient client, long epoch) {
        while (!isStopped) {
            long versionBeforeRead = highestVersion.get();
            Document document = client.getDocument(KEY).orElseThrow();
            assertThat(document.version()).isGreaterThanOrEqualTo(versionBeforeRead);
            recordObservation(document);
            String element = "[" + lastElement.incrementAndGet() + "]";
            try {
                recordObservation(client.putDocument(epoch, KEY, document.version(), document.value() + element));
            } catch (RegistryRefusedException e) {
                refusedElements.add(element);
            } catch (RegistryUnavailableException e) {
                // The final value may or may not contain the element.
            }
        }
    }

    private void recordObservation(Document document) {
        observed.add(document);
        highestVersion.accumulateAndGet(document.version(), Math::max);
    }
}
