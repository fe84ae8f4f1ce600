package dev.effectcert.agent;

import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The configured limits of an agent.
 *
 * @param maxCellCount how many cells may work at once; null to derive it from the processors
 * @param maxHostCount how many hosts all its main tasks may have
 * @param spareHostCounts gives the present value of {@link dev.effectcert.agent.api.task.AgentCapacity#spareHostCount}
 */
public record AgentLimits(
        @Nullable Integer maxCellCount, int maxHostCount, int maxMainTaskCount, IntSupplier spareHostCounts) {}
