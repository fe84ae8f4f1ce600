package dev.effectcert.supervisor.engine;

import dev.effectcert.evidence.event.RunEvent.ProgramStarted;
import dev.effectcert.protocol.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Identifies the programs of one run on this agent, since the build digest covers no interpreter or server that the
 * machine supplies. It inspects ready processes, and so finds the programs behind wrapper scripts. Thread-safe.
 */
public final class ProgramLog {
    private final Set<EngineCommand> inspectedCommands = ConcurrentHashMap.newKeySet();
    private final Set<ProgramStarted> programs = ConcurrentHashMap.newKeySet();
    private volatile Consumer<ProgramStarted> listener = _ -> {};

    ProgramLog() {}

    public void setListener(Consumer<ProgramStarted> listener) {
        this.listener = listener;
    }

    /** Inspects the first process of each command of the manifest, unless it has an image, which the build digest covers. */
    void recordPrograms(EngineCommand command, Supplier<List<Path>> processDirectories, Path buildDirectory) {
        if (command.image() != null
                || !inspectedCommands.add(
                        new EngineCommand("", null, command.command(), command.environment(), Map.of()))) {
            return;
        }
        for (Path processDirectory : processDirectories.get()) {
            // This link opens the file even from another mount namespace.
            Path link = processDirectory.resolve("exe");
            try {
                Path file = Files.readSymbolicLink(link);
                Path path = file.startsWith(buildDirectory) ? buildDirectory.relativize(file) : file;
                ProgramStarted program = new ProgramStarted(path.toString(), Sha256.digestFile(link));
                if (programs.add(program)) {
                    listener.accept(program);
                }
            } catch (IOException _) {
                // The process has exited.
            }
        }
    }
}
