package dev.effectcert.bench.direct;

import dev.effectcert.bench.BenchmarkException;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.manifest.BuiltInService;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Placeholders;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.supervisor.engine.HostClient;
import dev.effectcert.supervisor.engine.ServiceScripts;
import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.supervisor.process.ProcessSpec;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.Waits;
import dev.effectcert.transport.PortReservation;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An engine's hosts and built-in services in the machine's own network, with no proxy between them. */
final class DirectDeployment implements AutoCloseable {
    private static final long MAX_LOG_BYTES = 1 << 20;
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final Manifest manifest;
    private final Path buildDirectory;
    private final Path outputDirectory;
    private final int hostCount;
    private final Map<String, String> sharedVariables = new HashMap<>();
    private final List<ProcessGroup> processes = new ArrayList<>();
    private final List<PortReservation> ports = new ArrayList<>();

    DirectDeployment(Manifest manifest, Path buildDirectory, Path outputDirectory, int hostCount) {
        this.manifest = manifest;
        this.buildDirectory = buildDirectory;
        this.outputDirectory = outputDirectory;
        this.hostCount = hostCount;
        sharedVariables.put(EnvironmentVariables.HOST_COUNT, Integer.toString(hostCount));
        sharedVariables.put(
                EnvironmentVariables.JAVA,
                Path.of(System.getProperty("java.home"), "bin", "java").toString());
    }

    /** Returns a client of each host, once all are healthy. */
    List<HostClient> startProcesses(Vertx vertx, String gatewayUrl) throws IOException {
        for (ServiceSpec service : manifest.services()) {
            startService(service);
        }
        sharedVariables.put(EnvironmentVariables.GATEWAY_URL, gatewayUrl);
        sharedVariables.put(EnvironmentVariables.GATEWAY_TOKEN, "unused");
        sharedVariables.put(EnvironmentVariables.INCARNATION, "1");
        List<HostClient> clients = new ArrayList<>();
        for (int host = 0; host < hostCount; host++) {
            int port = reservePort();
            Map<String, String> environment = new HashMap<>(manifest.host().environment());
            environment.put(EnvironmentVariables.HOST_ID, Integer.toString(host));
            processes.add(startProcess("host-" + host, port, manifest.host().command(), environment));
            clients.add(new HostClient(vertx, port, CALL_TIMEOUT));
            // The first host may migrate the schema. After it, one host starts for each processor.
            int awaitedHost = Math.max(0, host - Runtime.getRuntime().availableProcessors());
            awaitHealth(clients.get(awaitedHost));
        }
        clients.forEach(this::awaitHealth);
        return clients;
    }

    @Override
    public void close() {
        processes.reversed().forEach(ProcessGroup::close);
        ports.forEach(PortReservation::close);
    }

    private int reservePort() {
        ports.add(PortReservation.reserve());
        return ports.getLast().getPort();
    }

    private void startService(ServiceSpec service) throws IOException {
        BuiltInService builtIn = service.builtIn();
        if (builtIn == null) {
            throw new BenchmarkException("the service " + service.name() + " is not built in");
        }
        int port = reservePort();
        Map<String, String> environment = new HashMap<>(service.environment());
        environment.put(ServiceScripts.VARIABLE, ServiceScripts.loadScript(builtIn));
        List<String> arguments = service.listArguments();
        processes.add(startProcess(
                service.name(), port, ServiceScripts.createCommand(builtIn, "start", arguments), environment));
        Deadline deadline = Deadline.fromTimeout(START_TIMEOUT);
        List<String> check = ServiceScripts.createCommand(builtIn, "check", arguments);
        while (Waits.awaitResult(
                        startProcess(service.name(), port, check, environment).onExit())
                != 0) {
            sleepBeforeRetry(deadline);
        }
        sharedVariables.put(EnvironmentVariables.getServicePortName(service.name()), Integer.toString(port));
        sharedVariables.put(EnvironmentVariables.getClaimPortName(service.name()), Integer.toString(port));
    }

    private ProcessGroup startProcess(String name, int port, List<String> command, Map<String, String> ownVariables)
            throws IOException {
        String directory =
                Files.createDirectories(outputDirectory.resolve(name)).toString();
        Map<String, String> environment = ProcessSpec.createBaseEnvironment();
        environment.putAll(sharedVariables);
        environment.putAll(ownVariables);
        environment.put(EnvironmentVariables.PORT, Integer.toString(port));
        environment.put(EnvironmentVariables.DATA_DIRECTORY, directory);
        environment.put(EnvironmentVariables.LOG_DIRECTORY, directory);
        return ProcessGroup.start(new ProcessSpec(
                command.stream()
                        .map(argument -> Placeholders.expandText(argument, environment))
                        .toList(),
                environment,
                buildDirectory,
                outputDirectory.resolve(name + ".log"),
                MAX_LOG_BYTES));
    }

    private void awaitHealth(HostClient host) {
        Deadline deadline = Deadline.fromTimeout(START_TIMEOUT);
        while (host.checkHealth() != HostClient.Health.HEALTHY) {
            sleepBeforeRetry(deadline);
        }
    }

    private void sleepBeforeRetry(Deadline deadline) {
        if (deadline.hasPassed()) {
            throw new BenchmarkException(
                    "a process was not ready within " + START_TIMEOUT + "; see the logs in " + outputDirectory);
        }
        Waits.sleepFor(POLL_INTERVAL);
    }
}
