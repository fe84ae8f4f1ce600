package dev.effectcert.system;

import java.io.File;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Files by which an engine's process signals to a test. It can write only in its own directories. */
final class EngineMarkers {
    /** Defines the Python function {@code write_marker(name)}. */
    static final String PYTHON_FUNCTION =
            "write_marker = lambda name: open(os.environ['EFFECTCERT_DATA_DIRECTORY'] + '/marker-' + name, 'w').close()\n";

    private EngineMarkers() {}

    /** Returns whether a running engine whose agent is below {@code directory} has written the marker {@code name}. */
    static boolean hasMarker(Path directory, String name) {
        // Unlike Files.find, this tolerates files that vanish.
        return Stream.ofNullable(directory.toFile().listFiles())
                .flatMap(Stream::of)
                .anyMatch((File file) -> file.getName().equals("marker-" + name)
                        || (file.isDirectory() && hasMarker(file.toPath(), name)));
    }
}
