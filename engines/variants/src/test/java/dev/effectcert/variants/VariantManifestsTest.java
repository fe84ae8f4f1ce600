package dev.effectcert.variants;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.protocol.config.YamlFiles;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.reference.host.Heartbeats;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.store.StoreServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VariantManifestsTest {
    @Test
    void shouldNameKnownPartsAndDeclareTheTimingsOfTheCode() throws IOException {
        assertThat(listVariants()).isNotEmpty().allSatisfy(name -> {
            Manifest manifest = Manifests.load(Path.of(name + ".yaml"));
            List<String> command = manifest.host().command();
            assertThat(manifest.name()).isEqualTo(name);
            if (!command.contains(PushHost.class.getName())) {
                command.subList(command.indexOf(VariantHost.class.getName()) + 1, command.size())
                        .forEach(VariantHost::getFactory);
            }
            assertThat(manifest.timings().ackTimeout()).isEqualTo(HostContext.ACK_TIMEOUT);
            assertThat(manifest.timings().takeoverTimeout())
                    .isEqualTo(
                            switch (name) {
                                case "no-takeover",
                                        "effectively-once-no-takeover",
                                        "effectively-once-ignored-checkpoints",
                                        "synced-directory",
                                        "unsynced-directory",
                                        "undeclared-takeover" -> null;
                                case "effectively-once-slow-store" ->
                                    StoreServer.LEASE_DURATION.minus(Heartbeats.INTERVAL);
                                default -> StoreServer.LEASE_DURATION;
                            });
            assertThat(manifest.timings().stepTimeout())
                    .isEqualTo(
                            name.equals("effectively-once-step-timeout")
                                    ? StorePolicies.LongLease.LEASE_DURATION
                                    : null);
        });
    }

    @Test
    void shouldHaveExpectationForEveryVariantThatFitsAShortProfile() throws IOException {
        List<String> expected = new ArrayList<>(List.of("reference"));
        listVariants().stream()
                .filter(name -> !name.endsWith("-4m") && !name.endsWith("-1m") && !name.endsWith("paged-recovery"))
                .forEach(name -> expected.add("reference:" + name));
        try (Stream<Path> files = Files.list(Path.of("selftest/expectations"))) {
            assertThat(files.flatMap(file -> YamlFiles.readTree(file).findValuesAsText("engine").stream())
                            .distinct())
                    .containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    private static List<String> listVariants() throws IOException {
        try (Stream<Path> files = Files.list(Path.of(""))) {
            return files.map(Path::toString)
                    .filter(name -> name.endsWith(".yaml"))
                    .map(name -> name.replace(".yaml", ""))
                    .toList();
        }
    }
}
