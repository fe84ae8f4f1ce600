package dev.effectcert.agent;

import dev.effectcert.agent.api.RunAssignment;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The paths that the build of a run consists of. An engine that lacks one is not the engine that was submitted. */
record BuildInventory(Path directory, List<String> names) {
    /**
     * Lists the paths of the assignment's build. A build that runs in place has no {@code installedNames}. It shares its
     * directories with files that come and go, so only the paths that its manifest lists are expected to stay.
     */
    static BuildInventory listBuild(RunAssignment assignment, Collection<String> installedNames) {
        return new BuildInventory(
                Path.of(assignment.buildDirectory()),
                Stream.concat(assignment.run().manifest().files().stream(), installedNames.stream())
                        .toList());
    }

    Optional<String> describeMissingFile() {
        return names.stream()
                .filter(name -> !Files.exists(directory.resolve(name), LinkOption.NOFOLLOW_LINKS))
                .findFirst()
                .map(name -> "\"" + name + "\" is missing from its copy of the build");
    }

    void requireFiles() {
        describeMissingFile().ifPresent(problem -> {
            throw new IllegalStateException(problem);
        });
    }
}
