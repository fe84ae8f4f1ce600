package dev.effectcert.bench;

import dev.effectcert.gateway.StepTokens;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.Effect;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * A benchmark's effects, each a pure function of the seed and its index, so that a stored effect can be checked without
 * a copy. Steps follow Zipf's law with exponent 1, and payload sizes follow the plan. Thread-safe.
 */
public record Workload(long seed, Plan plan, StepTokens stepTokens) {
    private static final HexFormat HEX = HexFormat.of();
    private static final int INDEX_DIGITS = 8;

    public Workload(long seed, Plan plan) {
        this(seed, plan, new StepTokens(StepTokens.generateKey()));
    }

    /** Returns the index from which {@link #createEffect} made {@code effect}. */
    public static int parseIndex(Effect effect) {
        return HexFormat.fromHexDigits(effect.deliveryId(), 0, INDEX_DIGITS);
    }

    Effect createEffect(int index) {
        SplittableRandom random = new SplittableRandom(Long.rotateLeft(seed, Integer.SIZE) ^ index);
        int step = (int) StrictMath.pow(plan.getStepCount(), random.nextDouble()) - 1;
        return new Effect(
                stepTokens.mintToken(step),
                "step-" + step,
                HEX.toHexDigits(index) + HEX.toHexDigits(random.nextLong()),
                new UUID(random.nextLong(), random.nextLong()).toString(),
                plan.getPayload(random.nextInt(plan.getStepCount())));
    }
}
