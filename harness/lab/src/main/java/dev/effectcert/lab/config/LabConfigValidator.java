package dev.effectcert.lab.config;

import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.transport.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Validates one lab config. Confined to one thread. */
final class LabConfigValidator {
    private final FieldChecks checks;
    private final LabConfig config;
    private final Map<List<?>, String> nodeNamesByValue = new HashMap<>();

    LabConfigValidator(String source, LabConfig config) {
        this.checks = new FieldChecks(source);
        this.config = config;
    }

    void validateConfig() {
        checks.require(!config.shards().isEmpty(), "shards", "must have at least one entry");
        checks.require(!config.agents().isEmpty(), "agents", "must have at least one entry");
        for (int index = 0; index < config.shards().size(); index++) {
            validateShard(
                    "shards[" + index + "].witnesses",
                    config.shards().get(index).witnesses());
        }
        validateNodes("agents", config.agents());
        validateNodes("coordinators", config.coordinators());
        for (String team : config.teams()) {
            validateName("teams", team);
            checks.require(!team.equals(LabConfig.ADMIN), "teams", "the name " + team + " is reserved");
        }
        LabLimits limits = config.limits();
        checks.requireRange("limits.buildMib", limits.buildMib(), 1, 65_536);
        checks.require(limits.storageMibPerTeam() > 0, "limits.storageMibPerTeam", "must be positive");
        checks.requireRange(
                "limits.buildRetention", limits.buildRetention(), Duration.ofSeconds(10), Duration.ofDays(3650));
        checks.requireRange("limits.queuedRunsPerTeam", limits.queuedRunsPerTeam(), 1, 1000);
        validateRunLimits("limits.", new RunLimits(limits.runDuration(), limits.runCoreHours()));
        limits.byTeam().forEach((team, runLimits) -> {
            checks.require(
                    team.equals(LabConfig.ADMIN) || config.teams().contains(team),
                    "limits.byTeam",
                    "\"" + team + "\" is not in teams");
            validateRunLimits("limits.byTeam." + team + ".", runLimits);
        });
        checks.requireRange("limits.reruns", limits.reruns(), 0, 10);
        checks.requireRange("limits.leaseTimeout", limits.leaseTimeout(), Duration.ofSeconds(1), Duration.ofHours(1));
        checks.requireRange("limits.outageTimeout", limits.outageTimeout(), Duration.ofSeconds(5), Duration.ofHours(1));
    }

    private void validateRunLimits(String path, RunLimits limits) {
        if (limits.runDuration() != null) {
            checks.requireRange(
                    path + "runDuration", limits.runDuration(), Duration.ofSeconds(1), Duration.ofDays(365));
        }
        checks.require(
                limits.runCoreHours() == null || limits.runCoreHours() > 0, path + "runCoreHours", "must be positive");
    }

    private void validateShard(String field, List<NodeConfig.Witness> witnesses) {
        checks.require(
                witnesses.size() == LabConfig.WITNESSES_PER_SHARD,
                field,
                "must have " + LabConfig.WITNESSES_PER_SHARD + " entries, but has " + witnesses.size());
        validateNodes(field, witnesses);
        List<Address> addresses = LabConfig.listAddresses(witnesses);
        long machineCount = addresses.stream()
                .map(address -> address.host().toLowerCase(Locale.ROOT))
                .distinct()
                .count();
        checks.require(
                machineCount == witnesses.size() || addresses.stream().allMatch(Address::isLoopback),
                field,
                "the replicas of a shard must be on different machines, but are at " + addresses);
    }

    private void validateNodes(String field, List<? extends NodeConfig> nodes) {
        for (int index = 0; index < nodes.size(); index++) {
            NodeConfig node = nodes.get(index);
            String path = field + "[" + index + "].";
            validateName(path + "name", node.name());
            requireUnique(path + "name", node, List.of(node.name()));
            validateAddress(path + "address", node, node.address());
            requireUnique(
                    path + "dataDirectory",
                    node,
                    List.of(node.address().host(), Path.of(node.dataDirectory()).normalize()));
            if (node instanceof NodeConfig.Coordinator coordinator) {
                validateAddress(path + "apiAddress", node, coordinator.apiAddress());
            } else if (node instanceof NodeConfig.Agent agent) {
                checks.require(
                        agent.maxHosts() == null || agent.maxHosts() >= 0, path + "maxHosts", "must not be negative");
                checks.require(agent.maxRuns() == null || agent.maxRuns() > 0, path + "maxRuns", "must be positive");
                checks.require(
                        agent.maxCellsPerRun() == null || agent.maxCellsPerRun() > 0,
                        path + "maxCellsPerRun",
                        "must be positive");
            }
        }
    }

    private void validateName(String field, String name) {
        checks.require(
                name.matches("\\w[\\w.-]{0,62}"),
                field,
                "\"" + name + "\" must be 1 to 63 letters, digits, dots, hyphens or underscores");
    }

    private void validateAddress(String field, NodeConfig node, Address address) {
        checks.require(address.port() > 0, field, "the port must not be 0");
        checks.require(
                config.tls() || address.isLoopback(),
                field,
                address + " is not a loopback address, so the file needs \"tls: true\"");
        requireUnique(field, node, List.of(address));
    }

    private void requireUnique(String field, NodeConfig node, List<?> value) {
        String earlierNode = nodeNamesByValue.put(value, node.name());
        checks.require(earlierNode == null, field, "is already used by node " + earlierNode);
    }
}
