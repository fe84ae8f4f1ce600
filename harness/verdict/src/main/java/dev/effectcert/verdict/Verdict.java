package dev.effectcert.verdict;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.event.RunEvent.ProgramStarted;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.UnsupportedVersionException;
import dev.effectcert.protocol.manifest.Guarantee;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code verdict.json}.
 *
 * @param rulesVersion the rules that judged the evidence
 * @param summary one line that gives the outcome, the guarantee and the causes
 * @param certifying false if the profile is weaker than {@code certification}
 * @param profile the profile's name
 * @param experiments those that the listed findings name, by id; null if there are none
 * @param detectionPower null if the evidence was not judged, or judged by rules before version 3; so are {@code labStalls} and {@code programs}
 * @param programs the distinct files that were started as hosts and services, sorted
 */
public record Verdict(
        int formatVersion,
        int rulesVersion,
        Outcome outcome,
        Guarantee guarantee,
        String summary,
        boolean certifying,
        String runId,
        Engine engine,
        String harnessVersion,
        String profile,
        long seed,
        String buildDigest,
        String scheduleDigest,
        String evidenceDigest,
        List<RequirementResult> requirements,
        @Nullable Map<String, Experiment> experiments,
        Counts counts,
        Coverage coverage,
        @Nullable DetectionPower detectionPower,
        @Nullable LabStalls labStalls,
        @Nullable List<ProgramStarted> programs,
        RunTimings timings) {

    public static final int FORMAT_VERSION = 1;

    /** Raise it, with the bundle format, when released evidence would get a verdict that differs in more than its prose. */
    public static final int RULES_VERSION = 6;

    private static final String RULES_VERSION_FIELD = "rulesVersion";

    public record Engine(String name, @Nullable String version) {}

    /**
     * The size of the run. Canaries and control races are not counted, and cells only in {@code experiments}.
     *
     * @param hosts as planned, like {@code workflows} and {@code steps}
     * @param effects the distinct delivery ids of each step, summed
     * @param experiments the distinct experiments that landed
     */
    public record Counts(
            int hosts,
            int workflows,
            int steps,
            long effects,
            long attempts,
            int provenRaces,
            int maxProvenWidth,
            int experiments) {
        /** Creates the counts of a deployment that ran no experiment. */
        public Counts(
                int hosts, int workflows, int steps, long effects, long attempts, int provenRaces, int maxProvenWidth) {
            this(hosts, workflows, steps, effects, attempts, provenRaces, maxProvenWidth, 0);
        }
    }

    /**
     * What the judge makes of a synthetic duplicate that is added to a sample of the run's own steps.
     *
     * @param concurrent a duplicate beside the original execution
     * @param afterTakeover a duplicate one takeover later
     * @param afterCompletion a duplicate after the workflow was reported complete
     */
    public record DetectionPower(Shares concurrent, Shares afterTakeover, Shares afterCompletion) {
        /** Shares of the sample, from 0 to 1. All are 0 if no step could be sampled. */
        public record Shares(double fail, double blocked, double pass) {}
    }

    /** The stalls of the harness's agents, and their waits for the witness, in the task that they delayed most. {@code longestMs} is that of all tasks. */
    public record LabStalls(int count, long totalMs, long longestMs) {}

    /**
     * The durations of the run.
     *
     * @param totalMs not derived from the evidence: 0 until {@link #withTotalMs} sets it
     * @param quietWindowMs includes the {@code redeliveryHorizon} that follows the closing workflows
     * @param harnessMs {@code totalMs} less {@code quietWindowMs}, and at least 0
     */
    public record RunTimings(long totalMs, long quietWindowMs, long harnessMs) {}

    /**
     * Parses {@code verdict.json}.
     *
     * @throws InvalidInputException if {@code json} is malformed or has an unknown format or rules version
     */
    public static Verdict decodeJson(byte[] json) {
        try {
            JsonNode tree = Json.MAPPER.readTree(json);
            JsonNode version = tree.path("formatVersion");
            if (version.intValue() != FORMAT_VERSION) {
                throw new UnsupportedVersionException(
                        "verdict: formatVersion is '%s', but this harness reads only version %s"
                                .formatted(version, FORMAT_VERSION));
            }
            return Json.MAPPER.treeToValue(resolveRulesVersion("verdict", (ObjectNode) tree), Verdict.class);
        } catch (IOException e) {
            throw new InvalidInputException("verdict: malformed JSON: " + e.getMessage(), e);
        }
    }

    /**
     * Sets an absent {@code rulesVersion} of {@code document} to 1, the version that did not write the field.
     *
     * @throws UnsupportedVersionException naming {@code source}, if this harness does not know the version
     */
    public static ObjectNode resolveRulesVersion(String source, ObjectNode document) {
        document.putIfAbsent(RULES_VERSION_FIELD, IntNode.valueOf(1));
        JsonNode version = document.path(RULES_VERSION_FIELD);
        if (version.intValue() < 1 || version.intValue() > RULES_VERSION) {
            throw new UnsupportedVersionException("%s has rulesVersion %s, but this harness knows only versions 1 to %s"
                    .formatted(source, version, RULES_VERSION));
        }
        return document;
    }

    /** Returns the bytes of {@code verdict.json}, which are equal for equal verdicts. */
    public byte[] encodeJson() {
        JsonNode tree = Json.MAPPER.valueToTree(this);
        return (tree.toPrettyString() + "\n").getBytes(StandardCharsets.UTF_8);
    }

    /** To reproduce a stored verdict, judge its evidence and pass the stored {@code totalMs}. */
    public Verdict withTotalMs(long totalMs) {
        long quietWindowMs = timings.quietWindowMs();
        return new Verdict(
                formatVersion,
                rulesVersion,
                outcome,
                guarantee,
                summary,
                certifying,
                runId,
                engine,
                harnessVersion,
                profile,
                seed,
                buildDigest,
                scheduleDigest,
                evidenceDigest,
                requirements,
                experiments,
                counts,
                coverage,
                detectionPower,
                labStalls,
                programs,
                new RunTimings(totalMs, quietWindowMs, Math.max(0, totalMs - quietWindowMs)));
    }

    /** {@code verdict.json} contains the result, but it is never read from there, so a verdict of any release has one. */
    @JsonProperty(value = "diagnosis", access = JsonProperty.Access.READ_ONLY)
    public Diagnosis diagnoseResults() {
        return Diagnosis.diagnoseResults(requirements, coverage);
    }

    public Optional<Experiment> findExperiment(Finding finding) {
        return Optional.ofNullable(
                experiments == null || finding.experiment() == null ? null : experiments.get(finding.experiment()));
    }

    public RequirementResult getResult(Requirement requirement) {
        return requirements.stream()
                .filter(result -> result.id() == requirement)
                .findFirst()
                .orElseThrow();
    }
}
