package dev.effectcert.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.RunEvent.ProgramStarted;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.UnsupportedVersionException;
import dev.effectcert.report.text.Declaration;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The statement in {@code certificate.json}. The signature is detached and covers the file's exact bytes, so that
 * OpenSSL can check it.
 *
 * @param fileDigests the digest of each of {@link RunOutput#SIGNED_FILES}
 * @param declarations null before version 0.5.0
 * @param run the build digest, the seed, the harness version and every setting but environment values and arguments
 */
public record Certificate(
        int formatVersion,
        int rulesVersion,
        Outcome outcome,
        boolean certifying,
        String evidenceDigest,
        Map<String, String> fileDigests,
        @Nullable List<Declaration> declarations,
        List<String> exclusions,
        Verdict.@Nullable DetectionPower detectionPower,
        Verdict.@Nullable LabStalls labStalls,
        @Nullable List<ProgramStarted> programs,
        RunDescription run) {
    static final int FORMAT_VERSION = 1;

    static Certificate create(Verdict verdict, RunDescription run, Map<String, String> fileDigests) {
        return new Certificate(
                FORMAT_VERSION,
                verdict.rulesVersion(),
                verdict.outcome(),
                verdict.certifying(),
                verdict.evidenceDigest(),
                fileDigests,
                Declaration.listDeclarations(run.manifest()),
                Exclusions.listExclusions(verdict, run),
                verdict.detectionPower(),
                verdict.labStalls(),
                verdict.programs(),
                run.redactEnvironment());
    }

    static Certificate decodeJson(byte[] json) throws IOException {
        try {
            JsonNode tree = Json.MAPPER.readTree(json);
            if (tree.path("formatVersion").intValue() != FORMAT_VERSION) {
                throw new UnsupportedVersionException("%s has formatVersion '%s', but only %s is supported"
                        .formatted(RunOutput.CERTIFICATE_FILE, tree.path("formatVersion"), FORMAT_VERSION));
            }
            tree.required("fileDigests");
            return Json.MAPPER.treeToValue(
                    Verdict.resolveRulesVersion(RunOutput.CERTIFICATE_FILE, (ObjectNode) tree), Certificate.class);
        } catch (JsonProcessingException | IllegalArgumentException e) {
            throw new InvalidInputException(RunOutput.CERTIFICATE_FILE + " is malformed: " + e.getMessage(), e);
        }
    }

    /** Ignores {@code exclusions} and the meanings of {@code declarations}, which are prose. Earlier versions redacted less. */
    boolean matchesVerdict(Verdict verdict, RunDescription expectedRun) {
        return rulesVersion == verdict.rulesVersion()
                && outcome == verdict.outcome()
                && certifying == verdict.certifying()
                && Objects.equals(detectionPower, verdict.detectionPower())
                && Objects.equals(labStalls, verdict.labStalls())
                && Objects.equals(programs, verdict.programs())
                && (declarations == null
                        || listValues(declarations)
                                .equals(listValues(Declaration.listDeclarations(expectedRun.manifest()))))
                && expectedRun.redactEnvironment().equals(run.redactEnvironment());
    }

    /** Returns whether this is the pass of a certifying run under today's rules. */
    public boolean certifiesBuild() {
        return outcome == Outcome.PASS && certifying && rulesVersion == Verdict.RULES_VERSION;
    }

    byte[] encodeJson() {
        return (Json.MAPPER.valueToTree(this).toPrettyString() + "\n").getBytes(StandardCharsets.UTF_8);
    }

    private static List<String> listValues(List<Declaration> declarations) {
        return declarations.stream()
                .map(declaration -> declaration.setting() + "=" + declaration.value())
                .toList();
    }
}
