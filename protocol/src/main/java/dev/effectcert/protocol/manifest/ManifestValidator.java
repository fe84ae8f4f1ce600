package dev.effectcert.protocol.manifest;

import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.config.FieldChecks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks what the types of a manifest's fields do not express. */
final class ManifestValidator {
    private static final int MAX_NAME_LENGTH = 200;
    private static final int MAX_SERVICES = 8;
    private static final int MAX_REPLICAS = 15;
    private static final int MAX_PORTS = 16;
    private static final String NAME_PATTERN = "[A-Za-z][\\w-]{0,39}";
    private static final String NAME_RULE =
            "must be a letter followed by at most 39 letters, digits, hyphens or underscores";
    // No profile bounds it, and sums of nanoseconds must fit in a long.
    private static final Duration MAX_STEP_TIMEOUT = Duration.ofDays(3650);

    private final FieldChecks checks;
    private final Manifest manifest;
    private final Set<String> memberNames = new HashSet<>();
    // Grows in start order: a service sees every address and the ports of earlier services, and a host sees all.
    private final SortedSet<String> variables = new TreeSet<>(List.of(
            EnvironmentVariables.PORT,
            EnvironmentVariables.DATA_DIRECTORY,
            EnvironmentVariables.LOG_DIRECTORY,
            EnvironmentVariables.JAVA,
            EnvironmentVariables.HOST_COUNT));

    ManifestValidator(String source, Manifest manifest) {
        checks = new FieldChecks(source);
        this.manifest = manifest;
    }

    void validateManifest() {
        checks.require(
                !manifest.name().isBlank() && manifest.name().length() <= MAX_NAME_LENGTH,
                "name",
                "must have 1 to " + MAX_NAME_LENGTH + " characters");
        checks.require(!manifest.files().isEmpty(), "files", "must not be empty, because the build digest covers them");
        for (String file : manifest.files()) {
            checks.require(
                    !file.contains("\0")
                            && !file.startsWith("/")
                            && !Path.of(file).normalize().startsWith(".."),
                    "files",
                    "\"" + file + "\" must be a relative path inside the manifest's directory");
        }
        Timings timings = manifest.timings();
        checks.require(
                timings.takeoverTimeout() == null
                        || timings.takeoverTimeout().compareTo(timings.recoveryDeadline()) < 0,
                "timings.recoveryDeadline",
                "must be longer than timings.takeoverTimeout");
        checks.require(
                timings.stepTimeout() == null
                        || (timings.takeoverTimeout() != null
                                && timings.takeoverTimeout().compareTo(timings.stepTimeout()) <= 0),
                "timings.stepTimeout",
                "needs a timings.takeoverTimeout that is not longer, because its expiry is a takeover");
        if (timings.stepTimeout() != null) {
            checks.requireRange("timings.stepTimeout", timings.stepTimeout(), Duration.ofMillis(1), MAX_STEP_TIMEOUT);
        }
        if (timings.sessionTimeout() != null) {
            checks.require(manifest.hasConnectionOwnership(), "timings.sessionTimeout", "needs ownership: connection");
            checks.requireRange(
                    "timings.sessionTimeout",
                    timings.sessionTimeout(),
                    Duration.ofMillis(1),
                    timings.recoveryDeadline());
        }
        if (timings.clockSkewTolerance() != null) {
            checks.requireRange(
                    "timings.clockSkewTolerance",
                    timings.clockSkewTolerance(),
                    Duration.ofMillis(1),
                    Duration.ofDays(1));
        }
        checks.require(
                manifest.services().size() <= MAX_SERVICES,
                "services",
                "must have at most " + MAX_SERVICES + " entries");
        if (manifest.hasServerAssignment()) {
            checks.require(
                    !manifest.services().isEmpty(),
                    "assignment",
                    "is server, which needs a service that assigns the steps");
            variables.addAll(List.of(EnvironmentVariables.IP, EnvironmentVariables.HOST_IPS));
        }
        checks.require(
                !manifest.hasConnectionOwnership() || !manifest.services().isEmpty(),
                "ownership",
                "is connection, which needs a service for the owner to connect to");
        for (int index = 0; index < manifest.services().size(); index++) {
            validateMembers("services[" + index + "]", manifest.services().get(index));
        }
        for (int index = 0; index < manifest.services().size(); index++) {
            validateService("services[" + index + "]", manifest.services().get(index));
        }
        validateHost(manifest.host());
    }

    /** Adds the variables with the members' addresses, which every process gets. */
    private void validateMembers(String path, ServiceSpec service) {
        checks.require(service.name().matches(NAME_PATTERN), path + ".name", NAME_RULE);
        checks.requireRange(path + ".replicas", service.countMembers(), 1, MAX_REPLICAS);
        if (!service.hasMemberAddresses()) {
            return;
        }
        checks.require(
                service.builtIn() == null,
                path + (service.replicas() == null ? ".ports" : ".replicas"),
                "excludes builtIn, which is one server with one port; use command for a cluster");
        variables.add(EnvironmentVariables.IP);
        for (int index = 0; index < service.countMembers(); index++) {
            addVariable(path + ".name", service.name(), EnvironmentVariables.getMemberIpName(service.name(), index));
            memberNames.add(service.formatMemberName(index));
        }
        Map<String, Integer> ports = service.ports();
        if (ports == null) {
            addAddressVariables(path + ".name", service, null);
            return;
        }
        checks.require(
                !ports.isEmpty() && ports.size() <= MAX_PORTS,
                path + ".ports",
                "must have 1 to " + MAX_PORTS + " entries");
        Set<Integer> numbers = new HashSet<>();
        ports.forEach((name, port) -> {
            String field = path + ".ports." + name;
            checks.require(name.matches(NAME_PATTERN), field, "the name " + NAME_RULE);
            checks.requireRange(field, port, 1, 65_535);
            checks.require(numbers.add(port), field, port + " is also the number of another port of this service");
            addAddressVariables(field, service, name);
        });
    }

    private void addAddressVariables(String field, ServiceSpec service, @Nullable String portName) {
        String name = Objects.requireNonNullElse(portName, service.name());
        addVariable(field, name, EnvironmentVariables.getAddressesName(service.name(), portName, false));
        if (service.claimLink()) {
            addVariable(field, name, EnvironmentVariables.getAddressesName(service.name(), portName, true));
        }
    }

    private void addVariable(String field, String name, String variable) {
        checks.require(
                variables.add(variable),
                field,
                "\"%s\" gives the same variable name as an earlier service or port: %s".formatted(name, variable));
    }

    private void validateService(String path, ServiceSpec service) {
        if (service.hasMemberAddresses()) {
            variables.add(EnvironmentVariables.MEMBER_INDEX);
        }
        if (service.ports() != null) {
            variables.remove(EnvironmentVariables.PORT);
        }
        validateImage(path, service.image());
        if (service.builtIn() == null) {
            checks.require(
                    service.arguments() == null,
                    path + ".arguments",
                    "needs builtIn; put a program's arguments in command");
            validateCommand(path, service.command());
        } else {
            checks.require(
                    service.command().isEmpty() && service.readinessCommand().isEmpty(),
                    path + ".builtIn",
                    "excludes command and readinessCommand");
            validatePlaceholders(path + ".arguments", service.listArguments());
            if (service.builtIn() == BuiltInService.REDIS) {
                validateRedisDurability(path + ".arguments", service.listArguments());
            }
        }
        if (service.maxConnections() != null) {
            checks.require(
                    service.builtIn() == BuiltInService.POSTGRESQL,
                    path + ".maxConnections",
                    "needs builtIn: postgresql");
            // PostgreSQL reserves three connections for superusers.
            checks.requireRange(path + ".maxConnections", service.maxConnections(), 4, 100_000);
        }
        validateProcess(path, service.environment(), service.startTimeout());
        validatePlaceholders(path + ".readinessCommand", service.readinessCommand());
        variables.remove(EnvironmentVariables.MEMBER_INDEX);
        variables.add(EnvironmentVariables.PORT);
        if (!service.hasMemberAddresses()) {
            checks.require(
                    !memberNames.contains(service.name()),
                    path + ".name",
                    "\"" + service.name() + "\" is also the name of a member of another service");
            addVariable(path + ".name", service.name(), EnvironmentVariables.getServicePortName(service.name()));
            if (service.claimLink()) {
                addVariable(path + ".name", service.name(), EnvironmentVariables.getClaimPortName(service.name()));
            }
        }
    }

    private void validateHost(HostSpec host) {
        variables.addAll(List.of(
                EnvironmentVariables.HOST_ID,
                EnvironmentVariables.INCARNATION,
                EnvironmentVariables.GATEWAY_URL,
                EnvironmentVariables.GATEWAY_TOKEN));
        if (manifest.capabilities().contains(Capability.PEER_LINKS)) {
            variables.add(EnvironmentVariables.PEER_PROXY_PORT);
        }
        checks.requireRange("host.executors", host.executors(), 1, 100_000);
        validateImage("host", host.image());
        validateCommand("host", host.command());
        validateProcess("host", host.environment(), host.startTimeout());
    }

    private void validateImage(String path, @Nullable String image) {
        Path root = Path.of("/build");
        checks.require(
                image == null
                        || (image.matches("[^/\\x00][^\\x00]*")
                                && !Path.of(image).normalize().startsWith("..")
                                && manifest.files().stream()
                                        .anyMatch(file -> root.resolve(image)
                                                .normalize()
                                                .startsWith(root.resolve(file).normalize()))),
                path + ".image",
                "\"" + image + "\" must be the relative path of an image layout or archive that \"files\" covers");
    }

    private void validateCommand(String path, List<String> command) {
        checks.require(!command.isEmpty() && !command.getFirst().isBlank(), path + ".command", "must name a program");
        validatePlaceholders(path + ".command", command);
    }

    private void validateProcess(String path, Map<String, String> environment, Duration startTimeout) {
        validatePlaceholders(path + ".environment", environment.values());
        for (String name : environment.keySet()) {
            checks.require(
                    name.matches("[^=\\x00]+") && !name.startsWith("EFFECTCERT_"),
                    path + ".environment",
                    "\"" + name + "\" must be a variable name that does not start with EFFECTCERT_");
        }
        checks.requireRange(path + ".startTimeout", startTimeout, Duration.ofSeconds(1), Duration.ofMinutes(30));
    }

    private void validatePlaceholders(String field, Collection<String> values) {
        for (String value : values) {
            checks.require(!value.contains("\0"), field, "must not contain a NUL character");
            for (String name : Placeholders.listNames(value)) {
                checks.require(
                        variables.contains(name),
                        field,
                        "${" + name + "} is not defined; the variables here are " + String.join(", ", variables));
            }
        }
    }

    private void validateRedisDurability(String path, List<String> arguments) {
        String options = String.join(" ", arguments);
        for (String setting : List.of("appendonly yes", "appendfsync always", "no-appendfsync-on-rewrite no")) {
            String otherValue = "(?i)--" + setting.replace(" ", "\\s++(?!") + "\\b)";
            checks.require(
                    !Pattern.compile(otherValue).matcher(options).find(),
                    path,
                    "must keep --%s, because the built-in Redis syncs every write; use command for another configuration"
                            .formatted(setting));
        }
    }
}
