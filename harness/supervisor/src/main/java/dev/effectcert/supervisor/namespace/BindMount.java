package dev.effectcert.supervisor.namespace;

import java.nio.file.Path;

/** Makes {@code source}, with the mounts below it, appear at {@code target}. Both are absolute. */
public record BindMount(Path source, Path target, boolean writable) {}
