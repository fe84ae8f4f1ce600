package dev.effectcert.supervisor.sandbox;

import java.nio.file.Path;

/**
 * The directories of one run. All exist and are absolute.
 *
 * @param build read-only for the engine
 * @param data the parent of each process's data directory
 * @param logs the parent of each process's log directory
 * @param scratch an empty directory for the sandbox's mount point, /tmp and /dev/shm
 */
public record SandboxPaths(Path build, Path data, Path logs, Path scratch) {}
