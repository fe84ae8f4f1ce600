package dev.effectcert.cli.client;

import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.lab.client.LabClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "cancel",
        description = "Removes a run from a lab's queue, or aborts it. The evidence of an aborted run is still judged.")
public final class CancelCommand extends ClientCommand {
    @Parameters(
            paramLabel = "RUN_ID",
            description = "The run to cancel. If the lab has repeated it, its last rerun is cancelled.")
    String runId = "";

    @Override
    protected int callLab(LabClient client) throws IOException, InterruptedException {
        System.out.print(StatusText.formatRun(client.cancelRun(runId)));
        return ExitCodes.PASS;
    }
}
