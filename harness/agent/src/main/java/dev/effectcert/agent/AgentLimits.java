package dev.effectcert.agent;

import org.jspecify.annotations.Nullable;

/**
 * The configured limits of an agent.
 *
 * @param maxCellCount how many cells may work at once; null to derive it from the processors
 * @param maxHostCount how many hosts all its main tasks may have
 */
public record AgentLimits(@Nullable Integer maxCellCount, int maxHostCount, int maxMainTaskCount) {}
