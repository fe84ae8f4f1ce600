package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.DocumentFormat;
import dev.effectcert.registry.RegistryClient;
import dev.effectcert.registry.RegistryRefusedException;
import dev.effectcert.registry.RegistryUnavailableException;
import dev.effectcert.transport.HttpStatusException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One epoch's access to the lab's documents. No other epoch can write, so what this one has read and written is exact. A
 * write with an unknown outcome ends that, so it closes the session permanently. Thread-safe.
 */
public final class RegistrySession {
    private final RegistryClient registry;
    private final long epoch;
    private final Map<String, Long> versionsByKey = new ConcurrentHashMap<>();
    private volatile boolean isOpen = true;

    public RegistrySession(RegistryClient registry, long epoch) {
        this.registry = registry;
        this.epoch = epoch;
    }

    public boolean isOpen() {
        return isOpen;
    }

    /** Refuses all further changes. Only a new epoch, which fences delayed writes, can continue. */
    public void closeSession() {
        isOpen = false;
    }

    /** Throws unless this epoch is still the registry's, which shows that no successor has written before this call. */
    public void confirmEpoch() {
        try {
            registry.renewEpoch(epoch);
        } catch (RegistryRefusedException | RegistryUnavailableException e) {
            closeSession();
            throw e;
        }
    }

    /** Reads the documents under {@code keyPrefix}, which {@link #putValue} can then replace. */
    <T extends Record> void loadValues(String keyPrefix, DocumentFormat<T> format, Consumer<T> consumer) {
        registry.listDocuments(keyPrefix).forEach(document -> {
            versionsByKey.put(document.key(), document.version());
            consumer.accept(format.decodeValue(document.value()));
        });
    }

    /** Reads what the registry holds now, which after a restore of its disks is less than this epoch has written. */
    <T extends Record> Optional<T> readValue(String key, DocumentFormat<T> format) {
        return registry.getDocument(key).map(document -> format.decodeValue(document.value()));
    }

    /** Like {@link #readValue}, for the documents under {@code keyPrefix}. */
    <T extends Record> Stream<T> readValues(String keyPrefix, DocumentFormat<T> format) {
        return registry.listDocuments(keyPrefix).map(document -> format.decodeValue(document.value()));
    }

    /** The caller serializes the writes of one {@code key}. */
    void putValue(String key, String value) {
        if (!isOpen) {
            throw new HttpStatusException(503, "epoch " + epoch + " has ended");
        }
        try {
            versionsByKey.put(
                    key,
                    registry.putDocument(epoch, key, versionsByKey.getOrDefault(key, 0L), value)
                            .version());
        } catch (RegistryRefusedException | RegistryUnavailableException e) {
            closeSession();
            throw e;
        }
    }

    /** Like {@link #putValue}, for a document that {@link #loadValues} has not read. */
    void replaceValue(String key, String value) {
        registry.getDocument(key).ifPresent(document -> versionsByKey.put(key, document.version()));
        putValue(key, value);
    }

    /** {@code key} determines {@code value}, so a conflict means that it is stored. */
    void putImmutableValue(String key, String value) {
        try {
            registry.putDocument(epoch, key, 0, value);
        } catch (RegistryRefusedException e) {
            if (e.getReason() != RegistryRefusedException.Reason.CONFLICT) {
                throw e;
            }
        }
    }

    String getImmutableValue(String key) {
        return registry.getDocument(key).orElseThrow().value();
    }
}
