package dev.effectcert.cli.selftest;

import dev.effectcert.cli.common.EngineLocator;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Verdict;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * The result that one test engine must get. Its paths are relative to the directory of its {@link Suite}.
 *
 * @param engine a value of {@code --engine}
 * @param name overrides the name that follows from {@code engine}, so that one engine can have several entries
 * @param upgradeFrom a value of {@code --upgrade-from}
 * @param requirement the requirement that must have {@code reason}; without both, only the outcome is compared
 * @param experiment for a defect that only an experiment shows, the file of that experiment
 * @param scenarios the names of the scenarios that {@code --short} replays, each of which must give the result
 * @param profile the profile file that {@code --short} runs, for a result that needs the races, the load or a trace
 */
record Expectation(
        String engine,
        @Nullable String name,
        @Nullable String upgradeFrom,
        Outcome outcome,
        @Nullable Requirement requirement,
        @Nullable Reason reason,
        @Nullable String experiment,
        @Nullable List<String> scenarios,
        @Nullable String profile) {

    boolean isBuiltIn() {
        return isBuiltIn(engine);
    }

    static boolean isBuiltIn(String build) {
        return build.equals(EngineLocator.REFERENCE) || build.startsWith(EngineLocator.VARIANT_PREFIX);
    }

    /** Defaults to the variant's name, {@code reference}, or the manifest's directory and base name, as in {@code dbos-engine}. */
    String getName() {
        if (name != null) {
            return name;
        }
        if (isBuiltIn()) {
            return engine.substring(engine.indexOf(':') + 1);
        }
        Path manifest = Path.of(engine);
        String baseName = PathUtils.getBaseName(manifest);
        return manifest.getNameCount() == 1 ? baseName : manifest.getName(manifest.getNameCount() - 2) + "-" + baseName;
    }

    boolean matchesVerdict(Verdict verdict) {
        return verdict.outcome() == outcome
                && (requirement == null || verdict.getResult(requirement).reason() == reason);
    }

    /** A provisional violation names no requirement. A repeat in a cell is in no race, and need not be in a branch. */
    boolean isMetBy(Finding violation) {
        return (reason == null ? outcome == Outcome.FAIL : violation.reason() == reason)
                && requirement != Requirement.PARALLEL_BRANCHES
                && (requirement != Requirement.EXCLUSIVE_CLAIM || violation.cell() == null);
    }

    String formatResult() {
        return outcome.getCode()
                + (requirement == null || reason == null ? "" : " " + requirement.getCode() + "/" + reason.getCode());
    }
}
