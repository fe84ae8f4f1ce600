package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.classifier.RepeatClassifier;
import dev.effectcert.verdict.history.Completeness;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepReader;
import dev.effectcert.verdict.result.RetainedFinding;
import dev.effectcert.verdict.result.Retention;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Finds the violations that one deployment can show before its quiet window: those of repeats and of ids. */
public final class ViolationFinder {
    private static final int MAX_STEP_COUNT = 10_000;

    private ViolationFinder() {}

    /** Lists the final violations of the first steps that have more than one attempt or an id that another step may have. */
    public static List<Finding> listViolations(EvidenceSource source, RunHistory history, Completeness completeness) {
        int[] steps = history
                .steps()
                .selectNontrivialSteps()
                .get(0, history.plan().getStepCount())
                .stream()
                .filter(step -> !Closing.runsOnFakedMonotonicClocks(history, step))
                .limit(MAX_STEP_COUNT)
                .toArray();
        RepeatClassifier repeats = new RepeatClassifier(history);
        StableIdentityChecker identities = new StableIdentityChecker(new EffectCounter(history));
        Finality finality = new Finality(history, completeness, List.of());
        List<RetainedFinding> findings = new ArrayList<>();
        new StepReader(source, history, IntStream.of(steps), StepReader.BATCH_RECORD_LIMIT)
                .readSteps(steps.length, Function.identity(), step -> {
                    Optional<Finding> repeat = repeats.classifyStep(step);
                    repeat.ifPresent(finding ->
                            findings.add(finality.classifyFinding(Requirement.SINGLE_EFFECT, finding, step)));
                    identities.checkStep(
                            step,
                            repeat,
                            finding ->
                                    findings.add(finality.classifyFinding(Requirement.STABLE_IDENTITY, finding, step)));
                });
        return findings.stream()
                .filter(retained -> retained.retention() == Retention.COUNTED)
                .map(RetainedFinding::finding)
                .filter(finding -> finding.reason().getStatus() == Status.UNMET)
                .toList();
    }
}
