package dev.effectcert.cli.selftest;

import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.config.YamlFiles;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result that one test engine must get.
 *
 * @param engine a value of {@code --engine}
 * @param requirement the requirement that must have {@code reason}; both are absent for a pass
 * @param experiment for a defect that only an experiment shows, the file of that experiment, relative to {@code selftest/}
 */
record Expectation(
        String engine,
        Outcome outcome,
        @Nullable Requirement requirement,
        @Nullable Reason reason,
        @Nullable String experiment) {
    private record ExpectationFile(List<Expectation> engines) {}

    /** Returns the entries of every {@code *.yaml} file in {@code directory}, in the order of the file names. */
    static List<Expectation> loadDirectory(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(".yaml"))
                    .sorted()
                    .flatMap(file -> loadFile(file).stream())
                    .toList();
        }
    }

    private static List<Expectation> loadFile(Path file) {
        List<Expectation> expectations = YamlFiles.bindTree(
                        file.toString(), YamlFiles.readTree(file), ExpectationFile.class)
                .engines();
        FieldChecks checks = new FieldChecks(file.toString());
        checks.require(!expectations.isEmpty(), "engines", "must have at least one entry");
        for (Expectation expectation : expectations) {
            checks.require(
                    expectation.outcome == Outcome.PASS
                            || (expectation.requirement != null && expectation.reason != null),
                    expectation.engine,
                    "requirement and reason are required unless the outcome is pass");
        }
        return expectations;
    }

    /** Returns the variant's name, or {@code reference}. */
    String getName() {
        return engine.substring(engine.indexOf(':') + 1);
    }

    boolean matchesVerdict(Verdict verdict) {
        return verdict.outcome() == outcome
                && (requirement == null || verdict.getResult(requirement).reason() == reason);
    }

    /** A provisional violation names no requirement. A repeat in a cell is in no race, and need not be in a branch. */
    boolean isMetBy(Finding violation) {
        return violation.reason() == reason
                && requirement != Requirement.PARALLEL_BRANCHES
                && (requirement != Requirement.EXCLUSIVE_CLAIM || violation.cell() == null);
    }

    String formatResult() {
        return outcome.getCode()
                + (requirement == null || reason == null ? "" : " " + requirement.getCode() + "/" + reason.getCode());
    }
}
