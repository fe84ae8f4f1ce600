package dev.effectcert.variants;

import dev.effectcert.protocol.Step;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.sdk.Threads;
import java.time.Duration;
import java.util.List;

/** Runs parallel branches one by one, the later first. */
final class ReversedBranches extends StepRunner {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    ReversedBranches(HostContext context) {
        super(context);
    }

    @Override
    public void runStep(Snapshot snapshot, int stepIndex) {
        List<Step> steps = snapshot.workflow().steps();
        int nextIndex = stepIndex + 1;
        boolean hasLaterSibling = nextIndex < steps.size()
                && steps.get(nextIndex).dependsOn().equals(steps.get(stepIndex).dependsOn());
        while (hasLaterSibling && !isCommitted(snapshot.workflow().workflowId(), nextIndex)) {
            Threads.sleep(POLL_INTERVAL);
        }
        super.runStep(snapshot, stepIndex);
    }

    private boolean isCommitted(String workflowId, int stepIndex) {
        return context.store()
                .readSnapshot(workflowId)
                .orElseThrow()
                .deliveries()
                .containsKey(stepIndex);
    }
}
