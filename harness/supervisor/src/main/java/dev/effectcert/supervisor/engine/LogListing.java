package dev.effectcert.supervisor.engine;

import java.util.List;
import java.util.Map;

/**
 * The logs of a run on one agent.
 *
 * @param files maps each relative path to the number of bytes to download
 * @param omissions says what {@code files} leaves out, apart from symbolic links and special files
 */
public record LogListing(Map<String, Long> files, List<String> omissions) {}
