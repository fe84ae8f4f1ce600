package dev.effectcert.cli.common;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The locations that the {@code effectcert} launcher passes as system properties. */
public final class Installation {
    private static final String MAIN_CLASS = "dev.effectcert.cli.Main";

    private Installation() {}

    public static String getVersion() {
        return Objects.requireNonNullElse(Installation.class.getPackage().getImplementationVersion(), "unpackaged");
    }

    public static Path getLauncher() {
        return getDirectory("effectcert.home").resolve("effectcert");
    }

    public static Path getEnginesDirectory() {
        return getDirectory("effectcert.home").resolve("engines");
    }

    /** Returns the command that runs this build's command line in a new JVM. */
    public static List<String> createCommand(List<String> jvmOptions, List<String> arguments) {
        Path distribution = getDirectory("effectcert.distribution");
        List<String> command = new ArrayList<>();
        command.add(getDirectory("java.home").resolve("bin/java").toString());
        command.add("@" + distribution.resolve("jvm.options"));
        command.add("-XX:AOTCache=" + distribution.resolve("classes.aot"));
        command.addAll(jvmOptions);
        command.add("-Deffectcert.home=" + getDirectory("effectcert.home"));
        command.add("-Deffectcert.distribution=" + distribution);
        command.addAll(List.of("-cp", distribution + "/lib/effectcert-cli.jar", MAIN_CLASS));
        command.addAll(arguments);
        return command;
    }

    private static Path getDirectory(String property) {
        String directory = System.getProperty(property);
        if (directory == null) {
            throw new EnvironmentException("system property " + property + " is not set; use the effectcert launcher");
        }
        return Path.of(directory);
    }
}
