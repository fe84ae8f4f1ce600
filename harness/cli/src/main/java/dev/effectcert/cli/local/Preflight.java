package dev.effectcert.cli.local;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.effectcert.cli.common.EnvironmentException;
import dev.effectcert.experiment.cell.CellCapacity;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.node.FileDescriptors;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.ProfileStrength;
import dev.effectcert.supervisor.Machine;
import dev.effectcert.supervisor.engine.PowerLossProbe;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a local run that cannot fit the machine, before any process starts. The estimates are those of the reference
 * engine, so a heavier engine can pass this check and still run out.
 */
final class Preflight {
    private static final long MIB = 1 << 20;
    private static final long MEMORY_BYTES_PER_HOST = 64 * MIB;
    private static final long MEMORY_BYTES_PER_HARNESS_PROCESS = 192 * MIB;
    private static final long BASE_DISK_BYTES = 256 * MIB;
    // Three replicas, the bundle, and the engine's own record.
    private static final long DISK_BYTES_PER_STEP = 1_000;

    record Resources(long memoryBytes, long diskBytes, long fileDescriptors) {}

    private Preflight() {}

    static Resources measureResources(Path outputDirectory) throws IOException {
        Path existing = outputDirectory.toAbsolutePath();
        while (!Files.exists(existing)) {
            existing = Objects.requireNonNull(existing.getParent());
        }
        UnixOperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);

        return new Resources(
                Machine.CURRENT.measureAvailableBytes(),
                Files.getFileStore(existing).getUsableSpace(),
                system.getMaxFileDescriptorCount());
    }

    /** Without the library, the judge would end a certifying run as {@code runner_blocked}. */
    static void checkClockLibrary(Profile profile, boolean isInstalled) {
        if (!isInstalled && ProfileStrength.isCertifying(profile)) {
            throw new EnvironmentException(
                    "profile %s needs libfaketime for its clock faults; install it (apt-get install libfaketime), or use --profile thorough"
                            .formatted(profile.name()));
        }
    }

    /** The judge would end a certifying run as {@code runner_blocked}. Any other run goes ahead, and states the omission. */
    static void checkPowerLoss(Profile profile, @Nullable String failure, PrintStream warnings) {
        if (failure != null && ProfileStrength.isCertifying(profile)) {
            throw new EnvironmentException(
                    "profile %s needs a loss of power, which this machine cannot stage: %s\n%s Or use --profile thorough."
                            .formatted(profile.name(), failure, PowerLossProbe.REQUIREMENTS));
        }
        if (failure != null) {
            warnings.println("warning: this run does not cover a loss of power: " + failure);
        }
    }

    static void checkResources(Profile profile, LabSize size, Resources available) {
        int processCount = size.shardCount() * LabConfig.WITNESSES_PER_SHARD + size.agentCount() + 1;

        long memoryBytes = size.agentCount() * CellCapacity.MIN_BYTES_PER_CELL
                + profile.hosts() * MEMORY_BYTES_PER_HOST
                + processCount * MEMORY_BYTES_PER_HARNESS_PROCESS;
        long diskBytes = BASE_DISK_BYTES + profile.steps() * DISK_BYTES_PER_STEP;
        long fileDescriptors = FileDescriptors.countRequired(Math.ceilDiv(profile.hosts(), size.agentCount()));
        List<String> problems = new ArrayList<>();
        if (available.memoryBytes() < memoryBytes) {
            problems.add("memory: %s hosts%s and %s harness processes need %s MiB, but %s MiB is available"
                    .formatted(
                            profile.hosts(),
                            ", one cell on each agent",
                            processCount,
                            memoryBytes / MIB,
                            available.memoryBytes() / MIB));
        }
        if (available.diskBytes() < diskBytes) {
            problems.add("disk: %s effects need %s MiB, but the file system of --output has %s MiB free"
                    .formatted(profile.steps(), diskBytes / MIB, available.diskBytes() / MIB));
        }
        if (available.fileDescriptors() < fileDescriptors) {
            problems.add("file descriptors: an agent needs %s, but the limit (ulimit -Hn) is %s"
                    .formatted(fileDescriptors, available.fileDescriptors()));
        }
        if (!problems.isEmpty()) {
            throw new EnvironmentException("profile %s does not fit this machine%s\n  %s"
                    .formatted(
                            profile.name(),
                            size.isSmall() ? "" : "; --profile quick needs far less",
                            String.join("\n  ", problems)));
        }
    }
}
