package dev.effectcert.cli.selftest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SuiteTest {
    @TempDir
    Path directory;

    @Test
    void shouldReplayScenariosOnlyInShortCases() throws IOException {
        Suite suite =
                createSuite("{engine: build/broken.yaml, outcome: fail, scenarios: [slow-step, crash/after-ack]}");
        Expectation expectation = suite.loadExpectations().getFirst();

        assertThat(suite.listShortCases(expectation, "quick"))
                .allMatch(testCase -> testCase.replay() != null)
                .extracting(TestCase::name)
                .containsExactly("build-broken.slow-step", "build-broken.crash.after-ack");
        assertThat(suite.createWholeCase(expectation, "quick"))
                .isEqualTo(new TestCase(
                        "build-broken",
                        expectation,
                        directory.resolve("build/broken.yaml").toString(),
                        null,
                        "quick",
                        null));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {engine: build/broken.yaml, outcome: fail, reason: lost-effect} | needs both requirement and reason
            {engine: build/broken.yaml, outcome: fail, scenarios: []} | scenarios must not be empty
            {engine: build/broken.yaml, outcome: fail, scenarios: [absent]} | "absent" is not one of [slow-step
            {engine: build/broken.yaml, outcome: fail, scenarios: [slow-step], profile: a.yaml} | only one of
            {engine: reference, outcome: pass}, {engine: reference, outcome: fail} | name of an earlier entry
            {engine: reference, name: ../other, outcome: pass} | name must start with a letter or a digit
            """)
    void shouldRefuseInvalidEntries(String entries, String expectedMessage) throws IOException {
        Suite suite = createSuite(entries);

        assertThatThrownBy(() -> listShortCases(suite))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void shouldAcceptASecondEntryOfOneEngineUnderItsOwnName() throws IOException {
        Suite suite = createSuite("{engine: reference, outcome: pass}, {engine: reference, name: twin, outcome: pass}");

        assertThat(listShortCases(suite)).extracting(TestCase::name).containsExactly("reference", "twin");
    }

    @Test
    void shouldLoadTheSuiteOfTheReleaseCheck() throws IOException {
        assertThat(new Suite(Path.of("../../benchmarks/release-check")).loadExpectations())
                .extracting(Expectation::getName)
                .contains("db-scheduler-asynchronous-commit", "db-scheduler-synchronous-commit");
    }

    @Test
    void shouldRefuseDirectoryWithoutExpectations() {
        assertThatThrownBy(new Suite(directory)::loadExpectations)
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("--suite: no file matches");
    }

    private static List<TestCase> listShortCases(Suite suite) throws IOException {
        List<TestCase> cases = new ArrayList<>();
        for (Expectation expectation : suite.loadExpectations()) {
            cases.addAll(suite.listShortCases(expectation, "quick"));
        }
        return cases;
    }

    private Suite createSuite(String entries) throws IOException {
        Files.copy(
                Path.of("../../engines/reference/engine.yaml"),
                Files.createDirectory(directory.resolve("build")).resolve("broken.yaml"));
        Files.writeString(
                Files.createDirectory(directory.resolve("expectations")).resolve("all.yaml"),
                "engines: [" + entries + "]");
        return new Suite(directory);
    }
}
