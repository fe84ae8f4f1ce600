package dev.effectcert.lab.api;

/** A file of a finished run, with its path in the output directory. */
public record ResultFile(String path, long bytes) {}
