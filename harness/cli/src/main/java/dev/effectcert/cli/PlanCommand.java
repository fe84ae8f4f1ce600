package dev.effectcert.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.common.PlanOptions;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.Json;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "plan", description = "Prints the race and fault schedule of a seed as JSON, and starts no process.")
final class PlanCommand implements Callable<Integer> {
    @Mixin
    PlanOptions options = new PlanOptions();

    @Override
    public Integer call() throws IOException {
        Plan plan = options.createPlan();
        ObjectNode document = Json.MAPPER
                .createObjectNode()
                .put("seed", options.getSeed())
                .put("buildDigest", options.computeBuildDigest(plan.getManifest()))
                .put("scheduleDigest", plan.computeScheduleDigest())
                .put("certifying", plan.isCertifying());
        document.setAll(Json.MAPPER.<ObjectNode>valueToTree(plan.getSchedule()));
        System.out.println(document.toPrettyString());
        return ExitCodes.PASS;
    }
}
