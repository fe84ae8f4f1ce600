package dev.effectcert.lab.node;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.effectcert.coordinator.task.Capacity;
import dev.effectcert.transport.Address;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /health}.
 *
 * @param agent present on an agent
 */
public record NodeHealth(
        boolean healthy,
        String state,
        long freeDiskBytes,
        @Nullable AgentDetails agent) {
    public static final String PATH = "/health";
    public static final String DISK_HUNG = "disk-hung";
    static final String DISK_FULL = "disk-full";
    public static final long MIN_FREE_DISK_BYTES = 256 << 20;

    /**
     * What only an agent reports.
     *
     * @param runIds the runs that have files on the agent
     * @param harnessVersion null before version 0.6.0
     */
    public record AgentDetails(
            Capacity capacity,
            int coreCount,
            Set<String> runIds,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
            Set<Address> unreachableWitnesses,

            @Nullable String harnessVersion) {}

    /** An agent of another version would record evidence that the coordinator signs as its own version's. */
    public NodeHealth checkVersion(String expectedVersion) {
        return agent == null || expectedVersion.equals(agent.harnessVersion())
                ? this
                : new NodeHealth(false, "version-mismatch", freeDiskBytes, null);
    }

    /** Returns the given health, unless the disk of {@code dataDirectory} is nearly full. */
    public static NodeHealth checkDisk(
            boolean healthy, String state, Path dataDirectory, @Nullable AgentDetails agent) {
        long freeBytes = dataDirectory.toFile().getUsableSpace();
        return freeBytes < MIN_FREE_DISK_BYTES
                ? new NodeHealth(false, DISK_FULL, freeBytes, agent)
                : new NodeHealth(healthy, state, freeBytes, agent);
    }
}
