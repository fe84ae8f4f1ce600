package dev.effectcert.supervisor.process;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How to start a {@link ProcessGroup}.
 *
 * @param command its first element is resolved against {@code workingDirectory} or the PATH of {@code environment}
 * @param environment the complete environment; nothing is inherited
 * @param logFile receives standard output and standard error, appended
 * @param maxLogBytes output that would grow {@code logFile} beyond this size is replaced by a one-line notice
 */
public record ProcessSpec(
        List<String> command, Map<String, String> environment, Path workingDirectory, Path logFile, long maxLogBytes) {
    private static final Set<String> BASE_VARIABLES =
            Set.of("PATH", "HOME", "USER", "LOGNAME", "LANG", "LC_ALL", "TZ", "TMPDIR");

    /** Returns a mutable copy of this process's general variables, such as PATH, which hold no secret. */
    public static Map<String, String> createBaseEnvironment() {
        Map<String, String> environment = new HashMap<>(System.getenv());
        environment.keySet().retainAll(BASE_VARIABLES);
        return environment;
    }
}
