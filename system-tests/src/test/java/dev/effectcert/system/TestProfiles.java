package dev.effectcert.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The contents of the profiles that tests run. */
final class TestProfiles {
    /** For a test that injects faults into the scenarios. */
    static final String QUICK = "extends: quick\n";

    private TestProfiles() {}

    /** For a test that needs the load of {@link #QUICK}, but not its scenarios. */
    static String readFewScenarios() throws IOException {
        return readProfile("few-scenarios");
    }

    /** For a test that only needs a run with every stage. It takes under half the processor time of {@link #QUICK}. */
    static String readShortLoad() throws IOException {
        return readProfile("short-load");
    }

    /** For an engine that {@code scenario} fails. No engine passes with one scenario. */
    static String readShortLoad(String scenario) throws IOException {
        return readShortLoad().replaceFirst("scenarioFilter: .*", "scenarioFilter: " + scenario);
    }

    /** Returns the option that selects {@code profileYaml} for a command in {@code directory}. */
    static String writeProfile(Path directory, String profileYaml) throws IOException {
        Files.writeString(directory.resolve("profile.yaml"), profileYaml);
        return "--profile profile.yaml";
    }

    private static String readProfile(String name) throws IOException {
        return Files.readString(
                CommandProcess.LAUNCHER.resolveSibling("engines/variants/selftest/profiles/" + name + ".yaml"));
    }
}
