package dev.effectcert.lab.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.effectcert.coordinator.CoordinatorContext;
import dev.effectcert.coordinator.TaskCoordinator;
import dev.effectcert.coordinator.task.Capacity;
import dev.effectcert.lab.api.NodeStatus;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.config.LabFile;
import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.lab.node.NodeEndpoints;
import dev.effectcert.lab.node.NodeHealth;
import dev.effectcert.lab.queue.Allocation;
import dev.effectcert.lab.queue.RegistryFixture;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.PortReservation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeMonitorTest extends RegistryFixture {
    @Test
    void shouldListConfiguredAndAnnouncedAgentsWithTheirUsage(@TempDir Path directory) throws Exception {
        startRegistry(directory);
        Object[] ports = Stream.generate(
                        () -> addResource(PortReservation.reserve()).getPort())
                .limit(4)
                .toArray();
        LabConfig config = LabFile.loadFile(Files.writeString(directory.resolve("lab.yaml"), """
                shards:
                  - witnesses:
                      - {name: w0, address: "127.0.0.1:%s", dataDirectory: w0}
                      - {name: w1, address: "127.0.0.1:%s", dataDirectory: w1}
                      - {name: w2, address: "127.0.0.1:%s", dataDirectory: w2}
                agents:
                  - {name: cells, address: "127.0.0.1:%s", dataDirectory: cells, maxHosts: 0}
                """.formatted(ports)))
                .config();
        RunStore runs = new RunStore(openSession());
        runs.addRun(createSpec("run", "red", "", ""));
        Allocation.Share share =
                new Allocation.Share("cells", config.agents().getFirst().address(), 0);
        runs.updateRun("run", run -> run.withAllocation(new Allocation(Instant.EPOCH, List.of(share), 1)));

        try (TaskCoordinator tasks = new TaskCoordinator(
                        new CoordinatorContext(vertx, credentials, registry, 1, Duration.ofMinutes(1), null),
                        (_, offered) -> offered);
                NodeMonitor monitor = new NodeMonitor(config, "0.6.0", tasks, runs, new AgentHealth())) {
            assertThat(monitor.listNodes())
                    .filteredOn(node -> node.name().equals("cells"))
                    .extracting(NodeStatus::used)
                    .containsExactly(Capacity.ZERO);
            assertThat(monitor.listAgentsWithoutMainWork())
                    .as("the shares of a record reserve nothing")
                    .containsExactly("cells");
            assertThat(monitor.countHostsByAgent(runs.getRun("run"))).isEmpty();
            assertThat(monitor.getMaximumPool().describeShortage(List.of(1)))
                    .as("while the agent is down")
                    .get()
                    .asString()
                    .endsWith("maxHosts are [0]");

            NodeConfig.Agent newAgent = new NodeConfig.Agent(
                    "new",
                    Address.ofLoopback(addResource(PortReservation.reserve()).getPort()),
                    "new",
                    8,
                    null,
                    null);
            monitor.addAgent(newAgent);
            monitor.addAgent(newAgent);
            monitor.addAgent(config.agents().getFirst());

            assertThat(monitor.listNodes())
                    .extracting(NodeStatus::name)
                    .containsExactly("w0", "w1", "w2", "cells", "new");

            JsonServer outdatedAgent = addResource(new JsonServer(vertx, credentials, newAgent.address()));
            NodeHealth.AgentDetails details =
                    new NodeHealth.AgentDetails(new Capacity(8, 1), 1, Set.of(), Set.of(), null);
            NodeEndpoints.addRoutes(
                    outdatedAgent, credentials, () -> new NodeHealth(true, "ready", 1, details), _ -> {});
            outdatedAgent.start();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> !monitor.getHealth(newAgent).state().equals("unreachable"));
            assertThat(monitor.getHealth(newAgent))
                    .returns("version-mismatch", NodeHealth::state)
                    .returns(false, NodeHealth::healthy);
        }
    }
}
