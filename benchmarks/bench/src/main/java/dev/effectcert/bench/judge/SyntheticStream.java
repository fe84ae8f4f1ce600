package dev.effectcert.bench.judge;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.ClaimEvent.BarrierReleased;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.LockstepRound;
import dev.effectcert.evidence.event.ClaimEvent.RacerState;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.LatencySample;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.evidence.stream.BatchSink;
import dev.effectcert.evidence.stream.HashChain;
import dev.effectcert.evidence.stream.RecordCodec;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.Race;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Generates one stream of a {@link SyntheticRun}. Each stream's generator enumerates all of the run's records, and
 * encodes its own share. Confined to one thread.
 */
final class SyntheticStream {
    private static final long WRITER_ID = 1;
    private static final int RECORDS_PER_BATCH = 16;
    private static final long RECORD_INTERVAL_NS = 12_500;
    private static final int RECORDS_PER_SECOND = 80_000;

    private record PendingStep(PlannedWorkflow workflow, int index) {}

    private final SyntheticRun run;
    private final Plan plan;
    private final HashChain chain;
    private final BatchSink sink;
    private final List<byte[]> batch = new ArrayList<>();
    private long sequence;

    SyntheticStream(SyntheticRun run, Plan plan, HashChain chain, BatchSink sink) {
        this.run = run;
        this.plan = plan;
        this.chain = chain;
        this.sink = sink;
    }

    void writeStream() throws IOException {
        // A lane writes to one shard unless that shard is slow.
        if (chain.getStream().shard()
                == chain.getStream().lane() % run.description().shardCount()) {
            addCanaries();
            for (Race race : plan.getRaces()) {
                addRace(race);
            }
            for (Fault fault : plan.getFaults()) {
                addEvent(() -> new FaultSkipped(fault.id(), SkipReason.ANCHOR_NOT_REACHED));
            }
            addWorkflows();
            addEvent(Sealed::new);
            flushBatch();
        }
        sink.acceptBatch(chain.createCloseBatch(WRITER_ID));
    }

    private void addCanaries() throws IOException {
        for (int shard = 0; shard < run.description().shardCount(); shard++) {
            CanaryPlanted canary = new CanaryPlanted(plan.getFirstCanaryStep() + shard, shard, 2, 3);
            for (int execution : List.of(0, 0, 1)) {
                addEvent(() -> createAttempt(canary.step(), Sender.CANARY, execution));
            }
            addEvent(() -> canary);
        }
    }

    private void addRace(Race race) throws IOException {
        int step = race.step();
        Map<Integer, RacerState> racers = new TreeMap<>();
        for (int host : race.hosts()) {
            int dispatch = racers.size();
            racers.put(dispatch, RacerState.REPLY_HELD);
            addEvent(() -> new Dispatched(step, dispatch, host, race.id()));
            addEvent(() -> new ClaimEntered(step, dispatch, new Sender(host, 1), formatLogicalId(step)));
        }
        addEvent(() -> new BarrierReleased(step, race.id(), List.copyOf(racers.keySet()), false));
        addEvent(() -> new LockstepRound(step, race.id(), 1, racers));
        for (int dispatch : racers.keySet()) {
            addEvent(() ->
                    new ClaimReported(step, dispatch, new Sender(race.hosts().get(dispatch), 1), dispatch == 0, true));
        }
    }

    /** Interleaves the steps of as many workflows as the profile keeps in flight. */
    private void addWorkflows() throws IOException {
        int inFlightLimit = plan.getProfile().hosts() * plan.getProfile().load().workflowsInFlightPerHost();
        Queue<PendingStep> pending = new ArrayDeque<>();
        for (PlannedWorkflow workflow : plan.getWorkflows()) {
            addEvent(() -> new WorkflowSubmitted(workflow.index(), workflow.host()));
            pending.add(new PendingStep(workflow, 0));
            while (pending.size() >= inFlightLimit) {
                addNextStep(pending);
            }
        }
        while (!pending.isEmpty()) {
            addNextStep(pending);
        }
    }

    private void addNextStep(Queue<PendingStep> pending) throws IOException {
        PendingStep next = pending.remove();
        PlannedWorkflow workflow = next.workflow();
        int step = workflow.firstStep() + next.index();
        Supplier<Event> attempt = () -> createAttempt(step, new Sender(workflow.host(), 1), 0);
        addEvent(attempt);
        if (run.retriedSteps().get(step)) {
            addEvent(attempt);
        }
        if (run.duplicatedSteps().get(step)) {
            addEvent(() -> createAttempt(step, new Sender(workflow.host() ^ 1, 1), 1));
        }
        if (next.index() + 1 < workflow.stepCount()) {
            pending.add(new PendingStep(workflow, next.index() + 1));
        } else {
            addEvent(() -> new WorkflowCompleted(workflow.index(), List.of()));
        }
        if ((step + 1) % RECORDS_PER_SECOND == 0) {
            addEvent(() -> new LatencySample(RECORDS_PER_SECOND, 1_000_000, 3_000_000, 9_000_000));
        }
    }

    private Attempt createAttempt(int step, Sender sender, int execution) {
        long seed = run.description().seed();
        return new Attempt(
                step,
                sender,
                formatLogicalId(step),
                new UUID(seed + execution, step).toString(),
                new UUID(step, seed + execution).toString(),
                step < plan.getStepCount() ? plan.getPayload(step) : "");
    }

    private static String formatLogicalId(int step) {
        return "synthetic-step-" + step;
    }

    private void addEvent(Supplier<Event> event) throws IOException {
        if (sequence % run.description().laneCount() == chain.getStream().lane()) {
            batch.add(RecordCodec.encodeRecord(
                    new EvidenceRecord(new RecordId(0, sequence), sequence * RECORD_INTERVAL_NS, event.get())));
            if (batch.size() == RECORDS_PER_BATCH) {
                flushBatch();
            }
        }
        sequence++;
    }

    private void flushBatch() throws IOException {
        sink.acceptBatch(chain.createBatch(WRITER_ID, batch));
        batch.clear();
    }
}
