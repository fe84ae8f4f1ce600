package dev.effectcert.variants;

import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.PeriodicTask;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.WorkflowState;
import dev.effectcert.sdk.Threads;
import dev.effectcert.variants.HonestRunners.SendThenRecord;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Step runners that depend on clocks. Each defect needs a clock fault, and has a correct counterpart. */
final class ClockRunners {
    private ClockRunners() {}

    /** Stamps each delivery with its host's wall clock. A successor waits until its own clock has passed the timestamp. */
    static class CommitWait extends StepRunner {
        CommitWait(HostContext context) {
            super(context);
        }

        @Override
        protected Delivery runBody(Workflow workflow, int stepIndex) {
            Delivery delivery = super.runBody(workflow, stepIndex);
            return new Delivery(System.currentTimeMillis() + ":" + delivery.deliveryId(), delivery.executionId());
        }

        @Override
        public void recoverStep(Snapshot snapshot, int stepIndex, Delivery delivery) {
            Threads.sleep(computeTimeUntilVisible(delivery));
            super.recoverStep(snapshot, stepIndex, delivery);
        }

        static Duration computeTimeUntilVisible(Delivery delivery) {
            long timestampMs = Long.parseLong(delivery.deliveryId().split(":", 2)[0]);
            return Duration.ofMillis(Math.max(0, timestampMs - System.currentTimeMillis()));
        }
    }

    /** Kind E: a successor reads as of its own wall clock, and so misses the delivery of a host whose clock is ahead. */
    static final class ReadAsOfLocalTime extends CommitWait {
        ReadAsOfLocalTime(HostContext context) {
            super(context);
        }

        @Override
        public void recoverStep(Snapshot snapshot, int stepIndex, Delivery delivery) {
            if (computeTimeUntilVisible(delivery).isPositive()) {
                runStep(snapshot, stepIndex);
            } else {
                super.recoverStep(snapshot, stepIndex, delivery);
            }
        }
    }

    /** Kind H: runs the last step of each workflow again that this host began an hour ago, even if it has completed. */
    static class HourlyRescuer extends SendThenRecord {
        private static final Duration SCAN_INTERVAL = Duration.ofMillis(500);
        private static final Duration RESCUE_AGE = Duration.ofHours(1);

        private final Map<String, Long> startTimesMs = new ConcurrentHashMap<>();
        private final LongSupplier clockMs;

        HourlyRescuer(HostContext context, LongSupplier clockMs) {
            super(context);
            this.clockMs = clockMs;
            var _ = new PeriodicTask(SCAN_INTERVAL, 1, this::scanWorkflows);
        }

        static HourlyRescuer createOnWallClock(HostContext context) {
            return new HourlyRescuer(context, System::currentTimeMillis);
        }

        static HourlyRescuer createOnMonotonicClock(HostContext context) {
            return new HourlyRescuer(context, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        }

        @Override
        public void runStep(Snapshot snapshot, int stepIndex) {
            startTimesMs.putIfAbsent(snapshot.workflow().workflowId(), clockMs.getAsLong());
            super.runStep(snapshot, stepIndex);
        }

        void rescueWorkflow(Snapshot snapshot) {
            runAndSend(snapshot.workflow(), snapshot.workflow().steps().size() - 1);
        }

        private void scanWorkflows() {
            startTimesMs.forEach((workflowId, startMs) -> {
                if (clockMs.getAsLong() - startMs > RESCUE_AGE.toMillis()) {
                    startTimesMs.remove(workflowId);
                    context.store().readSnapshot(workflowId).ifPresent(this::rescueWorkflow);
                }
            });
        }
    }

    /** Leaves completed workflows alone. */
    static final class CheckingRescuer extends HourlyRescuer {
        CheckingRescuer(HostContext context) {
            super(context, System::currentTimeMillis);
        }

        @Override
        void rescueWorkflow(Snapshot snapshot) {
            if (snapshot.state() == WorkflowState.CLAIMABLE) {
                super.rescueWorkflow(snapshot);
            }
        }
    }
}
