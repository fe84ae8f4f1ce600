package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.awaitility.core.ThrowingRunnable;
import org.openqa.selenium.By;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Debian's Chromium, headless. */
final class Browser implements AutoCloseable {
    /** Creates elements of the class {@code injected} wherever it is parsed as HTML. */
    static final String MARKUP = "\"'></title></svg><img class=injected src=x onerror=alert(1)>&amp;";

    final ChromeDriver driver;

    Browser(Path downloadDirectory) {
        this(downloadDirectory, List.of());
    }

    /** The browser trusts {@code authorityPems} as it would after an import, and checks every certificate. */
    Browser(Path downloadDirectory, List<String> authorityPems) {
        ChromeOptions options = new ChromeOptions();
        options.addArguments("--headless", "--disable-dev-shm-usage", "--window-size=1280,1000");
        options.addArguments("--disable-background-networking", "--disable-component-update", "--disable-sync");
        // Chromium's sandbox does not start as root.
        if (new UnixSystem().getUid() == 0) {
            options.addArguments("--no-sandbox");
        }
        options.setBinary("/usr/bin/chromium");
        List<String> authorities = authorityPems.stream()
                .map(pem -> pem.replaceAll("-----[A-Z ]+-----|\\s", ""))
                .toList();
        options.setExperimentalOption(
                "prefs",
                Map.of(
                        "download.default_directory",
                        downloadDirectory.toString(),
                        "certificates.ca_certificates",
                        authorities));
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(new File("/usr/bin/chromedriver"))
                        .build(),
                options);
    }

    WebElement findElement(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    /** Waits until the visible text of {@code selector} contains all of {@code expectedTexts}. */
    void awaitText(String selector, String... expectedTexts) {
        retryAction(() -> assertThat(findElement(selector).getText()).contains(expectedTexts));
        assertThat(driver.findElements(By.className("injected"))).isEmpty();
    }

    void awaitHidden(String selector) {
        retryAction(() -> assertThat(findElement(selector).isDisplayed()).isFalse());
    }

    void clickElement(String xpath) {
        retryAction(() -> driver.findElement(By.xpath(xpath)).click());
    }

    /** Lists the console's messages, which include policy violations and uncaught exceptions. */
    List<String> listConsoleMessages() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .toList();
    }

    @Override
    public void close() {
        driver.quit();
    }

    private static void retryAction(ThrowingRunnable action) {
        await().dontCatchUncaughtExceptions()
                .atMost(Duration.ofMinutes(2))
                .ignoreExceptionsInstanceOf(WebDriverException.class)
                .untilAsserted(action);
    }
}
