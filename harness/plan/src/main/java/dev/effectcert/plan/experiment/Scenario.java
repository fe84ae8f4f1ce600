package dev.effectcert.plan.experiment;

/**
 * A named experiment that needs no trace, and runs in every profile.
 *
 * @param name equal for the scenarios that force the same interleaving
 * @param required false if a correct engine need not reach its points
 */
public record Scenario(String name, Experiment experiment, boolean required) {}
