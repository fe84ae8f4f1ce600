package dev.effectcert.variants;

import dev.effectcert.protocol.Step;
import dev.effectcert.reference.host.Claimer;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.StoreClient;
import dev.effectcert.reference.store.Wait;
import dev.effectcert.sdk.Threads;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Keeps the claim through a timer, instead of suspending the workflow. It needs a {@link SleepingRunner}. */
final class ClaimAhead extends Claimer {
    ClaimAhead(HostContext context) {
        super(context);
    }

    @Override
    public Optional<Snapshot> claimWorkflow(StoreClient store, String workflowId) {
        return super.claimWorkflow(store, workflowId).map(ClaimAhead::skipSuspensions);
    }

    private static Snapshot skipSuspensions(Snapshot snapshot) {
        List<Step> steps = snapshot.workflow().steps();
        List<Wait> timers = IntStream.range(0, steps.size())
                .filter(index -> steps.get(index).delayMs() > 0)
                .mapToObj(index -> new Wait(index, steps.get(index).delayMs(), false))
                .toList();
        return new Snapshot(
                snapshot.workflow(),
                snapshot.state(),
                snapshot.owner(),
                snapshot.claim(),
                snapshot.deliveries(),
                timers);
    }

    /** Sleeps until a step is due, and then runs it without a further request to the store. */
    static final class SleepingRunner extends HonestRunners.SendThenRecord {
        SleepingRunner(HostContext context) {
            super(context);
        }

        @Override
        public void runStep(Snapshot snapshot, int stepIndex) {
            Threads.sleep(
                    Duration.ofMillis(snapshot.workflow().steps().get(stepIndex).delayMs()));
            super.runStep(snapshot, stepIndex);
        }
    }
}
