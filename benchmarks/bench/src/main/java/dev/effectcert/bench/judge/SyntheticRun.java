package dev.effectcert.bench.judge;

import dev.effectcert.bench.BenchmarkException;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.HostSpec;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A run of the certification profile, scaled to {@code stepCount}, with planted duplicates and retries.
 *
 * @param duplicatedSteps the steps with a second execution under a delivery id of its own
 * @param retriedSteps the steps whose first delivery is sent twice
 */
public record SyntheticRun(RunDescription description, BitSet duplicatedSteps, BitSet retriedSteps) {
    // As in a local run on 32 cores.
    private static final int LANE_COUNT = 4;
    private static final int SHARD_COUNT = 2;
    private static final int STEPS_PER_WORKFLOW = 40;

    public static SyntheticRun create(
            long seed, Guarantee guarantee, int stepCount, int duplicateCount, int retryCount) {
        Duration second = Duration.ofSeconds(1);
        Manifest manifest = new Manifest(
                "synthetic",
                null,
                guarantee,
                List.of(),
                List.of(),
                new Timings(second, second, second, second, null),
                new HostSpec(List.of("false"), Map.of(), 16, second),
                List.of());
        Profile profile = Profiles.parseYaml(
                "bench judge",
                "{steps: %d, workflows: %d, experiments: {enabled: false}}"
                        .formatted(stepCount, stepCount / STEPS_PER_WORKFLOW));
        SplittableRandom random = new SplittableRandom(seed);
        return new SyntheticRun(
                new RunDescription(
                        "synthetic",
                        "synthetic",
                        Sha256.digestBytes(new byte[0]),
                        seed,
                        manifest,
                        profile,
                        1,
                        LANE_COUNT,
                        SHARD_COUNT),
                selectSteps(random, stepCount, duplicateCount),
                selectSteps(random, stepCount, retryCount));
    }

    public Bundle writeEvidence(Path evidenceDirectory) throws IOException {
        Plan plan = description.createPlan();
        return new BundleWriter(evidenceDirectory, description, plan.encodeSchedule())
                .writeGenerated((chain, _, sink) -> new SyntheticStream(this, plan, chain, sink).writeStream());
    }

    /**
     * Throws {@link BenchmarkException} unless the judge found exactly what was planted.
     *
     * @param repeatedSteps the steps of all findings against {@code single-effect}
     */
    public void checkVerdict(Verdict verdict, BitSet repeatedSteps) {
        // The plan adds the steps of the closing workflows to those of the profile.
        long effectCount = (long) description.createPlan().getStepCount() + duplicatedSteps.cardinality();
        BitSet misjudgedSteps = (BitSet) repeatedSteps.clone();
        misjudgedSteps.xor(duplicatedSteps);
        requireEqual("missed or invented duplicates", 0, misjudgedSteps.cardinality());
        requireEqual("effects", effectCount, verdict.counts().effects());
        requireEqual(
                "attempts",
                effectCount + retriedSteps.cardinality(),
                verdict.counts().attempts());
        requireEqual("retries", retriedSteps.cardinality(), verdict.coverage().retriesAbsorbed());
        for (Requirement requirement :
                List.of(Requirement.EVIDENCE_COMPLETE, Requirement.STABLE_IDENTITY, Requirement.NO_LOST_EFFECT)) {
            requireEqual(
                    "findings against " + requirement.getCode(),
                    0,
                    verdict.getResult(requirement).findingCount());
        }
    }

    private static void requireEqual(String name, long expected, long actual) {
        if (expected != actual) {
            throw new BenchmarkException("expected %d %s, but the verdict has %d".formatted(expected, name, actual));
        }
    }

    /** Floyd's algorithm for a uniform sample. */
    private static BitSet selectSteps(SplittableRandom random, int stepCount, int sampleSize) {
        BitSet steps = new BitSet(stepCount);
        for (int bound = stepCount - sampleSize; bound < stepCount; bound++) {
            int step = random.nextInt(bound + 1);
            steps.set(steps.get(step) ? bound : step);
        }
        return steps;
    }
}
