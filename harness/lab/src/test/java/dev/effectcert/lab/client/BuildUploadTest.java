package dev.effectcert.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.lab.api.ClientConfig;
import dev.effectcert.lab.archive.ArchiveExtractor;
import dev.effectcert.lab.archive.BuildContents;
import dev.effectcert.lab.archive.BuildDigest;
import dev.effectcert.lab.archive.BuildScanner;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The server keeps the uploaded archive, so the tests assert on what leaves the machine. */
class BuildUploadTest {
    private final Vertx vertx = VertxRuntime.createVertx(1);
    private final AtomicReference<byte[]> upload = new AtomicReference<>();
    private ClientConfig config;
    private BuildContents announcedContents;

    @TempDir
    Path directory;

    @BeforeEach
    void startServer() throws Exception {
        int port = VertxRuntime.awaitResult(vertx.createHttpServer()
                        .requestHandler(request -> request.body().onSuccess(body -> {
                            if (request.path().endsWith("/builds")) {
                                upload.set(body.getBytes());
                            }
                            request.response().end("{}");
                        }))
                        .listen(0, "127.0.0.1"))
                .actualPort();
        config = new ClientConfig(
                List.of(URI.create("http://127.0.0.1:" + port)),
                Credentials.generateRandom().token(),
                null);
        Files.createDirectories(directory.resolve("build/app"));
        runScript("echo code >app/host; mkdir ../outside; echo password >../outside/file");
    }

    @AfterEach
    void stopServer() {
        VertxRuntime.awaitResult(vertx.close());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "files: [.]"})
    void shouldUploadOnlyWhatTheManifestNames(String files) throws Exception {
        writeManifest(files);
        runScript("mkdir .ssh .aws; touch .npmrc .netrc .envrc .ssh/id_rsa .aws/credentials");
        assertUploaded("app/host", "engine.yaml");

        runScript("touch notes.txt");
        assertRefused("\"notes.txt\" is not listed", "files: [app/host]");
    }

    @Test
    void shouldOmitUnlistedAndHiddenFilesUnlessNamed() throws Exception {
        writeManifest("files: [app, app/.config]");
        runScript("mkdir app/.ssh; touch prod.env id_rsa app/.env app/.ssh/key app/.config");
        Files.write(directory.resolve("build/red.yaml"), Json.encode(config));

        assertUploaded("app/.config", "app/host", "engine.yaml");
        assertThat(announcedContents.omittedPaths()).containsExactly("app/.env", "app/.ssh");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            prod.env   | PASSWORD=secret
            secrets.prod.properties | password=secret
            terraform.tfstate.backup | {}
            keystore.jks | binary
            signing.asc | -----BEGIN PGP PRIVATE KEY BLOCK----- lQOYBGAAAAAA
            kubeconfig | client-key-data: LS0tLS1CRUdJTiBSU0Eg
            docker.json | {"auths": {"registry.example": {"auth": "dTpw"}}}
            aws.ini    | aws_access_key_id = AKIAAAAAAAAAAAAAAAAA
            deploy.sh  | TOKEN=glpat-aaaaaaaaaaaaaaaaaaaa
            deploy     | -----BEGIN OPENSSH PRIVATE KEY----- b3BlbnNzaC1rZXk
            other.yaml | {"urls": ["https://lab.example"], "token": "of-another-lab"}
            """)
    void shouldRefuseCredentialsInAListedDirectoryUnlessNamed(String name, String content) throws Exception {
        Files.writeString(directory.resolve("build/app", name), content);
        writeManifest("files: [app]");
        assertRefused("\"app/" + name + "\" appears to hold credentials");

        writeManifest("files: [app, app/" + name + "]");
        assertUploaded("app/" + name, "app/host", "engine.yaml");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, (1 << 20) - 5})
    void shouldRefuseTheTokenEvenInAListedFile(int offset) throws Exception {
        writeManifest("files: [app, app/dump]");
        Files.writeString(directory.resolve("build/app/dump"), " ".repeat(offset) + config.token());

        assertRefused("\"app/dump\" contains the team's lab token");
    }

    @ParameterizedTest
    @ValueSource(strings = {"../../outside", "$PWD/../outside/file", "../unlisted", ".env", "self/.."})
    void shouldRefuseALinkToAPathThatIsNotInTheBuild(String target) throws Exception {
        writeManifest("files: [app]");
        runScript("touch unlisted app/.env; ln -s . app/self; ln -s " + target + " app/link");

        assertRefused("\"app/link\" is a symbolic link to");
    }

    @Test
    void shouldCopyTheTargetOfAListedLinkButNotFromAnArchive() throws Exception {
        writeManifest("files: [app, app/link]");
        runScript("ln -s $PWD/../outside app/link");

        assertThatThrownBy(() -> uploadBuild(createArchive())).hasMessageContaining("leads out of the archive");
        assertThat(uploadBuild(getManifestFile()))
                .containsExactlyInAnyOrder("app/host", "app/link/file", "engine.yaml");
    }

    @Test
    void shouldKeepTheLinksOfNodeModulesAndOfAVirtualenv() throws Exception {
        writeManifest("files: [app, node_modules, .venv]");
        runScript("""
                mkdir -p node_modules/{.bin,tool} .venv/{bin,lib}
                touch node_modules/tool/cli.js
                ln -s ../tool/cli.js node_modules/.bin/tool
                ln -s ../app node_modules/workspace
                ln -s lib .venv/lib64
                ln -s /opt/python/bin/python3 .venv/bin/python3
                ln -s python3 .venv/bin/python
                """);

        assertUploaded(
                "app/host",
                "engine.yaml",
                "node_modules/tool/cli.js",
                "node_modules/.bin/tool -> ../tool/cli.js",
                "node_modules/workspace -> ../app",
                ".venv/lib64 -> lib",
                ".venv/bin/python3 -> /opt/python/bin/python3",
                ".venv/bin/python -> python3");
    }

    @Test
    void shouldStoreHardLinksAsFiles() throws Exception {
        writeManifest("files: [app]");
        runScript("ln app/host app/copy");

        assertUploaded("app/copy", "app/host", "engine.yaml");
    }

    @Test
    void shouldKeepLinkLoopsAndOmitDanglingLinks() throws Exception {
        writeManifest("files: [app]");
        runScript("cd app; ln -s . self; ln -s a b; ln -s b a; ln -s missing dangling; ln -s dangling chain");

        assertUploaded("app/host", "engine.yaml", "app/self -> .", "app/a -> b", "app/b -> a");
        assertThat(announcedContents.omittedPaths()).containsExactly("app/chain", "app/dangling");
    }

    @Test
    void shouldMakeAnAbsoluteLinkRelativeInALinkedBuildDirectory() throws Exception {
        writeManifest("files: [app]");
        runScript("ln -s $PWD/app/host app/link; cd ..; mv build release; ln -s release build");

        assertThat(uploadBuild(getManifestFile())).contains("app/link -> host");
    }

    @Test
    void shouldRefuseABuildWithoutTheFileOfItsCommand() throws Exception {
        writeManifest("files: [engine.yaml]");

        assertRefused("\"app/host\" is used by a command");
    }

    @ParameterizedTest
    @ValueSource(strings = {"true", "ln -s /usr/bin/env app/image"})
    void shouldRefuseAnImageThatIsNotInTheBuild(String script) throws Exception {
        writeManifest("files: [app]\nservices: [{name: store, image: app/image, command: [store]}]");
        runScript(script);

        assertRefused("image: \"app/image\" is not a file or directory of the build");
    }

    @Test
    void shouldNameAFileWhoseNameIsNotUtf8() throws Exception {
        writeManifest("files: [app]");
        runScript("touch app/$'caf\\xe9.txt'");

        assertRefused("app/caf", "not valid UTF-8");
    }

    @Test
    void shouldFindTheAlternativeManifestNameInAnArchive() throws Exception {
        writeManifest("");
        runScript("mv engine.yaml engine.yml");

        assertThat(uploadBuild(createArchive())).containsExactlyInAnyOrder("app/host", "engine.yml");
    }

    /** Also asserts that an agent and a local run compute the digest of the announced contents. */
    private void assertUploaded(String... expectedEntries) throws Exception {
        List<String> files = Manifests.load(getManifestFile()).files();
        for (Path source : List.of(getManifestFile(), createArchive())) {
            assertThat(uploadBuild(source)).containsExactlyInAnyOrder(expectedEntries);
            BuildContents received = BuildScanner.scanBuild(
                    directory.resolve("received/engine.yaml"), files, BuildScanner.Source.STORED);
            assertThat(received.files()).isEqualTo(announcedContents.files());
            assertThat(BuildDigest.computeDigest(received))
                    .isEqualTo(BuildDigest.computeDigest(getManifestFile(), files));
        }
    }

    private void assertRefused(String... expectedTexts) throws Exception {
        for (Path source : List.of(getManifestFile(), createArchive())) {
            assertThatThrownBy(() -> uploadBuild(source))
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessageContainingAll(expectedTexts)
                    .hasMessageNotContaining(config.token());
            assertThat(upload).hasNullValue();
        }
    }

    /** Returns the files and links that the server received. */
    private List<String> uploadBuild(Path source) throws Exception {
        try (LabClient client = new LabClient(config, Duration.ofSeconds(10))) {
            client.uploadBuild(source, contents -> announcedContents = contents);
        }
        ScratchDirectory.deleteIfExists(directory.resolve("received"));
        ArchiveExtractor.extractStoredBuild(
                Files.write(directory.resolve("upload"), upload.getAndSet(null)), directory.resolve("received"));
        assertThat(runScript("find ../received -type f -printf '%Ts\\n'"))
                .as("modification times")
                .containsOnly("946684800");
        return runScript("find ../received -type f -printf '%P\\n' -o -type l -printf '%P -> %l\\n'");
    }

    private Path createArchive() throws Exception {
        runScript("tar -czf ../build.tar.gz .");
        return directory.resolve("build.tar.gz");
    }

    private Path getManifestFile() {
        return directory.resolve("build/engine.yaml");
    }

    private void writeManifest(String files) throws IOException {
        Files.writeString(getManifestFile(), """
                name: e
                guarantee: exactly-once
                host: {command: [app/host]}
                timings: {recoveryDeadline: 9s, ackTimeout: 1s, redeliveryHorizon: 2s}
                """ + files);
    }

    private List<String> runScript(String script) throws Exception {
        Process process = new ProcessBuilder("bash", "-ec", script)
                .directory(directory.resolve("build").toFile())
                .redirectErrorStream(true)
                .start();
        List<String> lines = process.inputReader(StandardCharsets.UTF_8).lines().toList();
        assertThat(process.waitFor()).as("%s", lines).isZero();
        return lines;
    }
}
