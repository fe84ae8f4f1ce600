package dev.effectcert.supervisor.sandbox.image;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/**
 * Unpacks an image with umoci, which applies layers and whiteouts, and confines links to the root file system. umoci
 * reads only a tagged OCI layout of one platform, so every format is first rewritten as that.
 */
public final class ImageUnpacker {
    private static final String MEDIA_TYPE_PREFIX = "application/vnd.oci.image.";
    private static final int COMMAND_NOT_FOUND = 127;
    private static final String TAG = "image";
    /** The engine's user owns none of the files, and the agent has to delete them. */
    private static final String UNPACK_SCRIPT =
            "umoci raw unpack --rootless --image layout:" + TAG + " \"$0\" && chmod -R u+rwX,go+rX,a-s \"$0\"";

    private ImageUnpacker() {}

    /**
     * Creates {@code rootDirectory} from the image {@code name} of {@code buildDirectory}.
     *
     * @throws InvalidInputException if the image is malformed, is for another platform, or exceeds {@code maxBytes}
     * @throws IOException if this machine cannot unpack it
     */
    public static Image unpackImage(Path buildDirectory, String name, Path rootDirectory, long maxBytes)
            throws IOException {
        Path scratchDirectory = Files.createTempDirectory(rootDirectory.resolveSibling(""), "scratch-");
        try {
            ImageFiles files =
                    new ImageFiles(name, buildDirectory.resolve(Path.of(name).normalize()), scratchDirectory, maxBytes);
            ImageManifest manifest = ImageManifest.selectImage(files);
            writeLayout(files, manifest, scratchDirectory.resolve("layout"));
            runUmoci(name, scratchDirectory, rootDirectory);
            JsonNode settings = manifest.config().path("config");
            Map<String, String> environment = new HashMap<>();
            for (JsonNode assignment : settings.path("Env")) {
                files.require(
                        assignment.asText().matches("[^=\\x00]+=[^\\x00]*"), "has an Env entry that is not NAME=VALUE");
                String[] parts = assignment.asText().split("=", 2);
                environment.put(parts[0], parts[1]);
            }
            return new Image(
                    rootDirectory, environment, settings.path("WorkingDir").asText(""));
        } finally {
            PathUtils.deleteDirectory(scratchDirectory);
        }
    }

    private static void writeLayout(ImageFiles files, ImageManifest manifest, Path layout) throws IOException {
        Files.createDirectories(layout.resolve("blobs/sha256"));
        JsonNode expectedDigests = manifest.config().path("rootfs").path("diff_ids");
        files.require(
                expectedDigests.size() == manifest.layerNames().size(),
                "is corrupt: its manifest and its config have different numbers of layers");
        List<ObjectNode> layers = new ArrayList<>();
        for (String name : manifest.layerNames()) {
            // umoci bounds no size, reads no zstd, and would not tell a corrupt layer from a full disk.
            Path file = layout.resolve("layer");
            String digest = files.decompressLayer(name, file);
            files.require(
                    digest.equals(expectedDigests.path(layers.size()).asText()),
                    "is corrupt: the layer " + name + " does not have the digest in its config");
            layers.add(createDescriptor("layer.v1.tar", digest, Files.size(file)));
            Files.move(file, getBlobFile(layout, digest), StandardCopyOption.REPLACE_EXISTING);
        }
        ObjectNode config = writeBlob(
                layout,
                "config.v1+json",
                Map.of(
                        "os",
                        "linux",
                        "architecture",
                        ImageManifest.ARCHITECTURE,
                        "rootfs",
                        Map.of("type", "layers", "diff_ids", expectedDigests)));
        ObjectNode image =
                writeBlob(layout, "manifest.v1+json", Map.of("schemaVersion", 2, "config", config, "layers", layers));
        image.putObject("annotations").put("org.opencontainers.image.ref.name", TAG);
        Files.write(layout.resolve("index.json"), Json.encode(Map.of("schemaVersion", 2, "manifests", List.of(image))));
        Files.write(layout.resolve("oci-layout"), Json.encode(Map.of("imageLayoutVersion", "1.0.0")));
    }

    private static ObjectNode writeBlob(Path layout, String type, Object document) throws IOException {
        byte[] json = Json.encode(document);
        String digest = Sha256.digestBytes(json);
        Files.write(getBlobFile(layout, digest), json);
        return createDescriptor(type, digest, json.length);
    }

    private static ObjectNode createDescriptor(String type, String digest, long size) {
        return Json.MAPPER
                .createObjectNode()
                .put("mediaType", MEDIA_TYPE_PREFIX + type)
                .put("digest", digest)
                .put("size", size);
    }

    private static Path getBlobFile(Path layout, String digest) {
        return layout.resolve("blobs", digest.replace(':', '/'));
    }

    private static void runUmoci(String name, Path scratchDirectory, Path rootDirectory) throws IOException {
        Process process = new ProcessBuilder("sh", "-c", UNPACK_SCRIPT, rootDirectory.toString())
                .directory(scratchDirectory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(scratchDirectory.resolve("output").toFile())
                .start();
        int exitCode;
        try {
            exitCode = process.waitFor();
        } catch (InterruptedException e) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while the image was unpacked");
        }
        if (exitCode != 0) {
            try (Stream<String> lines = Files.lines(scratchDirectory.resolve("output"), StandardCharsets.ISO_8859_1)) {
                throw new IOException("cannot unpack the image \"" + name + "\": "
                        + (exitCode == COMMAND_NOT_FOUND
                                ? "umoci is not installed (Debian: apt-get install umoci)"
                                : lines.reduce("", (_, last) -> last)));
            }
        }
    }
}
