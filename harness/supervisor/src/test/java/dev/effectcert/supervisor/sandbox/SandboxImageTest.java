package dev.effectcert.supervisor.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.supervisor.disk.DiskLoss;
import dev.effectcert.supervisor.disk.VolatileDisks;
import dev.effectcert.supervisor.sandbox.image.ImageUnpacker;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The image's only program is a copy of sh, under a name and a path that the machine does not have. */
@Tag("images")
class SandboxImageTest extends SandboxFixture {
    private static final String CREATE_LAYERS = """
            mkdir -p lower/{runtime,app} upper/app
            cp /bin/sh lower/runtime/image-shell
            cp --parents $(ldd /bin/sh | grep -o '/[^ ]*') lower
            touch lower/app/{kept,deleted} upper/app/{added,.wh.deleted}
            chmod 700 upper/app
            ln -s "$PWD/outside" lower/etc
            ln -s "$PWD/outside" lower/sys
            mkdir outside
            tar -cf lower.tar -C lower .
            tar -cf upper.tar -C upper .
            create_layout() {
              umoci init --layout "$1"
              umoci new --image "$1:1.0"
              umoci raw add-layer --image "$1:1.0" lower.tar
              umoci raw add-layer --image "$1:1.0" upper.tar
              umoci config --image "$1:1.0" --config.env PATH=/runtime --config.env ORIGIN=image --config.workingdir /app
            }
            create_docker_archive() {
              printf '{"os": "linux", "architecture": "%s", "rootfs": {"diff_ids": ["sha256:%.64s", "sha256:%.64s"]},
                "config": {"Env": ["PATH=/runtime", "ORIGIN=image"], "WorkingDir": "/app"}}' \\
                "$ARCHITECTURE" "$(sha256sum lower.tar)" "$(sha256sum upper.tar)" >config.json
              echo '[{"Config": "config.json", "Layers": ["0/layer.tar", "2/layer.tar"]}]' >manifest.json
              mkdir 0 1 2
              ${COMPRESSOR:-cat} <lower.tar >0/layer.tar
              ${COMPRESSOR:-cat} <upper.tar >1/layer.tar
              ln -s ../1/layer.tar 2/layer.tar
              tar -cf build/image ./*.json 0 1 2
            }
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "create_layout build/image",
                "create_layout layout; tar -czf build/image -C layout .",
                "create_docker_archive",
                "COMPRESSOR=zstd create_docker_archive",
                "echo '{\"manifests\": null}' >index.json; create_docker_archive"
            })
    void shouldRunACommandInTheImage(String script) throws Exception {
        createImage(script);
        openSandbox("{}", List.of("image"), 1);

        int exitCode = startCommand("image", "image-shell", "-c", """
                exec 2>/dev/null
                echo "$ORIGIN" "$PWD" *
                test -e /usr/bin/env && echo sees the machine
                true >added && echo wrote the image
                for directory in "$DATA" "$LOGS" /tmp /dev/shm; do echo text >"$directory/file" || echo cannot write; done
                while read -r name value; do [ "$name" = CapEff: ] && echo "$value"; done </proc/self/status
                exit 7
                """).onExit().get();

        assertThat(root.resolve("output")).content().isEqualTo("image /app added kept\n0000000000000000\n");
        assertThat(exitCode).isEqualTo(7);
        assertThat(root.resolve("data/process/file")).hasContent("text");
        assertThat(root.resolve("outside")).isEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            true ! does not exist
            cp lower.tar build/image ! neither index.json nor manifest.json
            ARCHITECTURE=s390x create_docker_archive ! only for [linux/s390x]
            create_docker_archive; sed -i s/GLIBC/glibc/ build/image ! does not have the digest in its config
            create_docker_archive; truncate -s 100k build/image ! corrupt or truncated
            create_layout build/image; umoci config --image build/image:1.0 --tag 2.0 --config.env A=B ! more than one image
            truncate -s 21M upper/large; tar -cSf upper.tar -C upper .; create_layout build/image ! exceeds isolation.dataMib
            """)
    void shouldRefuseAnInvalidImage(String script, String expectedMessage) throws Exception {
        createImage(script);

        assertThatThrownBy(
                        () -> ImageUnpacker.unpackImage(root.resolve("build"), "image", root.resolve("root"), 20 << 20))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("image \"image\"", expectedMessage);
    }

    @Test
    void shouldHonorTheHomeOfTheImage() throws Exception {
        createImage("create_layout build/image; umoci config --image build/image:1.0 --config.env HOME=/app");
        openSandbox("{}", List.of("image"), 1);

        startCommand("image", "image-shell", "-c", "echo $HOME $TMPDIR")
                .onExit()
                .get();

        assertThat(root.resolve("output")).content().isEqualTo("/app /tmp\n");
    }

    @Test
    void shouldDropTheUnsyncedWritesOfAProcessInAnImage() throws Exception {
        assumeTrue(Files.isWritable(Path.of("/dev/fuse")), "this user cannot open /dev/fuse");
        createImage("create_layout build/image");
        openSandbox("{}", List.of("image"), 1);
        // The first start creates the mount namespace.
        startCommand("image", "image-shell", "-c", ":").onExit().get();
        try (VolatileDisks disks = new VolatileDisks(_ -> {})) {
            Path mountPoint = sandbox.locateDirectory("image", root.resolve("data/process"));
            disks.ensureMounted(NODE, getNamespace(NODE), mountPoint, root.resolve("backing"));
            startCommand("image", "image-shell", "-c", "echo text >$DATA/file")
                    .onExit()
                    .get();

            assertThat(disks.dropUnsyncedWrites(NODE)).hasValue(new DiskLoss(5, 1));
        }
    }

    /** The build is outside /tmp, which hides the image's own /tmp in any case. */
    @Test
    void shouldNotHideTheImageBehindABuildAtTheSamePath() throws Exception {
        Path temporaryRoot = root;
        try {
            root = Files.createTempDirectory(Path.of("/var/tmp"), "effectcert-image-");
            createImage("""
                    mkdir -p "upper$PWD/build"
                    touch "upper$PWD/build/from-image"
                    tar -cf upper.tar -C upper .
                    create_layout build/image
                    umoci config --image build/image:1.0 --config.workingdir "$PWD/build"
                    """);
            openSandbox("{}", List.of("image"), 1);

            startCommand("image", "image-shell", "-c", "echo * /.build/*")
                    .onExit()
                    .get();

            assertThat(root.resolve("output")).content().isEqualTo("from-image /.build/image\n");
        } finally {
            sandbox.close();
            PathUtils.deleteDirectory(root);
            root = temporaryRoot;
        }
    }

    private void createImage(String script) throws Exception {
        createDirectory("build");
        ProcessBuilder builder = new ProcessBuilder("bash", "-ec", CREATE_LAYERS + script)
                .directory(root.toFile())
                .redirectErrorStream(true);
        builder.environment().put("ARCHITECTURE", System.getProperty("os.arch").replace("aarch64", "arm64"));
        Process process = builder.start();
        String output = process.inputReader(StandardCharsets.UTF_8).readAllAsString();
        assertThat(process.waitFor()).as(output).isZero();
    }
}
