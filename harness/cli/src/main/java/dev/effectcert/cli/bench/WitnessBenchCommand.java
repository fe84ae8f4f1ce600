package dev.effectcert.cli.bench;

import dev.effectcert.bench.LoadResult;
import dev.effectcert.bench.LoadSpec;
import dev.effectcert.bench.ReplicaFault;
import dev.effectcert.bench.WitnessBenchmark;
import dev.effectcert.bench.Workload;
import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.local.LabSize;
import dev.effectcert.cli.local.LocalLab;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.config.LabFile;
import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.lab.credentials.CredentialFiles;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

@Command(
        name = "witness",
        description =
                "Sends one effect per HTTP request through a gateway to witness processes, and checks that the sealed evidence holds each exactly once.")
final class WitnessBenchCommand implements Callable<Integer> {
    @ParentCommand
    BenchCommand parent = new BenchCommand();

    @Mixin
    LoadOptions load = new LoadOptions();

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "Witness shards. Default: 2, or all of those in --config.")
    @Nullable
    Integer shardCount;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "Use the running witness nodes of this lab, and delete the evidence from them afterwards.")
    @Nullable
    Path configFile;

    @Option(
            names = "--name",
            paramLabel = "AGENT",
            description = "The agent of --config whose certificate to present. Default: the first.")
    @Nullable
    String agentName;

    @Mixin
    WorkDirectoryOption workDirectory = new WorkDirectoryOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
        LoadSpec spec = load.createSpec();
        Workload workload = load.createWorkload();
        parent.printResult(
                configFile == null ? measureLocalNodes(spec, workload) : measureLab(spec, workload, configFile));
        return ExitCodes.PASS;
    }

    private LoadResult measureLocalNodes(LoadSpec spec, Workload workload) throws IOException, InterruptedException {
        LabSize size = new LabSize(selectShardCount(2, LabSize.MAX_SHARDS), 1, spec.laneCount(), false);
        return workDirectory.runTask(directory -> {
            try (LocalLab lab = new LocalLab(directory, directory, size)) {
                LabConfig config = lab.startDaemons();
                lab.awaitListening();
                return new WitnessBenchmark(
                                config.listShardAddresses(), lab.getCredentials(), lab.listFirstShardProcesses())
                        .measureLoad(workload, spec, directory);
            }
        });
    }

    private LoadResult measureLab(LoadSpec spec, Workload workload, Path file)
            throws IOException, InterruptedException {
        new FieldChecks("bench")
                .require(spec.fault() == ReplicaFault.NONE, "--fault", "cannot be combined with --config");
        LabFile lab = LabFile.loadFile(file);
        List<NodeConfig.Agent> agents = lab.config().agents();
        NodeConfig agent = agentName == null ? agents.getFirst() : lab.selectNode(agents, agentName);
        List<List<Address>> shards = lab.config().listShardAddresses();
        WitnessBenchmark benchmark = new WitnessBenchmark(
                shards.subList(0, selectShardCount(shards.size(), shards.size())),
                new CredentialFiles(lab).loadCredentials(agent),
                List.of());
        return workDirectory.runTask(directory -> benchmark.measureLoad(workload, spec, directory));
    }

    private int selectShardCount(int defaultCount, int maxCount) {
        int count = Objects.requireNonNullElse(shardCount, defaultCount);
        new FieldChecks("bench").requireRange("--shards", count, 1, maxCount);
        return count;
    }
}
