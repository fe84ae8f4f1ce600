package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("images")
class ImageBuildTest {
    /** Packs the reference engine, a Java runtime and the C and C++ libraries. The image has no shell. */
    private static final String CREATE_IMAGE = """
            "$JDK/bin/jlink" --add-modules jdk.httpserver --output root/runtime
            mv root/runtime/bin/{java,image-java}
            libstdcxx=$(/sbin/ldconfig -p | grep -om1 '/.*/libstdc++.so.6')
            cp --parents $(ldd "$JDK"/{bin/java,lib/{server/libjvm,libzip}.so} "$libstdcxx" |
              grep -o '/[^ :]*' | grep -vF "$JDK" | sort -u) root
            mkdir root/app build
            (cd "$ENGINE" && cp -r --parents *.args target/reference.jar target/lib "$OLDPWD/root/app")
            umoci init --layout layout
            umoci new --image layout:1.0
            umoci insert --rootless --image layout:1.0 root /
            umoci config --image layout:1.0 --config.env PATH=/runtime/bin --config.workingdir /app
            tar -cf build/image.tar -C layout .
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldPassAnEngineWhoseRuntimeIsOnlyInItsImage() throws Exception {
        List<String> command = List.of(
                "env",
                "JDK=" + System.getProperty("java.home"),
                "ENGINE=" + CommandProcess.LAUNCHER.resolveSibling("engines/reference"),
                "bash",
                "-ec",
                CREATE_IMAGE);
        try (CommandProcess packer = new CommandProcess(directory, command)) {
            packer.assertExitCode(0);
        }
        Files.writeString(directory.resolve("build/engine.yaml"), """
                name: packed
                guarantee: exactly-once
                timings: {takeoverTimeout: 1.5s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 2.5s}
                host:
                  image: image.tar
                  command: [image-java, "@jvm.args", "@host.args", dev.effectcert.reference.host.ReferenceHost]
                  executors: 16
                services:
                  - {name: store, image: image.tar, command: [image-java, "@jvm.args", "@store.args"], claimLink: true}
                """);

        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            CommandProcess submit = CommandProcess.runCommand(
                    directory,
                    "submit --engine build --profile quick --seed 1 --wait --lab credentials/clients/red.yaml",
                    0);

            assertThat(submit.readStderr()).contains("The build has 2 files", "  image.tar\n");
        }
    }
}
