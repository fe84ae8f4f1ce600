package dev.effectcert.evidence;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.effectcert.plan.BudgetedSelection;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.UpgradeExperiments;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.secret.SecretPatterns;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that is fixed before a run starts. The registry stores it whole, and the bundle redacted.
 *
 * @param runId letters, digits and hyphens
 * @param laneCount the number of independent writers in each gateway; each has one stream on every shard
 * @param upgradeFrom the build from which the upgrade experiments start; null for none
 * @param replay the only required experiment of a run that has no main deployment
 * @param replayBatch the batch in which {@code replay} runs, or null if it runs alone
 * @param cellAgentCount only in data of earlier releases: how many of the agents, the last ones, held only cells
 * @param task null unless this describes one task of a run
 * @param sharedNetworkCause why the hosts and services share the machine's network and files; null if each has namespaces
 * @param earlierFindings what earlier runs of the build had left undecided when this one started; null if nothing
 */
public record RunDescription(
        String runId,
        String harnessVersion,
        String buildDigest,
        long seed,
        Manifest manifest,
        @Nullable PreviousBuild upgradeFrom,
        Profile profile,
        int agentCount,
        int laneCount,
        int shardCount,
        @Nullable Experiment replay,
        @Nullable List<Experiment> replayBatch,
        @Nullable Integer cellAgentCount,
        @Nullable Task task,
        @Nullable String sharedNetworkCause,
        @Nullable List<String> earlierFindings) {

    /** The index of the agent that runs the services of a main deployment. */
    public static final int SERVICE_AGENT = 0;

    /**
     * One deployment with its own streams, quiet window and seal: the main deployment, or the cell with its {@code number}.
     *
     * @param hasServiceAgent whether agent 0 has only the services, and no hosts
     */
    public record Task(
            int number,
            boolean hasMainDeployment,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasServiceAgent) {}

    /** Describes a run with a main deployment on {@code agentCount} agents. */
    public RunDescription(
            String runId,
            String harnessVersion,
            String buildDigest,
            long seed,
            Manifest manifest,
            Profile profile,
            int agentCount,
            int laneCount,
            int shardCount) {
        this(
                runId,
                harnessVersion,
                buildDigest,
                seed,
                manifest,
                null,
                profile,
                agentCount,
                laneCount,
                shardCount,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    public RunDescription withUpgradeFrom(@Nullable PreviousBuild build) {
        ObjectNode tree = Json.MAPPER.valueToTree(this);
        return Json.MAPPER.convertValue(tree.set("upgradeFrom", Json.MAPPER.valueToTree(build)), RunDescription.class);
    }

    public RunDescription withEarlierFindings(List<String> findings) {
        ObjectNode tree = Json.MAPPER.valueToTree(this);
        return findings.isEmpty()
                ? this
                : Json.MAPPER.convertValue(
                        tree.set("earlierFindings", Json.MAPPER.valueToTree(findings)), RunDescription.class);
    }

    /** A pass needs all of these under any profile, since the certificate names both builds. */
    public List<Experiment> listUpgradeExperiments() {
        return upgradeFrom == null || replay != null
                ? List.of()
                : UpgradeExperiments.listExperiments(manifest, upgradeFrom.capabilities());
    }

    /** Returns the experiments that the profile's budget selects beside {@code scenarios}. Empty without a budget, and for a replay. */
    public Optional<BudgetedSelection> selectWithinBudget(Collection<Scenario> scenarios) {
        return replay == null ? BudgetedSelection.create(seed, profile, manifest, scenarios) : Optional.empty();
    }

    public RunDescription withReplay(@Nullable Experiment experiment) {
        return withReplay(experiment, null);
    }

    public RunDescription withReplay(@Nullable Experiment experiment, @Nullable List<Experiment> batch) {
        return new RunDescription(
                runId,
                harnessVersion,
                buildDigest,
                seed,
                manifest,
                upgradeFrom,
                profile,
                agentCount,
                laneCount,
                shardCount,
                experiment,
                batch,
                cellAgentCount,
                task,
                sharedNetworkCause,
                earlierFindings);
    }

    /** Describes a task of this run. It is recorded like a run of its own, whose agents are the task's members. */
    public RunDescription describeTask(int number, int memberCount, boolean hasMainDeployment) {
        return describeTask(new Task(number, hasMainDeployment, false), memberCount);
    }

    public RunDescription describeTask(Task newTask, int memberCount) {
        return new RunDescription(
                formatTaskRunId(runId, newTask.number()),
                harnessVersion,
                buildDigest,
                seed,
                manifest,
                upgradeFrom,
                profile,
                memberCount,
                newTask.hasMainDeployment() ? laneCount : 1,
                shardCount,
                replay,
                replayBatch,
                null,
                newTask,
                sharedNetworkCause,
                null);
    }

    /** Returns the id under which the witness stores the streams of a task. */
    public static String formatTaskRunId(String runId, int taskNumber) {
        return runId + "-t" + taskNumber;
    }

    /** Returns the name of a task's directory within {@code evidence/} and {@code logs/}. */
    public static String formatTaskDirectory(int taskNumber) {
        return "task-" + taskNumber;
    }

    public @Nullable Integer findTaskNumber() {
        return task == null ? null : task.number();
    }

    /** Returns false for a replay, and for a task of cells. */
    public boolean hasMainDeployment() {
        return task == null ? replay == null : task.hasMainDeployment();
    }

    public RunDescription withSharedNetwork(@Nullable String cause) {
        return new RunDescription(
                runId,
                harnessVersion,
                buildDigest,
                seed,
                manifest,
                upgradeFrom,
                profile,
                agentCount,
                laneCount,
                shardCount,
                replay,
                replayBatch,
                cellAgentCount,
                task,
                cause,
                earlierFindings);
    }

    /** Draws the plan for a run that starts now. A recorded run has {@link EvidenceSource#getPlan}. */
    public Plan createPlan() {
        return replay == null
                ? Plan.create(seed, profile, manifest)
                : Plan.createForReplay(seed, profile, manifest, replay);
    }

    /** Returns a copy for publication, without the manifest's environment values and the arguments of its commands. */
    public RunDescription redactEnvironment() {
        JsonNode tree = Json.MAPPER.valueToTree(this);
        for (JsonNode environment : findEngineValues(tree, "environment")) {
            environment.properties().forEach(variable -> variable.setValue(TextNode.valueOf(SecretPatterns.REDACTED)));
        }
        for (String key : List.of("command", "readinessCommand", "arguments")) {
            for (JsonNode value : findEngineValues(tree, key)) {
                if (value instanceof ArrayNode command) {
                    List<String> words =
                            command.valueStream().map(JsonNode::asText).toList();
                    List<String> arguments = key.equals("arguments")
                            ? SecretPatterns.redactArguments(words)
                            : SecretPatterns.redactCommand(words);
                    command.removeAll();
                    arguments.forEach(command::add);
                }
            }
        }
        if (tree.path("upgradeFrom") instanceof ObjectNode previousBuild) {
            previousBuild.put("directory", "");
        }
        return Json.MAPPER.convertValue(tree, RunDescription.class);
    }

    private static List<JsonNode> findEngineValues(JsonNode run, String key) {
        return Stream.of("manifest", "upgradeFrom")
                .flatMap(field -> run.path(field).findValues(key).stream())
                .toList();
    }

    /** Returns the agent that runs host group {@code group}. */
    public int getAgentOfGroup(int group) {
        return selectAgent(group, agentCount, hasServiceAgent());
    }

    private boolean hasServiceAgent() {
        return task != null && task.hasServiceAgent();
    }

    /** Returns the agent that applies {@code fault} of the main deployment. Those of services are anchored in group 0. */
    public int getAgentOfFault(Fault fault) {
        return hasServiceAgent() && fault.role().targetsServices() ? SERVICE_AGENT : getAgentOfGroup(fault.group());
    }

    public static int selectAgent(int group, int agentCount, boolean hasServiceAgent) {
        return hasServiceAgent ? 1 + group % (agentCount - 1) : group % agentCount;
    }

    /** Lists every stream of the run, so that registering the run registers its streams before any ack. */
    public List<StreamId> listStreams() {
        List<StreamId> streams = new ArrayList<>();
        for (int agent = 0; agent < agentCount; agent++) {
            for (int lane = 0; lane < laneCount; lane++) {
                for (int shard = 0; shard < shardCount; shard++) {
                    streams.add(new StreamId(agent, lane, shard));
                }
            }
        }
        return List.copyOf(streams);
    }
}
