package dev.effectcert.supervisor.engine;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A command of the manifest, with its placeholders not yet expanded.
 *
 * @param processName names the directories and the log, such as {@code host-3}
 * @param image the path in the build of the root file system's image; null for the machine's programs
 * @param environment the manifest's own variables
 * @param variables the contract's variables that are particular to this process
 * @param directory the working directory, relative to the build's
 */
public record EngineCommand(
        String processName,
        @Nullable String image,
        List<String> command,
        Map<String, String> environment,
        Map<String, String> variables,
        String directory) {
    public EngineCommand(
            String processName,
            @Nullable String image,
            List<String> command,
            Map<String, String> environment,
            Map<String, String> variables) {
        this(processName, image, command, environment, variables, "");
    }
}
