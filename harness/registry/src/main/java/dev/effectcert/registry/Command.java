package dev.effectcert.registry;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.effectcert.protocol.Json;
import dev.effectcert.transport.Endpoint;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An operation as it is sent to the leader and stored in the Raft log. Part of the storage format. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Command.GetLease.class, name = "get-lease"),
    @JsonSubTypes.Type(value = Command.AcquireEpoch.class, name = "acquire-epoch"),
    @JsonSubTypes.Type(value = Command.RenewEpoch.class, name = "renew-epoch"),
    @JsonSubTypes.Type(value = Command.PutEntry.class, name = "put-entry"),
    @JsonSubTypes.Type(value = Command.DeleteEntries.class, name = "delete-entries"),
    @JsonSubTypes.Type(value = Command.GetEntry.class, name = "get-entry"),
    @JsonSubTypes.Type(value = Command.ListEntries.class, name = "list-entries")
})
sealed interface Command {
    Endpoint<Command, Reply> ENDPOINT = new Endpoint<>("/registry/v1/command", Command.class, Reply.class);

    /** The response status of a member that is not the leader and did not append the command. */
    int NOT_LEADER_STATUS = 421;

    int MAX_KEY_LENGTH = 512;

    /** No heartbeat is sent while an entry is in transit, so a large entry would cost the leader its term. */
    int MAX_VALUE_BYTES = 256 << 10;

    record GetLease() implements Command {}

    record AcquireEpoch(CoordinatorLease expected, String holder, String clientId) implements Command {
        public AcquireEpoch {
            Objects.requireNonNull(expected, "expected");
            checkLimit("holder length", holder.length(), MAX_KEY_LENGTH);
            checkLimit("clientId length", clientId.length(), MAX_KEY_LENGTH);
        }
    }

    record RenewEpoch(long epoch) implements Command {}

    /** Changes entries, if {@link #epoch} is the current one. */
    sealed interface Write extends Command {
        long epoch();
    }

    /** Stores {@code entry} if its version follows the stored one and {@code requiredKey}, when given, exists. */
    record PutEntry(long epoch, Entry entry, @Nullable String requiredKey) implements Write {
        public PutEntry {
            checkLimit("key length", entry.key().length(), MAX_KEY_LENGTH);
            checkLimit("writeId length", entry.writeId().length(), MAX_KEY_LENGTH);
            checkLimit(
                    "encoded byte count of " + entry.key(),
                    Json.encode(Objects.requireNonNull(entry.value(), "value")).length,
                    MAX_VALUE_BYTES);
        }
    }

    /** Deletes the entries whose keys extend {@code prefix}. */
    record DeleteEntries(long epoch, String prefix) implements Write {
        public DeleteEntries {
            checkLimit("prefix length", prefix.length(), MAX_KEY_LENGTH);
        }
    }

    record GetEntry(String key) implements Command {
        public GetEntry {
            checkLimit("key length", key.length(), MAX_KEY_LENGTH);
        }
    }

    /** Reads one page of the entries whose keys start with {@code prefix}, from {@code firstKey} on. */
    record ListEntries(String prefix, String firstKey) implements Command {
        public ListEntries {
            checkLimit("prefix length", prefix.length(), MAX_KEY_LENGTH);
            checkLimit("firstKey length", firstKey.length(), MAX_KEY_LENGTH);
        }
    }

    static void checkLimit(String name, int value, int limit) {
        if (value > limit) {
            throw new IllegalArgumentException(name + " is " + value + ", above the registry's limit of " + limit);
        }
    }
}
