package dev.effectcert.supervisor.sandbox.image;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The one image for this machine in an OCI image layout or a {@code docker save} archive.
 *
 * @param layerNames the file of each layer, from the lowest
 */
record ImageManifest(JsonNode config, List<String> layerNames) {
    static final String ARCHITECTURE = System.getProperty("os.arch").replace("aarch64", "arm64");
    private static final int MAX_DESCRIPTORS = 1000;

    static ImageManifest selectImage(ImageFiles files) throws IOException {
        files.require(
                files.hasFile("index.json") || files.hasFile("manifest.json"),
                "has neither index.json nor manifest.json; expected an OCI image layout or the output of \"docker save\"");
        Map<String, List<String>> layerNamesByConfig = new TreeMap<>();
        if (files.hasFile("index.json")) {
            layerNamesByConfig.putAll(listOciImages(files));
        }
        // This takes precedence: the index of Docker 25.0 can omit an image, or list its layers in the wrong order.
        if (files.hasFile("manifest.json")) {
            layerNamesByConfig.putAll(listDockerImages(files));
        }
        List<String> platforms = new ArrayList<>();
        List<ImageManifest> images = new ArrayList<>();
        for (Map.Entry<String, List<String>> image : layerNamesByConfig.entrySet()) {
            JsonNode config = files.readJson(image.getKey());
            platforms.add("%.20s/%.20s"
                    .formatted(
                            config.path("os").asText(),
                            config.path("architecture").asText()));
            if (platforms.getLast().equals("linux/" + ARCHITECTURE)) {
                files.require(
                        images.isEmpty(), "has more than one image for linux/" + ARCHITECTURE + "; save a single tag");
                images.add(new ImageManifest(config, image.getValue()));
            }
        }
        files.require(!images.isEmpty(), "has no image for linux/" + ARCHITECTURE + ", only for " + platforms);
        return images.getFirst();
    }

    /** Maps the file of each image's config to those of its layers. */
    private static Map<String, List<String>> listOciImages(ImageFiles files) throws IOException {
        Map<String, List<String>> images = new TreeMap<>();
        List<String> names = new ArrayList<>(List.of("index.json"));
        for (int index = 0; index < names.size(); index++) {
            JsonNode document = files.readJson(names.get(index));
            // An index also names the platforms that were not saved.
            document.path("manifests")
                    .valueStream()
                    .map(ImageManifest::getBlobName)
                    .filter(files::hasFile)
                    .forEach(names::add);
            files.require(
                    names.size() + document.path("layers").size() <= MAX_DESCRIPTORS,
                    "has more than " + MAX_DESCRIPTORS + " manifests and layers");
            if (document.has("config")) {
                images.put(
                        getBlobName(document.path("config")),
                        document.path("layers")
                                .valueStream()
                                .map(ImageManifest::getBlobName)
                                .toList());
            }
        }
        return images;
    }

    private static Map<String, List<String>> listDockerImages(ImageFiles files) throws IOException {
        Map<String, List<String>> images = new TreeMap<>();
        for (JsonNode image : files.readJson("manifest.json")) {
            images.put(
                    image.path("Config").asText(),
                    image.path("Layers").valueStream().map(JsonNode::asText).toList());
        }
        return images;
    }

    private static String getBlobName(JsonNode descriptor) {
        return "blobs/%.200s".formatted(descriptor.path("digest").asText().replace(':', '/'));
    }
}
