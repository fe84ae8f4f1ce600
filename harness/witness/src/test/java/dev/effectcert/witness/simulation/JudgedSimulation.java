package dev.effectcert.witness.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.judge.Judge;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Writes a run's records through the production writers under seeded faults, and judges what is exported. */
final class JudgedSimulation implements EvidenceSource {
    private static final long PERIOD_NS = 1_500_000_000;
    private static final RunDescription RUN = new RunDescription(
            SimulatedCluster.RUN_ID,
            "test",
            "sha256:0",
            1,
            Manifests.load(Path.of("../../engines/reference/engine.yaml")),
            Profiles.load(Profiles.QUICK),
            1,
            Simulation.LANE_COUNT,
            2);
    private static final Plan PLAN = RUN.createPlan();

    private final SimulatedCluster cluster;
    private final boolean losesManyDisks;
    private final List<Event> acknowledgedEvents = new ArrayList<>();
    private final Map<StreamId, List<EvidenceRecord>> exportedStreams = new HashMap<>();
    private final Set<StreamId> defectiveStreams = new HashSet<>();

    JudgedSimulation(long seed, boolean losesManyDisks) {
        cluster = new SimulatedCluster(seed, RUN.shardCount());
        this.losesManyDisks = losesManyDisks;
    }

    /** Returns the status of {@code evidence-complete}. */
    Status runAndCheckVerdict() throws IOException {
        List<Event> events = createEvents();
        boolean killsAgent = cluster.random.nextInt(4) == 0;
        writeEvents(killsAgent ? events.subList(0, cluster.random.nextInt(events.size())) : events, killsAgent);
        Set<Integer> repeatedSteps = new HashSet<>();
        Verdict verdict = Judge.judgeEvidence(this, (_, finding) -> {
            if (finding.reason().getStatus() == Status.UNMET) {
                assertThat(finding.reason()).isEqualTo(Reason.REPEATED_EFFECT);
                repeatedSteps.add(finding.step());
            }
        });

        Status completeness = verdict.getResult(Requirement.EVIDENCE_COMPLETE).status();
        assertThat(repeatedSteps).isSubsetOf(findRepeatedSteps(events));
        if (!losesManyDisks) {
            assertThat(findRepeatedSteps(acknowledgedEvents)).isSubsetOf(repeatedSteps);
            assertThat(completeness).isEqualTo(killsAgent ? Status.RUNNER_BLOCKED : Status.MET);
        }
        if (completeness == Status.MET) {
            assertThat(repeatedSteps).isEqualTo(findRepeatedSteps(events));
            assertThat(verdict.counts().effects()).isEqualTo(PLAN.getStepCount() + repeatedSteps.size());
            assertThat(verdict.counts().attempts())
                    .isEqualTo(listEngineAttempts(events).size());
        }
        assertThat(verdict.getResult(Requirement.NO_LOST_EFFECT).status()).isEqualTo(completeness);
        return completeness;
    }

    /** One step in 10 is retried, and one in 100 is repeated. */
    private List<Event> createEvents() {
        List<Event> events = new ArrayList<>();
        for (int step = 0; step < PLAN.getStepCount(); step++) {
            events.addAll(
                    Collections.nCopies(cluster.random.nextInt(10) == 0 ? 2 : 1, createAttempt(step, 0, "first")));
            if (cluster.random.nextInt(100) == 0) {
                events.add(createAttempt(step, 1, "second"));
            }
        }
        Collections.shuffle(events, cluster.random);
        PLAN.getWorkflows().forEach(workflow -> {
            events.addFirst(new WorkflowSubmitted(workflow.index(), workflow.host()));
            events.add(new WorkflowCompleted(workflow.index(), List.of()));
        });
        PLAN.getFaults().forEach(fault -> events.add(new FaultSkipped(fault.id(), SkipReason.ANCHOR_NOT_REACHED)));
        for (int shard = 0; shard < RUN.shardCount(); shard++) {
            int step = PLAN.getFirstCanaryStep() + shard;
            List.of("first", "first", "second")
                    .forEach(execution -> events.add(createAttempt(step, Sender.CANARY.host(), execution)));
            events.add(new CanaryPlanted(step, shard, 2, 3));
        }
        events.add(new Sealed());
        return events;
    }

    private static Attempt createAttempt(int step, int host, String execution) {
        return new Attempt(step, new Sender(host, 1), "step" + step, execution + step, execution, "");
    }

    private void writeEvents(List<Event> events, boolean killsAgent) throws IOException {
        List<SimulatedLane> lanes = IntStream.range(0, Simulation.LANE_COUNT)
                .mapToObj(lane -> new SimulatedLane(cluster, lane, 1))
                .toList();
        new FaultInjector(cluster, losesManyDisks).schedulePeriod(2 * PERIOD_NS);
        for (int sequence = 0; sequence < events.size(); sequence++) {
            var record = new EvidenceRecord(new RecordId(0, sequence), sequence, events.get(sequence));
            lanes.get(cluster.random.nextInt(lanes.size()))
                    .writer
                    .append(record, () -> acknowledgedEvents.add(record.event()));
            cluster.clock.runFor(PERIOD_NS / events.size());
        }
        if (killsAgent) {
            lanes.forEach(lane -> lane.process.kill());
        }
        for (SimulatedLane lane : lanes) {
            for (StreamSeal seal : killsAgent ? lane.recoverStreams() : lane.sealStreams(losesManyDisks)) {
                exportStream(seal);
            }
        }
    }

    private void exportStream(StreamSeal seal) throws IOException {
        List<EvidenceRecord> records = new ArrayList<>();
        StreamSeal exported = cluster.createClient(seal.stream().shard())
                .copyStream(SimulatedCluster.RUN_ID, seal, batch -> batch.decodeRecords(records::add));
        exportedStreams.put(seal.stream(), records);
        if (!exported.equals(seal) || !seal.closedByWriter()) {
            defectiveStreams.add(seal.stream());
        }
    }

    private static List<Attempt> listEngineAttempts(List<Event> events) {
        return events.stream()
                .filter(event ->
                        event instanceof Attempt attempt && attempt.sender().isEngineHost())
                .map(Attempt.class::cast)
                .toList();
    }

    private static Set<Integer> findRepeatedSteps(List<Event> events) {
        Set<Integer> deliveredSteps = new HashSet<>();
        return Set.copyOf(listEngineAttempts(events).stream()
                .distinct()
                .map(Attempt::step)
                .filter(step -> !deliveredSteps.add(step))
                .toList());
    }

    @Override
    public RunDescription getRun() {
        return RUN;
    }

    @Override
    public Plan getPlan() {
        return PLAN;
    }

    @Override
    public String getDigest() {
        return "sha256:0";
    }

    @Override
    public Optional<String> readStream(StreamId stream, Consumer<EvidenceRecord> consumer) {
        exportedStreams.get(stream).forEach(consumer);
        return defectiveStreams.contains(stream) ? Optional.of("differs from its seal") : Optional.empty();
    }
}
