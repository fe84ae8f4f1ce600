package dev.effectcert.gateway;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.Plan;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.TrafficLimits;
import java.util.List;

/**
 * What a gateway needs to serve one agent's part of a run.
 *
 * @param plan the plan of {@code run}
 * @param shards the replicas of each witness shard
 * @param connectionLoopCount the number of event loops that serve HTTP, at least one for each lane of {@code run}
 */
public record GatewayConfig(
        RunDescription run,
        Plan plan,
        int agent,
        StepTokens stepTokens,
        List<List<Address>> shards,
        Credentials credentials,
        TrafficLimits limits,
        int connectionLoopCount) {
    /** Two thirds of what an event loop can serve without pipelining. */
    private static final int EFFECTS_PER_SECOND_PER_LOOP = 30_000;
    /** The hosts need most of the machine. */
    private static final int MIN_CORES_PER_LOOP = 4;

    /** Chooses enough connection loops for this agent's share of the offered rate. */
    public GatewayConfig(
            RunDescription run,
            Plan plan,
            int agent,
            StepTokens stepTokens,
            List<List<Address>> shards,
            Credentials credentials,
            TrafficLimits limits) {
        this(run, plan, agent, stepTokens, shards, credentials, limits, chooseLoopCount(run));
    }

    public GatewayConfig(
            RunDescription run,
            Plan plan,
            int agent,
            StepTokens stepTokens,
            List<List<Address>> shards,
            Credentials credentials) {
        this(run, plan, agent, stepTokens, shards, credentials, TrafficLimits.UNLIMITED);
    }

    private static int chooseLoopCount(RunDescription run) {
        if (!run.hasMainDeployment()) {
            return run.laneCount();
        }
        int neededCount =
                Math.ceilDiv(run.profile().load().offeredRate() / run.agentCount(), EFFECTS_PER_SECOND_PER_LOOP);
        return Math.max(
                run.laneCount(),
                Math.min(neededCount, Runtime.getRuntime().availableProcessors() / MIN_CORES_PER_LOOP));
    }
}
