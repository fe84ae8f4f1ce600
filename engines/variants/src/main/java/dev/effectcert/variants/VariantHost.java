package dev.effectcert.variants;

import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.reference.host.Claimer;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.ReferenceHost;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.host.TickScheduler;
import dev.effectcert.sdk.EngineHost;
import dev.effectcert.sdk.HostEnvironment;
import dev.effectcert.sdk.HostServer;
import dev.effectcert.variants.replicated.FailoverRelay;
import dev.effectcert.variants.replicated.ReplicaCheckpoints;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/** The reference host with the parts that its arguments name substituted, and with a ground-truth log. */
public final class VariantHost {
    private static final Map<String, Function<HostContext, Object>> PARTS = Map.ofEntries(
            Map.entry("read-then-write", ReadThenWriteClaimer::new),
            Map.entry("read-probe-write", ReadThenWriteClaimer.ProbeAfterRead::new),
            Map.entry("stale-read", BrokenClaimers.StaleRead::new),
            Map.entry("no-done-marker", BrokenClaimers.NoDoneMarker::new),
            Map.entry("host-as-owner", BrokenClaimers.HostAsOwner::new),
            Map.entry("startup-adoption", StartupAdoption::new),
            Map.entry("no-probe", VacuousParts.NoProbe::new),
            Map.entry("fake-probe", VacuousParts.FakeProbe::new),
            Map.entry("serial-executors", VacuousParts.SerialExecutors::new),
            Map.entry("no-delivery", VacuousParts.NoDelivery::new),
            Map.entry("no-gate", context -> new GateOmission(context, 1)),
            Map.entry("intermittent-gate", context -> new GateOmission(context, 5)),
            Map.entry("per-executor-id", IdentityDefects.PerExecutorId::new),
            Map.entry("shared-logical-id", IdentityDefects.SharedLogicalId::new),
            Map.entry("shared-delivery-id", IdentityDefects.SharedDeliveryId::new),
            Map.entry("derived-delivery-id", HonestRunners.DerivedDeliveryId::new),
            Map.entry("new-id-on-retry", IdentityDefects.NewIdOnRetry::new),
            Map.entry("no-fencing", FencingDefects.NoFencing::new),
            Map.entry("any-live-lease", FencingDefects.AnyLiveLease::new),
            Map.entry("conflict-ignored", FencingDefects.ConflictIgnored::new),
            Map.entry("unfenced-drain", FencingDefects.UnfencedDrain::new),
            Map.entry("endless-redelivery", DeliveryDefects.EndlessRedelivery::new),
            Map.entry("lost-effect", DeliveryDefects.LostEffect::new),
            Map.entry("assumed-delivered", DeliveryDefects.AssumedDelivered::new),
            Map.entry("payload-deduplication", DeliveryDefects.PayloadDeduplication::new),
            Map.entry("rare-duplicate", DeliveryDefects.RareDuplicate::new),
            Map.entry("late-redelivery-6s", context -> new LateRedelivery(context, Duration.ofSeconds(6))),
            Map.entry("late-redelivery-4m", context -> new LateRedelivery(context, Duration.ofMinutes(4))),
            Map.entry("late-retry-4s", context -> new LateRetry(context, Duration.ofSeconds(4))),
            Map.entry("late-retry-1m", context -> new LateRetry(context, Duration.ofMinutes(1))),
            Map.entry("sibling-replanned", SiblingReplanning::new),
            Map.entry("incompatible-release", context -> new VersionedDeliveryId(context, /* readsOldIds= */ false)),
            Map.entry("compatible-release", context -> new VersionedDeliveryId(context, /* readsOldIds= */ true)),
            Map.entry("random-child-id", context -> new ParentRunner(context, /* derivesChildId= */ false)),
            Map.entry("derived-child-id", context -> new ParentRunner(context, /* derivesChildId= */ true)),
            Map.entry("read-after-restart", ReadAfterRestart::new),
            Map.entry("outbox-pop", TakeoverDefects.OutboxPop::new),
            Map.entry("prefix-cursor", TakeoverDefects.PrefixCursor::new),
            Map.entry("requeue-on-stop", TakeoverDefects.RequeueOnStop::new),
            Map.entry("recovery-without-payload", TakeoverDefects.RecoveryWithoutPayload::new),
            Map.entry("rate-limit-dropped", ReceiverDefects.RateLimitDropped::new),
            Map.entry("close-taken-for-ack", ReceiverDefects.CloseTakenForAck::new),
            Map.entry("exhausted-retries-skipped", ReceiverDefects.ExhaustedRetriesSkipped::new),
            Map.entry("branch-error-ignored", ReceiverDefects.BranchErrorIgnored::new),
            Map.entry("refused-resend-rerun", InterleavingDefects.RefusedResendRerun::new),
            Map.entry("refused-resend-dropped", InterleavingDefects.RefusedResendDropped::new),
            Map.entry("uncommitted-retry-id", InterleavingDefects.UncommittedRetryId::new),
            Map.entry("check-then-commit", InterleavingDefects.CheckThenCommit::new),
            Map.entry("slow-commit-new-id", InterleavingDefects.SlowCommitNewId::new),
            Map.entry("truncated-history", WorkflowShapeDefects.TruncatedHistory::new),
            Map.entry("unseparated-logical-id", WorkflowShapeDefects.UnseparatedLogicalId::new),
            Map.entry("commit-wait", ClockRunners.CommitWait::new),
            Map.entry("read-as-of-local-time", ClockRunners.ReadAsOfLocalTime::new),
            Map.entry("host-clock-lease", HostClockLease::new),
            Map.entry("check-then-create", SubmissionDefects.CheckThenCreate::new),
            Map.entry("reversed-branches", ReversedBranches::new),
            Map.entry("irreplaceable-host", IrreplaceableHost::new),
            Map.entry("foreign-rerun", IrreplaceableHost.ForeignRerun::new),
            Map.entry("claim-ahead", ClaimAhead::new),
            Map.entry("sleeping-runner", ClaimAhead.SleepingRunner::new),
            Map.entry("requeue-after-reset", context -> new RequeueAfterReset(context, /* runsRequeuedStep= */ false)),
            Map.entry("requeue-and-run", context -> new RequeueAfterReset(context, /* runsRequeuedStep= */ true)),
            Map.entry("session-pings", SessionClaimer::createWithPings),
            Map.entry("hourly-rescuer", ClockRunners.HourlyRescuer::createOnWallClock),
            Map.entry("monotonic-rescuer", ClockRunners.HourlyRescuer::createOnMonotonicClock),
            Map.entry("checking-rescuer", ClockRunners.CheckingRescuer::new),
            Map.entry("unrenewed-retry", CapabilityDefects.UnrenewedRetry::new),
            Map.entry("copied-timer", CapabilityDefects.CopiedTimer::createWithRandomId),
            Map.entry("idempotent-timer-copy", CapabilityDefects.CopiedTimer::createWithFixedId),
            Map.entry("signal-resumes-running-step", CapabilityDefects.SignalResumesRunningStep::new),
            Map.entry("forgotten-ticks", CapabilityDefects.ForgottenTicks::new),
            Map.entry("recreated-tick", context -> new CapabilityDefects.RecreatedTick(context, /* keepsId= */ false)),
            Map.entry("idempotent-tick", context -> new CapabilityDefects.RecreatedTick(context, /* keepsId= */ true)),
            Map.entry("rerun-after-error", ErrorReplyRunners.RerunAtOnce::new),
            Map.entry("rerun-on-stop", context -> new ErrorReplyRunners.RerunOnStop(context, /* readsBack= */ false)),
            Map.entry("read-back", context -> new ErrorReplyRunners.RerunOnStop(context, /* readsBack= */ true)),
            Map.entry("restart-workers", ErrorReplyRunners.RestartWorkers::new),
            Map.entry("unread-checkpoint", context -> new RecoveryReads(context, /* repeatsFailedRead= */ false)),
            Map.entry("reread-checkpoint", context -> new RecoveryReads(context, /* repeatsFailedRead= */ true)),
            Map.entry(
                    "late-notification", context -> new NotifiedParent(context, /* ignoresLateNotification= */ false)),
            Map.entry(
                    "ignored-notification",
                    context -> new NotifiedParent(context, /* ignoresLateNotification= */ true)),
            Map.entry("stale-sweep", context -> new OrphanSweep(context, /* rereadsProcesses= */ false)),
            Map.entry("ordered-sweep", context -> new OrphanSweep(context, /* rereadsProcesses= */ true)),
            Map.entry("rerun-after-close", ReceiverDefects.RerunAfterClose::new),
            Map.entry("stale-start-time", context -> new StartTimeScan(context, /* resetsStartTime= */ false)),
            Map.entry("reset-start-time", context -> new StartTimeScan(context, /* resetsStartTime= */ true)),
            Map.entry("send-then-record", HonestRunners.SendThenRecord::new),
            Map.entry("slow-heartbeats", context -> new SlowHeartbeats(context, /* endsOnError= */ false)),
            Map.entry("slow-heartbeats-end-on-error", context -> new SlowHeartbeats(context, /* endsOnError= */ true)),
            Map.entry("late-catch-up", context -> new LateCatchUp(context, /* keepsId= */ false)),
            Map.entry("idempotent-catch-up", context -> new LateCatchUp(context, /* keepsId= */ true)),
            Map.entry("ignored-checkpoints", IgnoredCheckpoints::new),
            Map.entry("no-heartbeats-after-error", HeartbeatOmissions::omitAfterError),
            Map.entry("restored-trigger", RestoredTrigger::new),
            Map.entry("idle-polls", Noise::startIdlePolls),
            Map.entry("stale-error", ReceiverDefects.StaleError::new),
            Map.entry("hedged-body", IdentityDefects.HedgedBody::new),
            Map.entry("derived-execution-id", IdentityDefects.DerivedExecutionId::new),
            Map.entry("rare-rerun", RareRerun::new),
            Map.entry("no-heartbeats", HeartbeatOmissions::omitAlways),
            Map.entry("no-heartbeats-in-drain", HeartbeatOmissions::omitDuringDrain),
            Map.entry("inherited-deadline", CompletionDefects.InheritedDeadline::new),
            Map.entry("session-rollover", CompletionDefects.SessionRollover::new),
            Map.entry("unchecked-completion", CompletionDefects.UncheckedResult::new),
            Map.entry("stale-assignment", StaleAssignment::new),
            Map.entry("double-requeue", DoubleRequeue::new),
            Map.entry("outbox-relay", context -> new OutboxRelay(context, /* ignoresLateMark= */ false)),
            Map.entry("outbox-relay-ignored-mark", context -> new OutboxRelay(context, /* ignoresLateMark= */ true)),
            Map.entry("local-outbox", LocalOutbox::new),
            Map.entry("aggressive-retry", HonestRunners.AggressiveRetry::new),
            Map.entry("late-resend", HonestRunners.LateResend::new),
            Map.entry("slow-steps", HonestRunners.SlowSteps::new),
            Map.entry("slow-claims", HonestClaimers.SlowClaims::new),
            Map.entry("locking-claim", HonestClaimers.LockingClaim::new),
            Map.entry("session-lock", SessionClaimer::createCorrect),
            Map.entry("session-lock-idle-timeout", SessionClaimer::createWithIdleTimeout),
            Map.entry("optimistic-win", HonestClaimers.OptimisticWin::new),
            Map.entry("abandon-in-doubt", AbandonInDoubt::new),
            Map.entry("replica-checkpoints", ReplicaCheckpoints::new),
            Map.entry("no-takeover", NoTakeover::new),
            Map.entry("synced-directory", context -> new HomeOutbox(context, /* syncsDirectory= */ true)),
            Map.entry("unsynced-directory", context -> new HomeOutbox(context, /* syncsDirectory= */ false)),
            Map.entry("peer-forwarding", PeerForwarding::new));

    private VariantHost() {}

    public static void main(String[] partNames) throws IOException {
        startHost(FailoverRelay.relayEnvironment(), partNames);
    }

    static HostServer startHost(HostEnvironment environment, String... partNames) throws IOException {
        GroundTruthGateway gateway = new GroundTruthGateway(environment);
        HostContext context = HostContext.open(environment, gateway);
        List<Object> parts = Stream.of(partNames)
                .map(name -> getFactory(name).apply(context))
                .toList();
        Claimer claimer = findPart(parts, Claimer.class).orElse(new Claimer(context));
        StepRunner runner = findPart(parts, StepRunner.class).orElse(new StepRunner(context));
        ReferenceHost host = new ReferenceHost(
                context,
                claimer,
                Noise.addLongPoll(
                        context, claimer instanceof SessionClaimer sessions ? sessions.guardRunner(runner) : runner),
                findPart(parts, TickScheduler.class).orElse(new TickScheduler()));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            findPart(parts, ErrorReplyRunners.RerunOnStop.class)
                    .ifPresent(ErrorReplyRunners.RerunOnStop::rerunUnfinishedSteps);
            host.close();
        }));
        EngineHost extended = findPart(parts, HostExtension.class)
                .map(extension -> extension.extendHost(host))
                .orElse(host);
        return HostServer.start(environment, Noise.addHealthDelay(new GroundTruthHost(extended, gateway::appendEntry)));
    }

    static Function<HostContext, Object> getFactory(String partName) {
        Function<HostContext, Object> factory = PARTS.get(partName);
        if (factory == null) {
            throw new InvalidInputException(
                    "unknown part \"" + partName + "\"; the parts are " + new TreeSet<>(PARTS.keySet()));
        }
        return factory;
    }

    private static <T> Optional<T> findPart(List<Object> parts, Class<T> type) {
        return parts.stream().filter(type::isInstance).map(type::cast).findFirst();
    }
}
