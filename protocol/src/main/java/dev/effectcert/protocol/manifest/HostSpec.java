package dev.effectcert.protocol.manifest;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to start one host. The working directory is the manifest's directory.
 *
 * @param executors how many dispatches one host can process at the same time
 * @param image the path in the build of an OCI image layout or archive to use as the root file system
 */
public record HostSpec(
        List<String> command,
        Map<String, String> environment,
        int executors,
        Duration startTimeout,
        @Nullable String image) {
    public HostSpec(List<String> command, Map<String, String> environment, int executors, Duration startTimeout) {
        this(command, environment, executors, startTimeout, null);
    }
}
