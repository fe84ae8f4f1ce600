package dev.effectcert.variants;

import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.Claimer;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.StoreClient;
import java.util.Optional;

/** No other host takes over from host 0. Only a fault on another owner therefore shows the defect of {@link ForeignRerun}. */
final class IrreplaceableHost extends Claimer {
    IrreplaceableHost(HostContext context) {
        super(context);
    }

    @Override
    public Optional<Snapshot> claimWorkflow(StoreClient store, String workflowId) {
        boolean isReserved = context.environment().getHostId() != 0
                && store.readSnapshot(workflowId)
                        .filter(snapshot -> snapshot.owner().startsWith(formatHostPrefix(0)))
                        .isPresent();
        return isReserved ? Optional.empty() : super.claimWorkflow(store, workflowId);
    }

    @Override
    protected String createExecutorId() {
        return formatHostPrefix(context.environment().getHostId()) + super.createExecutorId();
    }

    private static String formatHostPrefix(int host) {
        return host + ":";
    }

    /** Kind E: a successor runs a dispatched first step again that another host has committed. */
    static final class ForeignRerun extends StepRunner {
        private final String hostPrefix;

        ForeignRerun(HostContext context) {
            super(context);
            hostPrefix = formatHostPrefix(context.environment().getHostId());
        }

        @Override
        protected Delivery runBody(Workflow workflow, int stepIndex) {
            Delivery delivery = super.runBody(workflow, stepIndex);
            return new Delivery(hostPrefix + delivery.deliveryId(), delivery.executionId());
        }

        @Override
        public void recoverStep(Snapshot snapshot, int stepIndex, Delivery delivery) {
            if (stepIndex == 0
                    && snapshot.workflow().awaitsDispatch()
                    && !delivery.deliveryId().startsWith(hostPrefix)) {
                runStep(snapshot, stepIndex);
            } else {
                super.recoverStep(snapshot, stepIndex, delivery);
            }
        }
    }
}
