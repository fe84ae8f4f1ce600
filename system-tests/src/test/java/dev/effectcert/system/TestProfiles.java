package dev.effectcert.system;

import java.io.IOException;
import java.nio.file.Files;

/** The contents of the profiles that tests submit to a lab. */
final class TestProfiles {
    /** For a test that injects faults into the scenarios or the load. */
    static final String QUICK = "extends: quick\n";

    private TestProfiles() {}

    /** For a test that only needs a run with every stage. It takes half the processor time of {@link #QUICK}. */
    static String readShortLoad() throws IOException {
        return Files.readString(
                CommandProcess.LAUNCHER.resolveSibling("engines/variants/selftest/profiles/short-load.yaml"));
    }
}
