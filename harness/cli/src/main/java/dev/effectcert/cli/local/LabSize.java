package dev.effectcert.cli.local;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.coordinator.RunSizes;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.config.FieldChecks;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The size of a local lab.
 *
 * @param isSmall whether the run is so short that JVM start-up costs more than peak throughput gains
 * @param maxCellCount over all agents
 */
public record LabSize(int shardCount, int agentCount, int laneCount, boolean isSmall, int maxCellCount) {

    public static final int MAX_SHARDS = 16;
    private static final int MAX_CELLS = 1000;
    private static final Duration BUSY_CELL_OVERRUN_TIME = Duration.ofSeconds(7);
    private static final int MAX_CELL_FACTOR = 4;

    /** Allows each agent one cell. */
    public LabSize(int shardCount, int agentCount, int laneCount, boolean isSmall) {
        this(shardCount, agentCount, laneCount, isSmall, agentCount);
    }

    public LabSize withMaxCellCount(int requestedCount) {
        new FieldChecks("the command line")
                .requireRange("--cells (at least one for each agent)", requestedCount, agentCount, MAX_CELLS);
        return new LabSize(shardCount, agentCount, laneCount, isSmall, requestedCount);
    }

    /** Returns the size for {@code plan} on {@code coreCount} cores, with the requested counts where given. */
    public static LabSize chooseSize(
            Plan plan, int coreCount, @Nullable Integer requestedShards, @Nullable Integer requestedAgents) {
        boolean isSmall = RunSizes.isSmall(plan.getStepCount());
        int shardCount = Objects.requireNonNullElse(requestedShards, isSmall ? 1 : 2);
        int agentCount = Objects.requireNonNullElse(requestedAgents, 1);
        FieldChecks checks = new FieldChecks("profile " + plan.getProfile().name());
        checks.requireRange("--shards", shardCount, 1, MAX_SHARDS);
        checks.requireRange("--agents", agentCount, 1, MAX_CELLS);
        int laneCount = RunSizes.chooseLaneCount(plan.getStepCount(), coreCount / agentCount);
        return new LabSize(
                shardCount, agentCount, laneCount, isSmall, Math.max(agentCount, chooseMaxCellCount(plan, coreCount)));
    }

    /** Under a long lease a cell works for a smaller share of its time. The agent still measures its processors and memory. */
    private static int chooseMaxCellCount(Plan plan, int coreCount) {
        int factor = Math.clamp(plan.getOverrunTime().dividedBy(BUSY_CELL_OVERRUN_TIME), 1, MAX_CELL_FACTOR);
        return Math.min(MAX_CELLS, factor * AgentCapacity.chooseMaxCellCount(coreCount));
    }
}
