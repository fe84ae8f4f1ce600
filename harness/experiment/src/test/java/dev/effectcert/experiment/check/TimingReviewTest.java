package dev.effectcert.experiment.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimingReviewTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # ownership | takeoverTimeout | after a crash | after a pause | problem | declaration
            lease      | 2s | 3000  | 3100  |                             | takeoverTimeout: 2s
            lease      | 5s | 3000  | 3100  | takeoverTimeout is 5s       | takeoverTimeout: FILL_IN
            lease      |    | 3000  | 3100  | is not declared             | takeoverTimeout: FILL_IN
            lease      | 2s | 30000 | 31000 | recoveryDeadline is 10s     | recoveryDeadline: FILL_IN
            lease      | 2s | 50    |       | is ownership: connection    | ownership: connection
            connection | 2s | 50    |       |                             | ownership: connection
            connection | 2s | 3000  | 3100  | is ownership: lease         | ownership: lease timings: takeoverTimeout: FILL_IN
            lease      | 2s |       |       | No host took over           | takeoverTimeout: FILL_IN # omit it
            lease      |    |       |       |                             | timings: recoveryDeadline
            """)
    void shouldCorrectOnlyTheContradictedTiming(
            String ownership,
            @Nullable String takeoverTimeout,
            @Nullable Integer crashTakeoverMs,
            @Nullable Integer pauseTakeoverMs,
            @Nullable String expectedProblem,
            String expectedDeclaration)
            throws IOException {
        TimingReview review = createReview(formatDeclaration(ownership, takeoverTimeout));

        reviewTakeovers(review, crashTakeoverMs, pauseTakeoverMs);

        if (expectedProblem == null) {
            assertThat(review.drainProblems()).isEmpty();
        } else {
            assertThat(review.drainProblems()).singleElement().asString().contains(expectedProblem);
        }
        assertThat(review.formatDeclaration()).containsIgnoringWhitespaces(expectedDeclaration);
        // The team fills in the values of its engine's configuration.
        TimingReview corrected = createReview(review.formatDeclaration()
                .replaceAll("takeoverTimeout: FILL_IN # omit.*", "")
                .replace("takeoverTimeout: FILL_IN", "takeoverTimeout: 2s")
                .replace("recoveryDeadline: FILL_IN", "recoveryDeadline: 1m"));
        reviewTakeovers(corrected, crashTakeoverMs, pauseTakeoverMs);
        assertThat(corrected.drainProblems()).isEmpty();
    }

    /** The lease is 3 s, and the engine scans for expired ones every 15 s. */
    @Test
    void shouldPrintNoLeaseThatIsDerivedFromTheTimeToATakeover() throws IOException {
        TimingReview review = createReview(formatDeclaration("lease", null).replace("10s", "25s"));

        reviewTakeovers(review, 13_000, 14_000);

        assertThat(review.formatDeclaration())
                .contains("takeoverTimeout: FILL_IN # the lease less its renewal interval, at most 13.1s");
        assertThatThrownBy(() -> createReview(review.formatDeclaration())).hasMessageContaining("takeoverTimeout");
    }

    @Test
    void shouldKeepAStepTimeoutThatWasTooLongToBeSeen() throws IOException {
        TimingReview review = createReview(formatDeclaration("lease", "2s").replace("{", "{stepTimeout: 5m, "));

        review.reviewCrash(null);

        assertThat(review.formatDeclaration()).contains("stepTimeout: 5m");
    }

    @Test
    void shouldKeepTheTakeoverOfAnEngineWhoseHostsStoreItsWorkflows() throws IOException {
        TimingReview review = new TimingReview(Manifests.load(Files.writeString(
                directory.resolve("engine.yaml"),
                "name: engine\nguarantee: effectively-once\nhost: {command: [host]}\n"
                        + formatDeclaration("lease", "2s"))));

        review.reviewCrash(null);

        assertThat(review.drainProblems()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"'', 1, FILL_IN", "'sessionTimeout: 3s,', 0, 3s", "'sessionTimeout: 8s,', 1, FILL_IN"})
    void shouldAskForTheSessionTimeoutIfTheServiceDisconnectsAPausedOwner(
            String setting, int expectedProblemCount, String expectedTimeout) throws IOException {
        TimingReview review = createReview(formatDeclaration("connection", "2s").replace("{", "{" + setting + " "));

        review.reviewPause(createRecovery(50), new Recovery(Duration.ofSeconds(4), Duration.ofSeconds(4), true));

        assertThat(review.drainProblems())
                .hasSize(expectedProblemCount)
                .allMatch(problem -> problem.contains("sessionTimeout"));
        assertThat(review.formatDeclaration()).contains("ownership: connection", "sessionTimeout: " + expectedTimeout);
    }

    @Test
    void shouldKeepTheUnmeasuredDeclarationsOrSayWhenToAddThem() throws IOException {
        String omitted = "capabilities: [timers]\n" + formatDeclaration("lease", "2s");
        String declared = "claimsAhead: true\n" + omitted.replace("{", "{clockSkewTolerance: 1s, ");

        assertThat(createReview(omitted).formatDeclaration()).contains("# Add claimsAhead", "# Add clockSkewTolerance");
        assertThat(createReview(declared).formatDeclaration())
                .contains("claimsAhead: true # not measured", "clockSkewTolerance: 1s # not measured")
                .doesNotContain("# Add");
    }

    @ParameterizedTest
    @CsvSource({
        "980, true, 1s",
        "1400, true, 1s",
        "490, true, 0.5s",
        "4020, true, 4s",
        "4020, false, 1s",
        "800, false, FILL_IN"
    })
    void shouldCorrectAckTimeoutUnlessABackoffExplainsTheWait(
            int waitMs, boolean hasDisconnected, String expectedTimeout) throws IOException {
        TimingReview review = createReview(formatDeclaration("lease", "2s"));

        review.reviewAckWait(Duration.ofMillis(waitMs), hasDisconnected);

        assertThat(review.drainProblems()).hasSize(expectedTimeout.equals("1s") ? 0 : 1);
        assertThat(review.formatDeclaration()).containsPattern("ackTimeout: " + expectedTimeout + "\\s");
    }

    private static void reviewTakeovers(TimingReview review, @Nullable Integer crashMs, @Nullable Integer pauseMs) {
        review.reviewCrash(crashMs == null ? null : createRecovery(crashMs));
        if (crashMs != null) {
            review.reviewPause(createRecovery(crashMs), pauseMs == null ? null : createRecovery(pauseMs));
        }
    }

    private static Recovery createRecovery(int sinceFaultMs) {
        return new Recovery(Duration.ofMillis(sinceFaultMs + 100L), Duration.ofMillis(sinceFaultMs), false);
    }

    private static String formatDeclaration(String ownership, @Nullable String takeoverTimeout) {
        return "ownership: %s\ntimings: {%srecoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 3s}"
                .formatted(ownership, takeoverTimeout == null ? "" : "takeoverTimeout: " + takeoverTimeout + ", ");
    }

    private TimingReview createReview(String declaration) throws IOException {
        return new TimingReview(Manifests.load(Files.writeString(directory.resolve("engine.yaml"), """
                name: engine
                guarantee: effectively-once
                host: {command: [host]}
                services: [{name: store, command: [store]}]
                """ + declaration)));
    }
}
