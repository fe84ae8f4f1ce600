package dev.effectcert.system;

import static dev.effectcert.system.Browser.MARKUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.lab.api.Build;
import dev.effectcert.lab.api.RunRequest;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.archive.ArchiveExtractor;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.plan.Profiles;
import dev.effectcert.report.RunVerifier;
import dev.effectcert.report.text.Formats;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

@Tag("browser")
class LabPageTest {
    /** The lab's default. With the failover tests' 2 s, a busy machine lets the lease lapse and the console shows a 503. */
    private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(10);

    private static final String CERTIFIED_ENGINE = "certified-engine";
    private static final String CERTIFIED_DIGEST = "sha256:" + "0".repeat(64);

    /** Has long names, a hard link to an omitted file, a listed link and an internal one. */
    private static final String CREATE_ARCHIVES = """
            cp -r build second
            cd second
            long=app/$(printf '%090d/%090d' 0 0)
            mkdir -p "$long" unlisted
            echo UNSENT | tee app/.env unlisted/notes >"$long/.npmrc"
            echo CONTENT | tee "$long/café" unlisted/target >app/.original
            ln app/.original app/hard
            ln -s unlisted/target listed
            ln -s "../$long/café" app/link
            tar -czf ../unlisted.tar.gz .
            echo 'files: [app, listed]' >>engine.yaml
            for format in gnu posix; do tar --format=$format --sort=name -czf ../$format.tar.gz -C .. second; done
            for format in gnu posix; do
              for index in {1..60}; do echo UNSENT | dd of=unlisted/sparse bs=16K seek=$index status=none; done
              truncate --size=1M app/sparse-$format
              tar --format=$format --sparse -czf ../sparse-$format.tar.gz .
              rm app/sparse-$format
            done
            echo _authToken=UNSENT01234567890123456789 >app/settings
            tar -czf ../key.tar.gz .
            printf 'urls: []\\ntoken: UNSENT' >app/settings
            tar -czf ../client.tar.gz .
            echo UNSENT "$1" >app/settings
            tar -czf ../token.tar.gz .
            rm app/settings
            """;

    private static final String RECORD_UPLOADS = """
            const sendRequest = fetch;
            window.uploads = [];
            window.fetch = async (url, options) => {
              if (options.body instanceof Blob) {
                uploads.push(await new Response(options.body.stream().pipeThrough(new DecompressionStream("gzip"))).text());
              }
              return sendRequest(url, options);
            };
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldFollowRunsFromQueueToReport() throws Exception {
        try (LabFixture lab = new LabFixture(directory, "", LEASE_TIMEOUT);
                Browser browser = new Browser(
                        directory, List.of(lab.loadClientConfig("red").certificateAuthority()))) {
            startLabWithCertifiedBuild(lab);
            selectDefect("read-probe-write");
            Build build = uploadBuild(lab);
            String firstCoordinator = lab.client.getLab().coordinator();
            URI url = lab.loadClientConfig("red").urls().get(LabFixture.COORDINATORS.indexOf(firstCoordinator));
            browser.driver.get(url.toString());
            signIn(browser, "incorrect");
            browser.awaitText("#error", "refused the token");
            signIn(browser, lab.loadClientConfig("red").token());

            String failedId = submitRun(lab, build, 1);
            browser.awaitText("#running", failedId, MARKUP, "8 of 8 hosts ready");
            checkQueueAndCancellation(browser, submitRun(lab, build, Long.MAX_VALUE));
            assertThat(lab.awaitRun(failedId).completion().outcome()).isEqualTo(Outcome.FAIL);
            selectDefect("");
            String passedId = submitRun(lab, build, 2);
            checkEstimates(browser, lab, submitRun(lab, build, 3));
            checkResults(browser, failedId);

            assertThat(lab.awaitRun(passedId).completion().outcome()).isEqualTo(Outcome.PASS);
            checkLaterPass(browser);
            checkBuildList(browser, build);
            checkCancellationOfRunningRun(browser, lab, checkSubmission(browser, lab));
            checkNarrowWindow(browser, "#history .badge");
            checkScrollPosition(browser);
            checkComparison(browser, lab, build);
            lab.killNode(LabFixture.AGENT);
            browser.clickElement("//a[.='Nodes']");
            browser.awaitText("#nodes tr:nth-child(2)", LabFixture.AGENT, "unreachable");

            browser.clickElement("//button[.='Sign out']");
            browser.driver.navigate().back();
            assertThat(browser.driver.getPageSource()).doesNotContain(failedId);
            signIn(browser, lab.loadClientConfig("blue").token());
            browser.clickElement("//a[.='Runs']");
            browser.awaitText("#history", "No runs yet", "Submit a build");
            browser.clickElement("//a[.='Builds']");
            browser.awaitText("#builds", "None.");
            browser.driver.get(url + "#/runs/" + failedId);
            browser.awaitText("#not-found", "does not exist");
            browser.awaitHidden("#error");

            assertThat(browser.driver.executeScript("return JSON.stringify(performance.getEntries())"))
                    .asString()
                    .contains("/api/v1/lab")
                    .doesNotContain(lab.loadClientConfig("red").token());
            // The page asks the standby too, which answers 503.
            assertThat(browser.listConsoleMessages())
                    .allMatch(message -> message.matches(".*status of (401|404|422|503) .*"));

            browser.clickElement("//button[.='Sign out']");
            signIn(browser, lab.loadClientConfig("red").token());
            new PageOutageChecks(browser, lab).checkOutages(firstCoordinator);
        }
    }

    private static void checkQueueAndCancellation(Browser browser, String runId) {
        browser.awaitText("#queue", runId, MARKUP);
        browser.clickElement("//a[.='" + runId + "']");
        browser.awaitText("#run", "queued", MARKUP, String.valueOf(Long.MAX_VALUE));
        browser.clickElement("//button[.='Cancel run']");
        browser.driver.switchTo().alert().accept();
        browser.awaitText("#run h1", "cancelled");
        browser.awaitText("#run", "Team red cancelled this run before it started.");
    }

    /** An earlier run has finished, and another is running. */
    private static void checkEstimates(Browser browser, LabFixture lab, String queuedId) throws Exception {
        browser.clickElement("//a[@id='home']");
        browser.awaitText("#running td:has(progress[value])", " left", " experiments, ", " tasks started");
        browser.awaitText("#queue", queuedId, "Expected start");
        checkNarrowWindow(browser, "#running progress, #queue time");
        lab.client.cancelRun(queuedId);
    }

    private void checkResults(Browser browser, String runId) throws IOException {
        browser.clickElement("//a[@id='home']");
        browser.clickElement("//a[.='" + runId + "']");
        browser.clickElement("//a[.='View report']");
        browser.awaitText("#viewer", "report.html");
        browser.driver.navigate().refresh();
        browser.awaitText("#viewer", "report.html");
        browser.driver.switchTo().frame(browser.findElement("iframe"));
        // The upper case comes from the report's style sheet, which the frame's policy must allow.
        browser.awaitText("header", "FAIL", MARKUP, "effect 2");
        browser.driver.switchTo().defaultContent();

        browser.clickElement("//summary");
        browser.clickElement("//tr[contains(td, 'host-0')]//a[.='View']");
        browser.awaitText("#viewer pre", MARKUP);
        browser.driver.navigate().back();
        browser.awaitText("#viewer", "report.html");

        for (String name : List.of("reports", "evidence")) {
            browser.clickElement("//button[.='Download " + name + ".zip']");
            Path archive = directory.resolve(runId + "-" + name + ".zip");
            LabFixture.waitUntil(
                    "the download of " + archive, () -> archive.toFile().length() > 0);
            ArchiveExtractor.extractArchive(archive, directory.resolve(name), Long.MAX_VALUE);
        }
        Files.move(directory.resolve("evidence/evidence"), directory.resolve("reports/evidence"));
        assertThat(RunVerifier.verifyDirectory(directory.resolve("reports"), null)
                        .problems())
                .isEmpty();
    }

    private static void checkLaterPass(Browser browser) {
        browser.clickElement("//a[.='red']");
        browser.awaitText("#history tr:has(.pass)", MARKUP, "This build failed in another run");
        browser.clickElement("//a[.='another run']");
        browser.awaitText("#build h1", "fail");
        browser.awaitText("#history", "pass", "cancelled", "fail");
    }

    /** Returns the id of a run of a second build. */
    private String checkSubmission(Browser browser, LabFixture lab) throws Exception {
        Files.writeString(directory.resolve("create-archives"), CREATE_ARCHIVES);
        try (CommandProcess script = new CommandProcess(
                directory,
                List.of(
                        "bash",
                        "-e",
                        "create-archives",
                        lab.loadClientConfig("red").token()))) {
            script.assertExitCode(0);
        }
        browser.driver.executeScript(RECORD_UPLOADS);
        browser.clickElement("//a[.='Submit']");
        selectArchive(browser, "lab.yaml", "#action-error", "not a complete .tar");
        selectArchive(browser, "unlisted.tar.gz", "#action-error", "is not listed");
        selectArchive(browser, "key.tar.gz", "#action-error", "appears to hold credentials");
        selectArchive(browser, "token.tar.gz", "#action-error", "lab token");
        selectArchive(browser, "client.tar.gz", "#action-error", "appears to hold credentials");
        selectArchive(browser, "sparse-gnu.tar.gz", "#submit", "app/sparse-gnu");
        selectArchive(browser, "sparse-posix.tar.gz", "#submit", "app/sparse-posix");
        selectArchive(browser, "posix.tar.gz", "#submit", "0/café", "Omitted", "app/.env");
        assertThat(browser.findElement("#action-error").isDisplayed()).isFalse();
        assertThat(browser.driver.executeScript("return uploads.join()"))
                .asString()
                .contains("guarantee")
                .doesNotContain("CONTENT");
        browser.findElement("#submit [placeholder]").sendKeys("one");
        browser.clickElement("//button[.='Upload and run']");
        browser.awaitText("#action-error", "seed");

        selectArchive(browser, "gnu.tar.gz", "#submit", MARKUP, "0/café");
        checkNarrowWindow(browser, "nav *, #submit *");
        browser.awaitText("#profiles tr:has([value=quick])", " min", "core-hours", "experiments");
        browser.awaitText("#profiles", "The lab would refuse certification. 200 hosts");
        assertThat(browser.findElement("#profiles table").getText()).doesNotContain("certification");
        browser.clickElement("//input[@value='quick']");
        browser.findElement("#submit [placeholder]").sendKeys(String.valueOf(Long.MAX_VALUE));
        // The form keeps the archive, the profile and the seed.
        browser.clickElement("//a[.='Builds']");
        browser.awaitText("#builds", MARKUP);
        browser.driver.navigate().back();
        browser.clickElement("//button[.='Upload and run']");
        browser.awaitText(
                "#run",
                lab.client.uploadBuild(directory.resolve("second/engine.yaml")).buildDigest(),
                String.valueOf(Long.MAX_VALUE));
        assertThat(browser.driver.executeScript("return uploads.join()"))
                .asString()
                .contains("CONTENT")
                .doesNotContain("UNSENT");
        return browser.findElement("#run dd").getText();
    }

    private void selectArchive(Browser browser, String name, String selector, String... expectedTexts) {
        browser.awaitText("#submit", "Archive");
        browser.findElement("#submit [type=file]")
                .sendKeys(directory.resolve(name).toString());
        browser.awaitText(selector, expectedTexts);
    }

    /** The newest run is the cancelled one of the second build. */
    private void checkComparison(Browser browser, LabFixture lab, Build failedBuild) throws Exception {
        browser.clickElement("//*[@id='history']//a[code]");
        browser.awaitText("#build h1", "no verdict");
        Build blockedBuild = checkBlockedRun(browser, lab);
        browser.driver.navigate().back();
        browser.clickElement("//a[.='Compare with another build']");
        browser.clickElement("//label[text()='Before']//option[@value='" + failedBuild.buildDigest() + "']");
        browser.awaitText("#no-comparison", "not cancelled", "the build After");

        browser.clickElement("//label[text()='After']//option[@value='" + blockedBuild.buildDigest() + "']");
        browser.driver.navigate().refresh();
        browser.awaitText("#comparison tr:has(.fail)", "exclusive-claim", "unmet", "repeated-effect");
        browser.awaitText("#comparison tr:has(a)", "Outcome", "fail", "blocked");
        checkNarrowWindow(browser, "#compare select, #comparison .badge");
    }

    /** Returns a build whose hosts do not start. */
    private Build checkBlockedRun(Browser browser, LabFixture lab) throws Exception {
        String manifest =
                Files.readString(directory.resolve("build/engine.yaml")).replace("exec \"$@\"", "exit 1");
        Build build = lab.client.uploadBuild(Files.writeString(
                Files.createDirectory(directory.resolve("broken")).resolve("engine.yaml"), manifest));
        RunStatus run = lab.awaitRun(submitRun(lab, build, 4));
        browser.driver.executeScript("location.hash = arguments[0]", "#/runs/" + run.runId());
        browser.awaitText("#run h1", "blocked");
        browser.awaitText("#files", "Experiments landed: 0", "Download certificate.signed");
        // The example quotes the host's output.
        browser.awaitText("#files .cause", "did not start", "Whose", "the manifest", MARKUP, "Next step");
        return build;
    }

    private static void checkCancellationOfRunningRun(Browser browser, LabFixture lab, String runId) throws Exception {
        lab.awaitStage(runId, "services");
        try (LabClient operator = new LabClient(lab.loadClientConfig("admin"), LabFixture.TIMEOUT)) {
            operator.cancelRun(runId);
        }
        lab.awaitRun(runId);
        browser.clickElement("//a[@id='home']");
        browser.awaitText(
                "#history tr:has(.cancelled)",
                runId,
                "The operator (admin) cancelled this run before it could be judged");
        browser.awaitText("#history", "Team red cancelled this run before it started");
    }

    private static void checkBuildList(Browser browser, Build build) {
        browser.clickElement("//a[.='Builds']");
        browser.awaitText("#builds table", MARKUP, "not certified", "A run proved a violation.", CERTIFIED_ENGINE);
        browser.clickElement("//option[.='Only not certified']");
        browser.awaitText("#builds tr:last-child", MARKUP);
        browser.clickElement("//option[.='Only certified']");
        browser.awaitText("#builds tr:nth-child(2)", CERTIFIED_ENGINE);
        // The search box has the focus, and a changed value, when the link is clicked.
        browser.findElement("#builds input").sendKeys("red");
        browser.clickElement("//*[@id='builds']//a[code]");
        browser.awaitText("#build", "certified Build", CERTIFIED_DIGEST);
        browser.driver.navigate().back();
        browser.awaitText("#builds tr:nth-child(2)", CERTIFIED_ENGINE);
        assertThat(browser.findElement("#builds input").getDomProperty("value")).isEqualTo("red");

        browser.clickElement("//a[.='Runs']");
        browser.clickElement("//a[.='Builds']");
        browser.awaitText("#builds", MARKUP);
        browser.findElement("#builds input").sendKeys(build.buildDigest().toUpperCase(Locale.ROOT));
        browser.driver.navigate().refresh();
        browser.awaitText("#builds tr:last-child", "4 in all");
        browser.findElement("#builds input").sendKeys("other");
        browser.awaitText("#builds", "None.");
    }

    /** Starts on the list of runs, which no longer changes. */
    private static void checkScrollPosition(Browser browser) {
        browser.driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", 1280, "height", 200, "deviceScaleFactor", 1, "mobile", false));
        LabFixture.waitUntil(
                "the window is resized",
                () -> Boolean.TRUE.equals(browser.driver.executeScript("return innerHeight === 200")));
        browser.driver.executeScript("scrollTo(0, 300); location.hash = '#/runs/'");
        browser.awaitText("#not-found", "This address names no run.");
        browser.driver.navigate().back();
        browser.awaitText("#history", CERTIFIED_ENGINE);
        assertThat(browser.driver.executeScript("return scrollY")).isEqualTo(300L);
        browser.driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }

    /** A run of the profile certification is too large for a test, so its record is stored before a coordinator starts. */
    private static void startLabWithCertifiedBuild(LabFixture lab) throws IOException {
        for (String witness : LabFixture.WITNESSES) {
            lab.startNode(witness);
        }
        lab.startNode(LabFixture.AGENT);
        lab.editRuns(store -> {
            String profileDigest = store.addProfile(Profiles.load(Profiles.CERTIFICATION));
            String json = """
                    {"formatVersion": 4, "rolledBack": true, "archives": {},
                     "spec": {"runId": "stored", "queuedAt": "2000-01-01T00:00:00Z", "attempt": 1, "groupSizes": [],
                              "submission": {"team": "red", "engine": "%s", "buildDigest": "%s", "profile": "certification"},
                              "buildId": "", "archiveDigest": "", "requestDigest": "", "profileDigest": "%s"},
                     "allocation": {"startedAt": "2000-01-01T00:00:00Z", "shares": [], "laneCount": 1},
                     "completion": {"finishedAt": "2000-01-01T01:00:00Z", "outcome": "pass", "certifying": true,
                                    "summary": "", "evidenceDigest": "", "rulesVersion": %s}}
                    """.formatted(CERTIFIED_ENGINE, CERTIFIED_DIGEST, profileDigest, Verdict.RULES_VERSION);
            store.restoreRun("stored", _ -> RunRecord.FORMAT.decodeValue(json));
        });
        for (String coordinator : LabFixture.COORDINATORS) {
            lab.startNode(coordinator);
        }
    }

    private static void checkNarrowWindow(Browser browser, String selector) {
        browser.driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", 390, "height", 800, "deviceScaleFactor", 1, "mobile", false));
        assertThat((Number) browser.driver.executeScript(
                        "return Math.max(...[...document.querySelectorAll(arguments[0])].map(element => element.getBoundingClientRect().right))",
                        selector))
                .satisfies(right -> assertThat(right.intValue()).isBetween(1, 390));
        browser.driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }

    private Build uploadBuild(LabFixture lab) throws Exception {
        // The host's arguments are outside the build, so one build digest can fail and then pass.
        String manifest = """
            name: %s
            guarantee: exactly-once
            timings: {takeoverTimeout: 1.5s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 2.5s}
            host:
              command: [sh, -c, 'echo "$0"; exec "$@"', %1$s, env, -C, "%s", "${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", "@%s"]
              executors: 16
            services:
              - {name: store, command: [env, -C, "%2$s", "${EFFECTCERT_JAVA}", "@jvm.args", "@store.args"], claimLink: true}
            """.formatted(
                        Formats.quoteText(MARKUP),
                        CommandProcess.LAUNCHER.resolveSibling("engines/variants"),
                        directory.resolve("variant.args"));
        return lab.client.uploadBuild(Files.writeString(
                Files.createDirectory(directory.resolve("build")).resolve("engine.yaml"), manifest));
    }

    private void selectDefect(String defect) throws IOException {
        Files.writeString(directory.resolve("variant.args"), "dev.effectcert.variants.VariantHost " + defect);
    }

    private static String submitRun(LabFixture lab, Build build, long seed) throws Exception {
        return lab.client
                .submitRun(new RunRequest(build.buildId(), "quick", null, seed, "seed-" + seed))
                .runId();
    }

    private static void signIn(Browser browser, String token) {
        browser.awaitText("#sign-in", "Sign in");
        browser.findElement("#token").sendKeys(token, Keys.ENTER);
    }
}
