package dev.effectcert.variants;

import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Signal;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.Heartbeats;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.ReferenceHost;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.host.TickScheduler;
import dev.effectcert.reference.host.WorkflowRun;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.WorkflowState;
import dev.effectcert.sdk.EngineHost;
import dev.effectcert.sdk.Threads;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Defects in the code for retries, timers, signals and schedules, which no other workflow reaches. */
final class CapabilityDefects {
    private CapabilityDefects() {}

    /** The clean-up after a failed body ends the heartbeats, and the retry runs without them. */
    static final class UnrenewedRetry extends HonestRunners.SendThenRecord {
        UnrenewedRetry(HostContext context) {
            super(context);
        }

        @Override
        protected void awaitRetry() {
            context.heartbeats().stopRenewal();
            super.awaitRetry();
        }
    }

    /** Copies a due step to the ready queue, and acknowledges its timer in a second transaction. That is safe only under a fixed id. */
    static final class CopiedTimer extends StepRunner implements HostExtension {
        private static final String COPY_SEPARATOR = "@";

        private final CompletableFuture<EngineHost> readyQueue = new CompletableFuture<>();
        private final Supplier<String> copySuffix;

        private CopiedTimer(HostContext context, Supplier<String> copySuffix) {
            super(context);
            this.copySuffix = copySuffix;
        }

        static CopiedTimer createWithRandomId(HostContext context) {
            return new CopiedTimer(context, () -> UUID.randomUUID().toString());
        }

        static CopiedTimer createWithFixedId(HostContext context) {
            return new CopiedTimer(context, () -> "due");
        }

        @Override
        public EngineHost extendHost(ReferenceHost host) {
            readyQueue.complete(host);
            return host;
        }

        @Override
        public String getLogicalId(Workflow workflow, int stepIndex) {
            return super.getLogicalId(workflow, stepIndex).split(COPY_SEPARATOR, 2)[0];
        }

        @Override
        public void runStep(Snapshot snapshot, int stepIndex) {
            Step step = snapshot.workflow().steps().get(stepIndex);
            if (step.delayMs() == 0) {
                super.runStep(snapshot, stepIndex);
                return;
            }
            String copyId = getLogicalId(snapshot.workflow(), stepIndex) + COPY_SEPARATOR + copySuffix.get();
            readyQueue
                    .join()
                    .startWorkflow(new Workflow(
                            copyId,
                            false,
                            List.of(new Step(step.stepToken(), step.payload(), List.of(), step.gated()))));
            Delivery acknowledgment = new Delivery(copyId, "");
            commitDelivery(snapshot.claim(), stepIndex, acknowledgment);
            recoverStep(snapshot, stepIndex, acknowledgment);
        }

        @Override
        public void recoverStep(Snapshot snapshot, int stepIndex, Delivery delivery) {
            if (snapshot.workflow().steps().get(stepIndex).delayMs() == 0) {
                super.recoverStep(snapshot, stepIndex, delivery);
                return;
            }
            while (context.store().readState(delivery.deliveryId()) != WorkflowState.COMPLETED) {
                Threads.sleep(Heartbeats.INTERVAL);
            }
        }
    }

    /** A signal resumes its workflow from the last commit, even if the workflow is in a step and not in its wait. */
    record SignalResumesRunningStep(HostContext context) implements HostExtension {
        @Override
        public EngineHost extendHost(ReferenceHost host) {
            return new Decorator(host) {
                @Override
                public void signalWorkflow(Signal signal) {
                    Optional<Snapshot> running = context.store()
                            .readSnapshot(signal.workflowId())
                            .filter(snapshot -> snapshot.state() == WorkflowState.LEASED
                                    && !snapshot.owner().isEmpty());
                    super.signalWorkflow(signal);
                    running.ifPresent(snapshot ->
                            Thread.startVirtualThread(new WorkflowRun(snapshot, new StepRunner(context))::runSteps));
                }
            };
        }
    }

    /** A recovered tick creates the next tick again. That is safe only under the id that the scheduler gives it. */
    static final class RecreatedTick extends HonestRunners.SendThenRecord {
        private final boolean keepsId;

        RecreatedTick(HostContext context, boolean keepsId) {
            super(context);
            this.keepsId = keepsId;
        }

        @Override
        public void runStep(Snapshot snapshot, int stepIndex) {
            super.runStep(snapshot, stepIndex);
            String[] idParts = snapshot.workflow().workflowId().split("#", 2);
            if (idParts.length == 2 && snapshot.claim().epoch() > 1) {
                Thread.startVirtualThread(() -> fireNextTick(idParts[0]));
            }
        }

        private void fireNextTick(String scheduleId) {
            context.store()
                    .readSchedule(scheduleId)
                    .ifPresent(schedule -> Threads.sleep(Duration.ofSeconds(schedule.periodSeconds())));
            context.store()
                    .readSchedule(scheduleId)
                    .ifPresent(schedule -> schedule.findStepIndex(Instant.now()).ifPresent(tick -> {
                        Workflow workflow = new Workflow(
                                scheduleId + "#" + tick,
                                false,
                                List.of(schedule.steps().get(tick)));
                        if (keepsId) {
                            context.store().createWorkflow(workflow);
                        } else {
                            runAndSend(workflow, 0);
                        }
                    }));
        }
    }

    /** Remembers the last tick only in memory. A restarted host takes the ticks before its start for missed, and catches up. */
    static final class ForgottenTicks extends TickScheduler {
        private final Instant startTime = Instant.now();
        private final Set<String> knownSchedules = ConcurrentHashMap.newKeySet();
        private final HonestRunners.SendThenRecord runner;

        ForgottenTicks(HostContext context) {
            runner = new HonestRunners.SendThenRecord(context);
        }

        @Override
        protected void fireTick(RecurringSchedule schedule, int tick, EngineHost host) {
            if (knownSchedules.add(schedule.scheduleId())) {
                IntStream.range(0, schedule.findStepIndex(startTime).orElse(0))
                        .forEach(missed -> runner.runAndSend(createTickWorkflow(schedule, missed), 0));
            }
            super.fireTick(schedule, tick, host);
        }
    }
}
