package dev.effectcert.supervisor.sandbox;

import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.supervisor.process.ProcessSpec;
import dev.effectcert.supervisor.sandbox.Namespaces.Mount;
import dev.effectcert.transport.TrafficLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A sandbox of Linux namespaces, which all processes of the run share. Thread-safe. */
final class NamespaceSandbox implements Sandbox {
    /**
     * Forks the command into the PID namespace and relays its exit code. The shell outlasts SIGTERM, because its exit would
     * end the command's grace period. nsenter's own fork does not.
     */
    private static final String FORK_SCRIPT = "trap : TERM; \"$@\"; exit $?";

    private final ResourceLimits limits;
    private final Namespaces namespaces;
    private final ResourceMonitor monitor;

    NamespaceSandbox(SandboxPaths paths, List<Path> readOnlyPaths, ResourceLimits limits) throws IOException {
        this.limits = limits;
        List<Mount> mounts = new ArrayList<>();
        // These come first, because any other path may lie below them. They are on disk, so that dataMib covers them.
        for (Path target : List.of(Path.of("/tmp"), Path.of("/dev/shm"))) {
            Path source = Files.createDirectory(paths.scratch().resolve(target.getFileName()));
            Files.setPosixFilePermissions(source, PosixFilePermissions.fromString("rwxrwxrwx"));
            mounts.add(new Mount(source, target, true));
        }
        readOnlyPaths.forEach(path -> mounts.add(new Mount(path, path, false)));
        mounts.add(new Mount(paths.build(), paths.build(), false));
        for (Path directory : List.of(paths.data(), paths.logs())) {
            Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
            mounts.add(new Mount(directory, directory, true));
        }
        namespaces = new Namespaces(Files.createDirectory(paths.scratch().resolve("root")), mounts);
        monitor = new ResourceMonitor(limits, paths, new ProcessUsage(namespaces.getProcDirectory()));
    }

    @Override
    public ProcessSpec confineProcess(ProcessSpec spec, List<Path> directories) throws IOException {
        if (!namespaces.isAlive()) {
            throw new IOException("the sandbox's init process has exited");
        }
        for (Path directory : directories) {
            namespaces.grantOwnership(directory);
        }
        // A variable of the manifest, such as LD_PRELOAD or PATH, must not act on the programs that enter the sandbox,
        // and the gateway token must not be on a command line. So each assignment is the value of a neutral variable,
        // which env expands inside the sandbox.
        Map<String, String> environment = new TreeMap<>();
        spec.environment()
                .forEach((name, value) -> environment.put("ASSIGNMENT_" + environment.size(), name + "=" + value));
        List<String> command = new ArrayList<>(namespaces.createEntryCommand());
        // This bounds a fork bomb between two measurements. The monitor reports the lower, configured limit.
        command.addAll(List.of("prlimit", "--core=0", "--nproc=" + 2L * limits.threads(), "--"));
        command.addAll(List.of("sh", "-c", FORK_SCRIPT, "effectcert-sandbox"));
        command.addAll(
                List.of("env", "--chdir=" + spec.workingDirectory(), "-S", formatEnvArguments(environment.keySet())));
        // If the machine runs out of memory, the kernel kills an engine's process before one of the lab.
        command.addAll(List.of("/usr/bin/choom", "-n", "1000", "--"));
        command.addAll(spec.command());
        environment.put("PATH", Namespaces.TOOL_PATH);
        return new ProcessSpec(command, environment, Path.of("/"), spec.logFile(), spec.maxLogBytes());
    }

    @Override
    public TrafficLimits getTrafficLimits() {
        return limits.traffic();
    }

    @Override
    public void startMonitor(Consumer<LimitExceeded> limitHandler, Consumer<RuntimeException> failureHandler) {
        monitor.startPolling(limitHandler, failureHandler);
    }

    @Override
    public double getUsageShare() {
        return monitor.getUsageShare();
    }

    @Override
    public Map<String, String> createBaseEnvironment() {
        Map<String, String> environment = ProcessSpec.createBaseEnvironment();
        environment.putAll(Map.of("HOME", "/tmp", "TMPDIR", "/tmp", "USER", "engine", "LOGNAME", "engine"));
        return environment;
    }

    @Override
    public void close() {
        monitor.stopPolling();
        namespaces.close();
    }

    private static String formatEnvArguments(Set<String> variables) {
        return "-u PWD"
                + variables.stream().map(name -> " -u " + name).collect(Collectors.joining())
                + variables.stream().map(name -> " ${" + name + "}").collect(Collectors.joining());
    }
}
