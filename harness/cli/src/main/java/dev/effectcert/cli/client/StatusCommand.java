package dev.effectcert.cli.client;

import dev.effectcert.cli.common.EnvironmentException;
import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.lab.api.BuildHistory;
import dev.effectcert.lab.api.LabStatus;
import dev.effectcert.lab.api.RunQuery;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.protocol.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "status", description = "Shows a lab's nodes and recent runs, one run, or the runs of a build.")
public final class StatusCommand extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "RUN_ID|BUILD_DIGEST", description = "Default: the whole lab.")
    @Nullable
    String subject;

    @Option(
            names = "--team",
            paramLabel = "TEAM",
            description = "Lists only this team's runs. Only the admin token reaches other teams.")
    @Nullable
    String team;

    @Option(names = "--limit", paramLabel = "N", description = "The number of runs to list, at most 1000. Default: 20.")
    int limit = 20;

    @Option(names = "--json", description = "Prints the API's JSON.")
    boolean shouldPrintJson;

    @Override
    protected int callLab(LabClient client) throws IOException, InterruptedException {
        if (subject == null) {
            LabStatus lab = client.getLab();
            if (lab.problem() != null) {
                printResult(Map.of("lab", lab), StatusText.formatLab(lab));
                throw new EnvironmentException(lab.problem());
            }
            List<RunStatus> runs =
                    client.listRuns(new RunQuery(team, null, null, null, limit)).runs();
            printResult(
                    Map.of("lab", lab, "runs", runs), StatusText.formatLab(lab) + "\n" + StatusText.formatRuns(runs));
        } else if (subject.startsWith("sha256:")) {
            BuildHistory history = client.getHistory(subject);
            printResult(history, StatusText.formatHistory(history));
        } else {
            RunStatus run = client.getRun(subject);
            printResult(
                    run,
                    StatusText.formatRun(run)
                            + StatusText.formatOtherFailures(
                                    run, client.getHistory(run.submission().buildDigest())));
        }
        return ExitCodes.PASS;
    }

    private void printResult(Object value, String text) {
        System.out.print(shouldPrintJson ? Json.MAPPER.valueToTree(value).toPrettyString() + "\n" : text);
    }
}
