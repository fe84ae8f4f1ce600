package dev.effectcert.cli;

import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.common.PlanOptions;
import dev.effectcert.cli.daemon.LabNodes;
import dev.effectcert.cli.daemon.NodeProcesses;
import dev.effectcert.cli.local.LabSize;
import dev.effectcert.cli.local.LocalRun;
import dev.effectcert.cli.terminal.RunSummary;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.lab.config.LabFile;
import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.plan.Plan;
import dev.effectcert.report.SigningKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs the first phases of a quick run with every node in this JVM, then judges it, so that the build can
 * record the classes of all roles in one AOT cache.
 */
public final class AotTraining {
    private static final String FIRST_OMITTED_STAGE = "scenarios";

    private AotTraining() {}

    /** The only argument is the run's output directory. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        PlanOptions options = PlanOptions.of("reference", "quick", 1);
        Plan plan = options.createPlan();
        Path outputDirectory = Path.of(arguments[0]);
        LocalRun run =
                new LocalRun("training", options, plan, LabSize.chooseSize(plan, 1, null, null), outputDirectory);
        RunResult result = run.executeRun(SigningKey.generate(), NodeThreads::new, progress -> {
            if (progress.stage().equals(FIRST_OMITTED_STAGE)) {
                run.cancelRun();
            }
        });
        System.out.print(RunSummary.formatSummary(result, outputDirectory));
        System.exit(ExitCodes.PASS);
    }

    private static final class NodeThreads implements LabNodes {
        private final ExecutorService threads = Executors.newCachedThreadPool();
        private final LabFile lab;

        NodeThreads(LabFile lab) {
            this.lab = lab;
        }

        @Override
        public void startNodes() {
            for (NodeConfig node : lab.config().listNodes()) {
                threads.execute(() -> Main.executeCommand(
                        Main.createCommandLine(),
                        NodeProcesses.listArguments(lab, node).toArray(String[]::new)));
            }
        }

        @Override
        public void awaitListening() {
            // The coordinator retries its calls until the nodes listen.
        }

        @Override
        public void close() {
            threads.shutdownNow();
        }
    }
}
