package dev.effectcert.system;

import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a variant's hosts wrote in their private logs. Only the plan comes from the evidence. */
final class GroundTruth {
    private static final Pattern FILE_NAME = Pattern.compile("ground-truth-(\\d+)-(\\d+)\\.jsonl");

    record Request(int step, Sender sender, String logicalId, String deliveryId, String executionId) {}

    private record Line(Sender sender, JsonNode fields) {
        String getText(String field) {
            return fields.get(field).asText();
        }
    }

    final Map<Request, Integer> sendCounts = new HashMap<>();
    final Map<Request, Integer> ackCounts = new HashMap<>();
    final Map<Integer, Set<String>> claimedIdsByStep = new HashMap<>();
    final Map<Integer, Set<String>> releasedIdsByStep = new HashMap<>();
    /** The steps of workflows that a host reported complete, except those that it reported abandoned. */
    final Set<Integer> completedSteps = new HashSet<>();

    private final Map<String, Integer> stepsByToken = new HashMap<>();
    private final Map<String, Integer> stepsByDispatchId = new HashMap<>();
    private final Function<String, PlannedWorkflow> workflowsById;

    GroundTruth(Path logDirectory, Plan plan) throws IOException {
        this(logDirectory, "host-", id -> plan.getWorkflows().get(Integer.parseInt(id.replace("workflow-", ""))));
    }

    GroundTruth(Path logDirectory, CellEvidence cell) throws IOException {
        this(
                logDirectory,
                "cell-" + cell.getCell() + "-",
                cell.getPlan().getWorkflows().stream()
                                .collect(Collectors.toMap(
                                        workflow -> cell.getWorkflowId(workflow.index()), Function.identity()))::get);
    }

    private GroundTruth(Path logDirectory, String directoryPrefix, Function<String, PlannedWorkflow> workflowsById)
            throws IOException {
        this.workflowsById = workflowsById;
        List<Line> lines = readLines(logDirectory, directoryPrefix);
        lines.stream().filter(line -> line.getText("event").equals("start")).forEach(this::addStart);
        for (Line line : lines) {
            switch (line.getText("event")) {
                case "send" -> sendCounts.merge(parseRequest(line), 1, Integer::sum);
                case "ack" -> ackCounts.merge(parseRequest(line), 1, Integer::sum);
                case "dispatch" ->
                    stepsByDispatchId.put(
                            line.getText("dispatchId"), getWorkflow(line).firstStep());
                case "claim" -> addLogicalId(claimedIdsByStep, line);
                case "release" -> addLogicalId(releasedIdsByStep, line);
                case "completion" -> addCompletion(line);
                default -> {}
            }
        }
    }

    private static List<Line> readLines(Path logDirectory, String directoryPrefix) throws IOException {
        List<Line> lines = new ArrayList<>();
        try (Stream<Path> files = Files.walk(logDirectory)) {
            for (Path file : files.toList()) {
                Matcher name = FILE_NAME.matcher(file.getFileName().toString());
                if (name.matches() && file.getParent().getFileName().toString().startsWith(directoryPrefix)) {
                    Sender sender = new Sender(Integer.parseInt(name.group(1)), Integer.parseInt(name.group(2)));
                    String text = Files.readString(file);
                    // SIGKILL can end a write between two pages, and then what the line announces never happened.
                    for (String line : text.substring(0, text.lastIndexOf('\n') + 1)
                            .lines()
                            .toList()) {
                        lines.add(new Line(sender, Json.MAPPER.readTree(line)));
                    }
                }
            }
        }
        return lines;
    }

    private void addStart(Line line) {
        int step = getWorkflow(line).firstStep();
        for (JsonNode token : line.fields().get("stepTokens")) {
            stepsByToken.put(token.asText(), step++);
        }
    }

    private void addLogicalId(Map<Integer, Set<String>> idsByStep, Line line) {
        idsByStep
                .computeIfAbsent(stepsByDispatchId.get(line.getText("dispatchId")), _ -> new HashSet<>())
                .add(line.getText("logicalId"));
    }

    private void addCompletion(Line line) {
        PlannedWorkflow workflow = getWorkflow(line);
        for (int index = 0; index < workflow.stepCount(); index++) {
            completedSteps.add(workflow.firstStep() + index);
        }
        line.fields()
                .path("abandonedSteps")
                .forEach(index -> completedSteps.remove(workflow.firstStep() + index.asInt()));
    }

    private PlannedWorkflow getWorkflow(Line line) {
        return workflowsById.apply(line.getText("workflowId"));
    }

    private Request parseRequest(Line line) {
        return new Request(
                stepsByToken.get(line.getText("stepToken")),
                line.sender(),
                line.getText("logicalId"),
                line.getText("deliveryId"),
                line.getText("executionId"));
    }
}
