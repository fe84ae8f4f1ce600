package dev.effectcert.variants;

import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.Claimer;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.StoreClient;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Parts whose defects need an unusual workflow. */
final class WorkflowShapeDefects {
    private WorkflowShapeDefects() {}

    /** A successor reads only the first page of the committed deliveries. */
    static final class TruncatedHistory extends Claimer {
        private static final int PAGE_SIZE = 100;

        TruncatedHistory(HostContext context) {
            super(context);
        }

        @Override
        public Optional<Snapshot> claimWorkflow(StoreClient store, String workflowId) {
            return super.claimWorkflow(store, workflowId).map(snapshot -> {
                Map<Integer, Delivery> firstPage = new TreeMap<>(snapshot.deliveries()).headMap(PAGE_SIZE);
                return new Snapshot(
                        snapshot.workflow(), snapshot.state(), snapshot.owner(), snapshot.claim(), firstPage);
            });
        }
    }

    /** Step 10 of workflow "a" and step 0 of workflow "a1" get the same logical id. */
    static final class UnseparatedLogicalId extends StepRunner {
        UnseparatedLogicalId(HostContext context) {
            super(context);
        }

        @Override
        public String getLogicalId(Workflow workflow, int stepIndex) {
            return workflow.workflowId() + stepIndex;
        }
    }
}
