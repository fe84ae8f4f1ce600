package dev.effectcert.system;

import static dev.effectcert.system.Browser.MARKUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.CellEvent.FaultDeclared;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ActionApplied;
import dev.effectcert.evidence.event.ExperimentEvent.ObservedRequest;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.event.ExperimentEvent.RequestsObserved;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowTimedOut;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.report.text.Formats;
import dev.effectcert.report.text.StepEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;

@Tag("browser")
class ReportPageTest {
    private static final Sender OWNER = new Sender(0, 1);
    private static final Sender RIVAL = new Sender(1, 1);
    private static final int NO_RACE = -1;

    @TempDir
    Path directory;

    @Test
    void shouldShowDuplicateOnFirstScreenAndKeepMarkupAsText() throws IOException {
        writeReport();
        try (Browser browser = new Browser(directory)) {
            browser.driver.get(directory.resolve("report.html").toUri().toString());

            assertThat(browser.driver.getTitle()).isEqualTo("fail: " + MARKUP + " (effectcert)");
            browser.awaitText("header", "FAIL", MARKUP, "exactly-once", "sha256:0");
            browser.awaitText("header .mark.repeat", "effect 2");
            var repeat = browser.findElement("header .mark.repeat").getLocation();
            assertThat(repeat.getX()).isLessThan(1100);
            assertThat(repeat.getY()).isLessThan(800);

            browser.clickElement("//a[.='Details']");
            browser.awaitText(
                    ":target .effects",
                    Formats.quoteText(MARKUP + "logical"),
                    Formats.quoteText(MARKUP + "delivery1"),
                    Formats.quoteText(MARKUP + "execution1"));
            browser.driver.executeScript(
                    "document.querySelectorAll('details').forEach(details => details.open = true)");
            browser.awaitText(":target", "last response " + Formats.quoteText(MARKUP));
            browser.awaitText("#harness-failed", "log: " + MARKUP);
            assertThat(browser.driver.findElements(By.id("evidence-incomplete")))
                    .isEmpty();
            assertThat(browser.driver.executeScript("return performance.getEntriesByType('resource').length"))
                    .isEqualTo(0L);
            assertThat(browser.listConsoleMessages()).isEmpty();
        }
    }

    /** 720 px is the printable width of A4. */
    @ParameterizedTest
    @CsvSource({"screen, 390", "print, 720"})
    void shouldKeepDuplicateWithinNarrowPage(String media, int widthPx) throws IOException {
        writeReport();

        try (Browser browser = new Browser(directory)) {
            browser.driver.executeCdpCommand("Emulation.setEmulatedMedia", Map.of("media", media));
            browser.driver.executeCdpCommand(
                    "Emulation.setDeviceMetricsOverride",
                    Map.of("width", widthPx, "height", 900, "deviceScaleFactor", 1, "mobile", false));
            browser.driver.get(directory.resolve("report.html").toUri().toString());

            assertThat(browser.driver.findElements(By.cssSelector("header .mark.repeat")))
                    .filteredOn(WebElement::isDisplayed)
                    .map(WebElement::getRect)
                    .singleElement()
                    .matches(mark -> mark.getWidth() > 60 && mark.getX() + mark.getWidth() < widthPx);
            assertThat((long) browser.driver.executeScript("return document.documentElement.scrollWidth"))
                    .isLessThanOrEqualTo(widthPx);
        }
    }

    @Test
    void shouldTellTheStoryOfAnExperimentWithItsRequestsAndLogLines() throws IOException {
        Files.writeString(
                Files.createDirectory(directory.resolve("logs")).resolve("cell-0-host-1.log"),
                "password=secret\nrecovering workflow-0 " + MARKUP + "\n");
        Point point = Point.atStep(Point.Kind.EFFECT, 0);
        ObservedRequest request =
                new ObservedRequest(1, "SELECT " + MARKUP, ObservedRequest.Reply.EMPTY, 1, 950_000_000, 950_000_000);
        String url = new ReportFixture()
                .addExperiment(
                        new Injection(point, ActionKind.CRASH_SERVICES, Release.PAST_TIMEOUTS),
                        crashServices(0, createDelivery(0, RIVAL), new RequestsObserved(0, List.of(request))))
                .addExperiment(new Injection(point, ActionKind.CRASH_SERVICES, Release.AT_ONCE), crashServices(1))
                // The map is drawn only from complete evidence.
                .writeReport(
                        directory,
                        verdict -> verdict.withObject("/requirements/0").put("status", "met"));

        try (Browser browser = new Browser(directory)) {
            browser.driver.get(url);

            browser.awaitText(
                    "#first-finding",
                    "sent the effect; the engine's services crashed and restarted; host 1",
                    "the store had no record",
                    "crash the services for longer than a lease",
                    " replay ");
            browser.awaitText("#first-finding .variations", "At the same point, crash the services.");
            browser.awaitText("#first-finding .wide", "services", "request 1");
            browser.awaitText("#first-finding .requests", "host 1 sent", "SELECT");
            browser.awaitText(".records .request", "host 1", "SELECT", "returned nothing");
            browser.awaitText(".log-lines", "recovering workflow-0 " + MARKUP);
            browser.awaitText(".map", "between the effect of step 0 and its ack", "X", "+");
            assertThat(browser.driver.getPageSource()).doesNotContain("password=secret");
        }
    }

    @Test
    void shouldExplainPassOnFirstScreenInDarkTheme() throws IOException {
        String url = new ReportFixture()
                .addEvents(new FaultStarted(0, List.of(OWNER)), new FaultHealed(0))
                .writeReport(directory, verdict -> {
                    verdict.put("outcome", "pass");
                    verdict.withObject("coverage")
                            .put("explainedRepeatCount", 7)
                            .put("avoidableRepeatCount", 2)
                            .put("abandonedStepCount", 1);
                });

        try (Browser browser = new Browser(directory)) {
            browser.driver.executeCdpCommand(
                    "Emulation.setEmulatedMedia",
                    Map.of("features", List.of(Map.of("name", "prefers-color-scheme", "value", "dark"))));
            browser.driver.get(url);

            browser.awaitText(
                    "#meaning",
                    "Each step has one effect",
                    "Ignore a deliveryId",
                    "7 steps ran again, 2 of them avoidably",
                    "abandoned 1 step",
                    "Clock skew");
            assertThat(browser.findElement("#meaning li").getLocation().getY()).isLessThan(800);
            assertThat(browser.findElement("body").getCssValue("background-color"))
                    .isEqualTo("rgba(18, 22, 28, 1)");
            browser.awaitText(
                    ".chart",
                    Formats.formatConstant(ReportFixture.describeRun()
                            .createPlan()
                            .getFaults()
                            .getFirst()
                            .kind()));
        }
    }

    @Test
    void shouldShowTheEndOfAStartupErrorAndClaimNoQuietWindow() throws IOException {
        String error = "host 0 exited\n" + "a line of its log\n".repeat(100) + "No such module";
        String url = new ReportFixture()
                .addEvents(new PhaseAbandoned(Phase.HOSTS, error))
                .writeReport(directory, _ -> {});

        try (Browser browser = new Browser(directory)) {
            browser.driver.get(url);

            browser.awaitText("header", "with no quiet window");
            browser.awaitText("#causes", "did not start", "No such module", "Responsible", "Next step");
        }
    }

    /** SVG fills a shape without a style in black, the color of its label. */
    @Test
    void shouldFillEveryKindOfMark() throws IOException {
        writeReport();

        try (Browser browser = new Browser(directory)) {
            browser.driver.get(directory.resolve("report.html").toUri().toString());
            WebElement mark = browser.findElement("header .wide .mark");

            for (StepEvent.Kind kind : StepEvent.Kind.values()) {
                browser.driver.executeScript(
                        "arguments[0].setAttribute('class', arguments[1])",
                        mark,
                        "mark " + Formats.formatConstant(kind));
                assertThat(mark.findElement(By.cssSelector("rect:not(.citation)"))
                                .getCssValue("fill"))
                        .as("%s", kind)
                        .isNotEqualTo("rgb(0, 0, 0)");
            }
        }
    }

    @Test
    void shouldCountEveryLostDispatch() throws IOException {
        ReportFixture fixture = new ReportFixture().addEvents(createAttempt(0));
        for (int dispatch = 0; dispatch < 34; dispatch++) {
            fixture.addEvents(
                    new Dispatched(0, dispatch, RIVAL.host(), NO_RACE),
                    new ClaimReported(0, dispatch, RIVAL, false, false));
        }
        String url = fixture.addEvents(createAttempt(1)).writeReport(directory, _ -> {});

        try (Browser browser = new Browser(directory)) {
            browser.driver.get(url);

            browser.awaitText("#first-finding .wide", "lost ×34");
        }
    }

    @Test
    void shouldClaimOnlyCompletionForPausedStepsThatRanTwice() throws IOException {
        String url = ReportFixture.writeRecordedPass(directory.resolve("run"));

        try (Browser browser = new Browser(directory)) {
            browser.driver.get(url);

            assertThat(browser.driver.getPageSource()).contains("through a pause of");
            browser.awaitText(
                    "#requirements",
                    "pause-recovery met Enough pauses hit a step in flight, and the workflows of those steps completed.");
        }
    }

    @Test
    void shouldCountOneEffectForExecutionsThatShareADeliveryId() throws IOException {
        String url = new ReportFixture()
                .addEvents(
                        new Attempt(0, OWNER, "step", "delivery", "first", ""),
                        new Attempt(0, RIVAL, "step", "delivery", "second", ""))
                .writeReport(directory, _ -> {});

        try (Browser browser = new Browser(directory)) {
            browser.driver.get(url);

            browser.awaitText(".counts", "\n1\neffects (delivery ids)\n2\nattempts");
        }
    }

    private static Attempt createAttempt(int host) {
        return new Attempt(
                0,
                new Sender(host, 1),
                MARKUP + "logical",
                MARKUP + "delivery" + host,
                MARKUP + "execution" + host,
                MARKUP);
    }

    private static Attempt createDelivery(int step, Sender sender) {
        String id = "execution-%d-%d".formatted(step, sender.host());
        Plan cellPlan = ReportFixture.describeRun()
                .createPlan()
                .createCellPlan(new HostGroup(0, 0, 3), List.of(), List.of(), new TreeSet<>());
        return new Attempt(step, sender, "step-" + step, id, id, cellPlan.getPayload(step));
    }

    private static Event[] crashServices(int step, Event... laterEvents) {
        return Stream.concat(
                        Stream.<Event>of(
                                createDelivery(step, OWNER),
                                new PointReached(0, OWNER.host()),
                                new FaultDeclared(new Fault(
                                        step,
                                        Fault.Kind.CRASH,
                                        Fault.Anchor.WORKFLOW_STARTED,
                                        Fault.Role.SERVICES,
                                        0,
                                        step,
                                        List.of(),
                                        null,
                                        0)),
                                new FaultStarted(step, List.of()),
                                new FaultLanded(step, false),
                                new ActionApplied(0),
                                new FaultHealed(step)),
                        Stream.of(laterEvents))
                .toArray(Event[]::new);
    }

    private void writeReport() throws IOException {
        ReportFixture fixture = new ReportFixture();
        // More columns precede the repeat than fit the page's width.
        for (int retry = 0; retry < 10; retry++) {
            fixture.addEvents(createAttempt(0), new WorkflowTimedOut(0, MARKUP));
        }
        fixture.addEvents(createAttempt(1), new HarnessFailed("log: " + MARKUP)).writeReport(directory, _ -> {});
    }
}
