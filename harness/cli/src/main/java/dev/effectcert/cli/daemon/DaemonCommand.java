package dev.effectcert.cli.daemon;

import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.common.Installation;
import dev.effectcert.lab.config.LabFile;
import dev.effectcert.lab.daemon.AgentDaemon;
import dev.effectcert.lab.daemon.CoordinatorDaemon;
import dev.effectcert.lab.daemon.WitnessDaemon;
import dev.effectcert.supervisor.task.SessionWeight;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node of a lab until the process receives a signal. */
public abstract sealed class DaemonCommand implements Callable<Integer> {
    @Option(names = "--name", required = true, paramLabel = "NAME", description = "The node's name in the config file.")
    String name = "";

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The lab config file.")
    Path configFile = Path.of("");

    abstract void runDaemon(LabFile lab) throws IOException, InterruptedException;

    @Override
    public Integer call() throws IOException, InterruptedException {
        runDaemon(LabFile.loadFile(configFile));
        return ExitCodes.PASS;
    }

    @Command(name = "witness", description = "Runs one witness node of a lab until it is stopped.")
    public static final class Witness extends DaemonCommand {
        @Override
        void runDaemon(LabFile lab) throws IOException, InterruptedException {
            SessionWeight.raiseWeight(SessionWeight.SERVER_WEIGHT);
            WitnessDaemon.runDaemon(lab, name);
        }
    }

    @Command(name = "agent", description = "Runs one agent of a lab until it is stopped.")
    public static final class Agent extends DaemonCommand {
        @Override
        void runDaemon(LabFile lab) throws IOException, InterruptedException {
            // The kernel splits this between the processors, so on each the agent outweighs a host.
            SessionWeight.raiseWeight(2 * Runtime.getRuntime().availableProcessors());
            AgentDaemon.runDaemon(lab, name, Installation.getVersion());
        }
    }

    @Command(
            name = "coordinator",
            description = "Runs one coordinator of a lab, active or standby, until it is stopped.")
    public static final class Coordinator extends DaemonCommand {
        @Override
        void runDaemon(LabFile lab) throws IOException, InterruptedException {
            CoordinatorDaemon.runDaemon(lab, name, Installation.getVersion());
        }
    }
}
