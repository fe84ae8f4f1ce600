package dev.effectcert.system;

import static dev.effectcert.system.Browser.MARKUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowTimedOut;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.config.YamlFiles;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.report.RunOutput;
import dev.effectcert.report.SigningKey;
import dev.effectcert.report.text.Formats;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.verdict.Judge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Point;
import org.openqa.selenium.WebElement;

@Tag("browser")
class ReportPageTest {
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
            Point repeat = browser.findElement("header .mark.repeat").getLocation();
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
            browser.awaitText("#evidence-complete", "log: " + MARKUP);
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

    private static Attempt createAttempt(int host) {
        return new Attempt(
                0,
                new Sender(host, 1),
                MARKUP + "logical",
                MARKUP + "delivery" + host,
                MARKUP + "execution" + host,
                MARKUP);
    }

    private void writeReport() throws IOException {
        List<Event> events = new ArrayList<>();
        // More columns precede the repeat than fit the page's width.
        for (int retry = 0; retry < 10; retry++) {
            events.addAll(List.of(createAttempt(0), new WorkflowTimedOut(0, MARKUP)));
        }
        events.addAll(List.of(createAttempt(1), new HarnessFailed("log: " + MARKUP)));
        List<EvidenceRecord> records = IntStream.range(0, events.size())
                .mapToObj(index -> new EvidenceRecord(new RecordId(0, index), index * 100_000_000L, events.get(index)))
                .toList();
        ObjectNode manifest =
                YamlFiles.readTree(CommandProcess.LAUNCHER.resolveSibling("engines/reference/engine.yaml"));
        Path manifestFile = Files.write(
                directory.resolve("engine.yaml"),
                Json.encode(manifest.put("name", MARKUP).put("version", MARKUP)));
        RunDescription run = new RunDescription(
                "run", "test", "sha256:0", 1, Manifests.load(manifestFile), Profiles.load(Profiles.QUICK), 1, 1, 1);
        Bundle evidence =
                BundleWriter.writeRecords(directory.resolve("evidence"), run, Map.of(new StreamId(0, 0, 0), records));
        RunOutput.writeFiles(
                directory,
                Judge.judgeEvidence(evidence).encodeJson(),
                SigningKey.generate(),
                new RunCommands(MARKUP, Path.of(MARKUP)));
    }
}
