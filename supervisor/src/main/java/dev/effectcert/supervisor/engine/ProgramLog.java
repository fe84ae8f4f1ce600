package dev.effectcert.supervisor.engine;

import dev.effectcert.evidence.event.RunEvent.ProgramStarted;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.supervisor.process.ProcessGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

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

    /** Inspects {@code process} if it is the first of its command in the manifest. */
    void recordPrograms(EngineCommand command, ProcessGroup process, Path buildDirectory) {
        if (!inspectedCommands.add(
                new EngineCommand("", command.image(), command.command(), command.environment(), Map.of()))) {
            return;
        }
        for (Path processDirectory : process.listProcessDirectories()) {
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
