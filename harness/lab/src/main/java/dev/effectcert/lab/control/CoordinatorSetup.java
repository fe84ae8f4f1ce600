package dev.effectcert.lab.control;

import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.store.ArchiveStore;
import dev.effectcert.registry.RegistryClient;
import dev.effectcert.report.SigningKey;
import dev.effectcert.transport.Credentials;
import io.vertx.core.Vertx;
import java.nio.file.Path;

/** What a coordinator process keeps across its epochs. */
public record CoordinatorSetup(
        String name,
        LabConfig config,
        String harnessVersion,
        Vertx vertx,
        Credentials credentials,
        SigningKey signingKey,
        RegistryClient registry,
        ArchiveStore archives,
        Path scratchDirectory) {}
