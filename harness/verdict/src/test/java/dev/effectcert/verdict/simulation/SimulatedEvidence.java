package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.Optional;
import java.util.function.Consumer;

/** Presents a simulation's log to the judge, as one stream for each agent. */
final class SimulatedEvidence implements EvidenceSource {
    private static final Profile QUICK = Profiles.load(Profiles.QUICK);

    private final RunDescription run;
    private final Plan plan;
    private final EvidenceLog log;

    SimulatedEvidence(long seed, Manifest manifest, Workload.GatedSchedule workload, EvidenceLog log) {
        this.log = log;
        var profile = new Profile(
                "simulation",
                Workload.HOST_COUNT,
                workload.schedule().workflows().size(),
                workload.schedule().workflows().stream()
                        .mapToInt(workflow -> workflow.stepCount())
                        .sum(),
                QUICK.guarantees(),
                QUICK.load(),
                QUICK.races(),
                QUICK.faults(),
                QUICK.windows(),
                QUICK.timingBounds());
        run = new RunDescription("simulation", "0", "none", seed, manifest, profile, Workload.GROUPS.size(), 1, 1);
        plan = Plan.fromSchedule(seed, profile, manifest, workload.schedule(), workload.gatedSteps(), _ -> "none");
    }

    @Override
    public RunDescription getRun() {
        return run;
    }

    @Override
    public Plan getPlan() {
        return plan;
    }

    @Override
    public String getDigest() {
        return "none";
    }

    @Override
    public Optional<String> readStream(StreamId stream, Consumer<EvidenceRecord> consumer) {
        log.getEntries().stream()
                .map(EvidenceLog.Entry::record)
                .filter(record -> record.id().agent() == stream.agent())
                .forEach(consumer);
        return Optional.empty();
    }
}
