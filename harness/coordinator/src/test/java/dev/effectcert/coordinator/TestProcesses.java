package dev.effectcert.coordinator;

import java.io.IOException;

/** Runs code that would end or pause the tests' own JVM. */
final class TestProcesses {
    private TestProcesses() {}

    static Process startJvm(Class<?> mainClass) throws IOException {
        return new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx128m",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName())
                .redirectErrorStream(true)
                .start();
    }
}
