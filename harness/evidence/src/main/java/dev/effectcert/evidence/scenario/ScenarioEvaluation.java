package dev.effectcert.evidence.scenario;

import dev.effectcert.evidence.event.ScenarioResult;

/**
 * What the records show of one run of a scenario.
 *
 * @param cause a clause that names the first unconfirmed condition; empty if the scenario was staged
 */
public record ScenarioEvaluation(ScenarioResult result, String cause) {}
