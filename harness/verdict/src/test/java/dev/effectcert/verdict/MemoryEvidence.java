package dev.effectcert.verdict;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.plan.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Evidence in which a stream without an entry is missing. */
record MemoryEvidence(RunDescription run, Plan plan, Map<StreamId, List<EvidenceRecord>> streams)
        implements EvidenceSource {

    MemoryEvidence(RunDescription run, Map<StreamId, List<EvidenceRecord>> streams) {
        this(run, run.createPlan(), streams);
    }

    static MemoryEvidence distributeRecords(RunDescription run, List<EvidenceRecord> records) {
        return distributeRecords(run, run.createPlan(), records);
    }

    static MemoryEvidence distributeRecords(RunDescription run, Plan plan, List<EvidenceRecord> records) {
        Map<StreamId, List<EvidenceRecord>> streams = new HashMap<>();
        run.listStreams().forEach(stream -> streams.put(stream, new ArrayList<>()));
        for (int index = 0; index < records.size(); index++) {
            streams.get(new StreamId(records.get(index).id().agent(), 0, index % run.shardCount()))
                    .add(records.get(index));
        }
        return new MemoryEvidence(run, plan, streams);
    }

    MemoryEvidence withPlan(Plan newPlan) {
        return new MemoryEvidence(run, newPlan, streams);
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
        return "evidence-digest";
    }

    @Override
    public Optional<String> readStream(StreamId stream, Consumer<EvidenceRecord> consumer) {
        streams.getOrDefault(stream, List.of()).forEach(consumer);
        return streams.containsKey(stream) ? Optional.empty() : Optional.of("is missing");
    }
}
