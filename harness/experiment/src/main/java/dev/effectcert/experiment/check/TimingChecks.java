package dev.effectcert.experiment.check;

import static dev.effectcert.experiment.check.ContractViolationException.requireCondition;
import static dev.effectcert.experiment.check.TimingReview.formatMeasurement;

import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.check.PartResult.State;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.supervisor.engine.Incarnation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures the engine's timings under one fault each, for a {@link TimingReview}. The checking thread owns it. */
final class TimingChecks {
    /** How long a declared recovery may be overdue and still be measured. */
    private static final Duration MAX_OVERRUN = Duration.ofMinutes(1);

    private final CheckDeployment deployment;
    private final CheckDriver driver;
    private final EventLog log;
    private final CheckHooks hooks;
    private final Manifest manifest;
    private final Timings declared;
    private final TimingReview review;
    private final List<ConnectionEnded> faultFreeClosures;
    private @Nullable Recovery crashTakeover;

    /** A workflow whose first step waits at its gate on {@code owner}. */
    private record HeldStep(TestWorkflow workflow, Sender owner, Stopwatch sinceSubmission) {}

    TimingChecks(
            CheckDeployment deployment,
            CheckDriver driver,
            EventLog log,
            CheckHooks hooks,
            List<ConnectionEnded> faultFreeClosures) {
        this.faultFreeClosures = faultFreeClosures;
        this.deployment = deployment;
        this.driver = driver;
        this.log = log;
        this.hooks = hooks;
        manifest = deployment.getContext().plan().getManifest();
        declared = manifest.timings();
        review = new TimingReview(manifest);
    }

    PartResult checkAckTimeout(String part) {
        TestWorkflow workflow = driver.createSequence(CheckDriver.NO_GATE, false);
        CompletableFuture<PendingResponse> ack = hooks.holdNextAck(workflow.firstStep());
        CompletableFuture<Stopwatch> sinceAttempt = ack.thenApply(_ -> startStopwatch());
        driver.startWorkflow(0, workflow);
        driver.waitUntil(sinceAttempt::isDone, "A step delivered no effect", "Run every started workflow.");
        // A client that half-closes its connection is never known to wait.
        boolean wasWaiting = ack.join().isConnectionOpen();
        BooleanSupplier isDisconnected = () -> wasWaiting && !ack.join().isConnectionOpen();
        // An attempt with the same ids may be a concurrent one, so only a new execution shows a timeout.
        var _ = driver.pollUntil(
                () -> isDisconnected.getAsBoolean() || driver.hasRepeat(workflow) || driver.isCompleted(0, workflow),
                declared.ackTimeout().plus(declared.recoveryDeadline()));
        boolean hasDisconnected = isDisconnected.getAsBoolean();
        boolean hasGivenUp = hasDisconnected || driver.hasRepeat(workflow);
        Duration wait = sinceAttempt.join().getElapsedTime();
        ack.join().sendResponse();
        driver.awaitCompletion(0, workflow);
        if (!hasGivenUp) {
            return new PartResult(
                    part,
                    State.WARNING,
                    "The host left an unanswered attempt open for %s, so ackTimeout could not be measured."
                            .formatted(formatMeasurement(wait)));
        }
        review.reviewAckWait(wait, hasDisconnected);
        return createResult(part, "the host waited " + formatMeasurement(wait));
    }

    PartResult checkTakeover(String part) {
        HeldStep step = holdStep();
        Duration timeout = getRecoveryTimeout(declared.takeoverTimeout() != null);
        Recovery takeover = observeUnderFault(step, process -> {
                    process.ensureExited();
                    return awaitRecovery(step, timeout);
                })
                .orElse(null);
        Optional<Recovery> recovery =
                Optional.ofNullable(takeover).or(() -> awaitRecovery(step, getRecoveryTimeout(true)));
        finishStep(step);
        crashTakeover = takeover;
        review.reviewCrash(takeover);
        recovery.ifPresent(review::reviewRecovery);
        return createResult(
                part,
                takeover == null
                        ? "none; the restarted host recovered " + describeRecovery(recovery)
                        : "from a killed host " + describeRecovery(recovery));
    }

    PartResult checkOwnership(String part) {
        if (crashTakeover == null) {
            return createResult(part, "no takeover");
        }
        HeldStep step = holdStep();
        // A lease ends after a pause as it did after the crash, but the next scan for it may be further off.
        Duration timeout =
                getRecoveryTimeout(!manifest.hasConnectionOwnership()).plus(crashTakeover.sinceFault());
        Optional<Recovery> takeover = observeUnderFault(step, process -> {
            try {
                requireCondition(process.pauseProcess(), "A host did not stop on SIGSTOP.");
                return awaitRecovery(step, timeout);
            } finally {
                process.resumeProcess();
            }
        });
        finishStep(step);
        review.reviewPause(crashTakeover, takeover.orElse(null));
        return createResult(part, "takeover from a paused host " + describeRecovery(takeover));
    }

    PartResult checkGracefulStop(String part) {
        HeldStep step = holdStep();
        String warning = observeUnderFault(step, process -> {
            try {
                return observeDrain(step, process);
            } finally {
                process.ensureExited();
            }
        });
        finishStep(step);
        return new PartResult(part, warning.isEmpty() ? State.OK : State.WARNING, warning);
    }

    String formatDeclaration() {
        return review.formatDeclaration();
    }

    /** Returns a warning, or an empty string. */
    private String observeDrain(HeldStep step, Incarnation owner) {
        var _ = owner.terminateProcess();
        if (owner.awaitExit(CheckDriver.OBSERVATION_TIME)) {
            return "On SIGTERM the host exited at once, without finishing its running step. If the engine can drain,"
                    + " call its shutdown from the adapter's signal handler, or a run tests each graceful stop as a crash.";
        }
        hooks.openGate(step.workflow().firstStep());
        return owner.awaitExit(declared.recoveryDeadline())
                ? ""
                : "The host did not exit within recoveryDeadline of SIGTERM, so a run waits that long and kills it."
                        + " Call the engine's shutdown from the adapter's signal handler, and then exit.";
    }

    private HeldStep holdStep() {
        TestWorkflow workflow = driver.createSequence(0, false);
        Stopwatch sinceSubmission = startStopwatch();
        driver.startWorkflow(0, workflow);
        driver.waitUntil(
                () -> !hooks.listGateEntries(workflow.firstStep()).isEmpty(),
                "A gated step did not enter its gate",
                "Make every host keep running workflows after another host's fault.");
        return new HeldStep(
                workflow, hooks.listGateEntries(workflow.firstStep()).getFirst().sender(), sinceSubmission);
    }

    private void finishStep(HeldStep step) {
        hooks.openGate(step.workflow().firstStep());
        driver.awaitCompletion(0, step.workflow());
    }

    /** {@code observer} applies a fault to the owner of {@code step}. Returns once that host is ready again. */
    private <T> T observeUnderFault(HeldStep step, Function<Incarnation, T> observer) {
        Host host = deployment.getHost(step.owner().host());
        requireCondition(host.tryReserve(), "A process exited by itself. Read its output.");
        try {
            return observer.apply(host.getIncarnation());
        } finally {
            host.restoreReadiness();
            host.releaseReservation();
        }
    }

    private Optional<Recovery> awaitRecovery(HeldStep step, Duration timeout) {
        Stopwatch sinceFault = startStopwatch();
        long earlierClosureCount = log.listClosures().size();
        int otherHost = (step.owner().host() + 1) % CheckDeployment.HOSTS.size();
        // Any other engine's status may depend on the owner, which cannot answer.
        boolean mayAbandon = manifest.guarantee() == Guarantee.AT_MOST_ONCE;
        boolean isRecovered = driver.pollUntil(
                () -> hooks.listGateEntries(step.workflow().firstStep()).stream()
                                .anyMatch(entry -> !entry.sender().equals(step.owner()))
                        || (mayAbandon && driver.isCompleted(otherHost, step.workflow())),
                timeout);
        return isRecovered
                ? Optional.of(new Recovery(
                        step.sinceSubmission().getElapsedTime(),
                        sinceFault.getElapsedTime(),
                        hasLostConnection(step.owner(), earlierClosureCount)))
                : Optional.empty();
    }

    /** A close that the other hosts get too, after the same request and not from a restart, is the routine end of a stream. */
    private boolean hasLostConnection(Sender owner, long earlierClosureCount) {
        Set<String> routineShapes = Stream.concat(
                        faultFreeClosures.stream(), log.listClosures().stream().skip(earlierClosureCount))
                .filter(closure -> !closure.sender().equals(owner))
                .map(ConnectionEnded::request)
                .collect(Collectors.toSet());
        return log.listClosures().stream()
                .skip(earlierClosureCount)
                .anyMatch(closure -> closure.sender().equals(owner) && !routineShapes.contains(closure.request()));
    }

    private Duration getRecoveryTimeout(boolean isExpected) {
        return declared.recoveryDeadline().plus(isExpected ? MAX_OVERRUN : Duration.ZERO);
    }

    private PartResult createResult(String part, String measurement) {
        List<String> problems = review.drainProblems();
        return problems.isEmpty()
                ? new PartResult(part, State.OK, measurement)
                : new PartResult(part, State.FAILED, String.join("\n", problems));
    }

    private static String describeRecovery(Optional<Recovery> recovery) {
        return recovery.map(present -> "after " + formatMeasurement(present.sinceFault()))
                .orElse("not seen");
    }

    private Stopwatch startStopwatch() {
        return new Stopwatch(deployment.getContext().gateway().getRecorder());
    }
}
