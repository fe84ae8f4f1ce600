package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;

/** The last part of {@link LabPageTest}, whose lab it takes down. The page is never reloaded. */
record PageOutageChecks(Browser browser, LabFixture lab) {
    private static final String DOWNLOAD_BUTTON = "//button[.='Download reports.zip']";

    /** Starts on the page of a finished run, as {@code pageCoordinator} served it. The agent is down. */
    void checkOutages(String pageCoordinator) throws Exception {
        String successor = LabFixture.COORDINATORS.get(1 - LabFixture.COORDINATORS.indexOf(pageCoordinator));
        browser.awaitText("#files", "Download reports.zip");
        checkFailover(pageCoordinator, successor);
        checkFailedDownload(successor);
        checkLostMajority(successor);
    }

    private void checkFailover(String pageCoordinator, String successor) throws Exception {
        browser.awaitText("#health", "5 of 6 nodes healthy");
        // With both paused, the outage lasts until the page has shown it.
        signalNodes("STOP", LabFixture.COORDINATORS);
        browser.awaitText("#health", "health unknown");
        browser.awaitText("#outage", "no active coordinator", "No answer.");

        lab.signalNode("CONT", successor);
        browser.awaitText("#caller", "red on " + successor);
        browser.awaitText("#health", "4 of 6 nodes healthy");
        browser.awaitText("#view:not(.stale)", "Download reports.zip");
        browser.awaitHidden("#outage");
        lab.killNode(pageCoordinator);
    }

    private void checkFailedDownload(String active) throws Exception {
        lab.killNode(active);
        browser.clickElement(DOWNLOAD_BUTTON);
        browser.awaitText("#action-error", "The lab does not answer.");
        browser.awaitText("#view.stale", "Download reports.zip");
        browser.awaitText("#health", "health unknown");
        assertThat(browser.findElement("body").getText()).doesNotContain("TypeError", "nodes healthy");

        lab.startNode(active);
        browser.awaitText("#view:not(.stale)", "Download reports.zip");
        browser.clickElement(DOWNLOAD_BUTTON);
        assertThat(browser.findElement("#action-error").isDisplayed()).isFalse();
    }

    private void checkLostMajority(String active) throws Exception {
        List<String> paused = LabFixture.WITNESSES.subList(1, 3);
        signalNodes("STOP", paused);
        browser.awaitText(
                "#outage", "witness-1 (unreachable)", "witness-2 (unreachable)", active + " (registry-unreachable)");
        browser.clickElement("//a[.='Nodes']");
        browser.awaitText("#nodes", "As " + active + " reaches them", "witness-0", "registry-unreachable");

        signalNodes("CONT", paused);
        browser.awaitText("#health", "4 of 6 nodes healthy");
        browser.awaitHidden("#outage");
    }

    private void signalNodes(String signal, List<String> names) throws Exception {
        for (String name : names) {
            lab.signalNode(signal, name);
        }
    }
}
