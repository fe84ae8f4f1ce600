package dev.effectcert.cli.local;

import dev.effectcert.cli.common.EnvironmentException;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.supervisor.namespace.NodeNamespaces;
import dev.effectcert.supervisor.sandbox.NamespaceProbe;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides whether a local run may go ahead on a machine that cannot give each host and member its own namespaces. */
public final class SharedNetwork {
    private SharedNetwork() {}

    /**
     * Returns null if this machine has namespaces. Otherwise prints a warning, and returns why it has none.
     *
     * @throws EnvironmentException if the run needs them
     */
    public static @Nullable String selectFallback(Manifest manifest, boolean isCertifying) throws IOException {
        String cause = NamespaceProbe.findFailure().orElse(null);
        if (cause == null) {
            return null;
        }
        findNeed(manifest, isCertifying).ifPresent(need -> {
            throw new EnvironmentException(
                    "%s needs namespaces, which this machine cannot provide: %s\n%s\nWithout them, the profiles quick and thorough run an engine with one service."
                            .formatted(need, cause, NodeNamespaces.REQUIREMENTS));
        });
        System.err.println("warning: the hosts and services share this machine's network and files, so traffic that "
                + "bypasses the link proxy goes unnoticed: " + cause);
        return cause;
    }

    private static Optional<String> findNeed(Manifest manifest, boolean isCertifying) {
        if (manifest.services().size() > 1) {
            return Optional.of("a manifest with several services");
        }
        if (manifest.services().stream().anyMatch(ServiceSpec::hasMemberAddresses)) {
            return Optional.of("a manifest with replicas or ports");
        }
        if (manifest.hasServerAssignment()) {
            return Optional.of("a manifest with assignment: server");
        }
        if (!manifest.listImages().isEmpty()) {
            return Optional.of("a manifest with an image");
        }
        return isCertifying ? Optional.of("a certifying profile") : Optional.empty();
    }
}
