package dev.effectcert.experiment.check;

import dev.effectcert.protocol.config.Durations;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the declared timings with measured ones. One measurement can refute a bound but cannot prove it, so a
 * declared value is kept unless a measurement contradicts it. Not thread-safe.
 */
final class TimingReview {
    private static final long ROUNDING_MS = 100;
    /** The least timing that the built-in profiles admit. */
    private static final long MIN_TIMING_MS = 200;

    private static final int RECOVERY_MARGIN = 2;
    private static final String NOT_MEASURED = " # not measured";
    private static final Set<Capability> WAITS = Set.of(Capability.TIMERS, Capability.SIGNALS, Capability.SCHEDULES);

    private final Manifest manifest;
    private final Timings declared;
    private final boolean hasServices;
    private final List<String> problems = new ArrayList<>();
    private boolean hasConnectionOwnership;
    private @Nullable Duration takeoverTimeout;
    private @Nullable Duration sessionTimeout;
    private Duration recoveryDeadline;
    private Duration ackTimeout;

    TimingReview(Manifest manifest) {
        this.manifest = manifest;
        declared = manifest.timings();
        sessionTimeout = declared.sessionTimeout();
        hasServices = !manifest.services().isEmpty();
        hasConnectionOwnership = manifest.hasConnectionOwnership();
        takeoverTimeout = declared.takeoverTimeout();
        recoveryDeadline = declared.recoveryDeadline();
        ackTimeout = declared.ackTimeout();
    }

    /** Returns the contradictions that were found since the previous call. */
    List<String> drainProblems() {
        List<String> drained = List.copyOf(problems);
        problems.clear();
        return drained;
    }

    /** Unless {@code hasDisconnected}, the host only sent again after {@code wait}, which may include a backoff */
    void reviewAckWait(Duration wait, boolean hasDisconnected) {
        Duration tolerance = declared.ackTimeout().dividedBy(4).plusMillis(ROUNDING_MS);
        boolean isShorter = wait.plus(tolerance).compareTo(declared.ackTimeout()) < 0;
        // A busy machine can only lengthen the wait, so this direction needs more.
        boolean isLonger = hasDisconnected
                && wait.minus(tolerance).compareTo(declared.ackTimeout().multipliedBy(2)) > 0;
        if (isShorter || isLonger) {
            ackTimeout = roundTiming(wait);
            addProblem("The host waited %s for an ack, but ackTimeout is %s.", wait, declared.ackTimeout());
        }
    }

    /** The owner of a step was killed and stayed down. {@code takeover} is null if no other host took the step. */
    void reviewCrash(@Nullable Recovery takeover) {
        if (takeover == null) {
            // Without services, the killed host may have been the only one to store the workflow.
            if (declared.takeoverTimeout() != null && hasServices) {
                takeoverTimeout = null;
                hasConnectionOwnership = false;
                addProblem("No host took over the step of a killed host, although the manifest declares a takeover.");
            }
            return;
        }
        if (declared.takeoverTimeout() == null) {
            takeoverTimeout = deriveTakeoverTimeout(takeover);
            addProblem(
                    "A host took over the step of a killed host after %s, but takeoverTimeout is not declared.",
                    takeover.sinceFault());
        }
        reviewRecovery(takeover);
    }

    /** After {@code crashTakeover}, an owner was paused. {@code pauseTakeover} is null if no other host took its step. */
    void reviewPause(Recovery crashTakeover, @Nullable Recovery pauseTakeover) {
        if (pauseTakeover == null) {
            if (hasServices && !hasConnectionOwnership) {
                hasConnectionOwnership = true;
                addProblem("A killed host lost its step and a paused one kept it, which is ownership: connection.");
            }
            return;
        }
        // A step timeout, or a service that closes a silent connection, displaces an owner under either kind.
        if (hasConnectionOwnership && declared.stepTimeout() == null && !pauseTakeover.wasDisconnected()) {
            hasConnectionOwnership = false;
            addProblem("A paused host lost its step while its connections were open, which is ownership: lease.");
        }
        if (!hasConnectionOwnership) {
            Stream.of(crashTakeover, pauseTakeover).forEach(this::reviewLease);
        } else if (declared.stepTimeout() == null) {
            reviewSession(pauseTakeover);
        }
        reviewRecovery(pauseTakeover);
    }

    void reviewRecovery(Recovery recovery) {
        if (recovery.sinceFault().compareTo(recoveryDeadline) > 0) {
            recoveryDeadline = roundTiming(recovery.sinceFault().multipliedBy(RECOVERY_MARGIN));
            addProblem(
                    "An interrupted step was recovered after %s, but recoveryDeadline is %s.",
                    recovery.sinceFault(), declared.recoveryDeadline());
        }
    }

    /** Returns the lines of a manifest that agree with every measurement. */
    String formatDeclaration() {
        StringBuilder text = new StringBuilder(hasConnectionOwnership ? "ownership: connection" : "ownership: lease");
        if (manifest.claimsAhead() != null) {
            text.append("\nclaimsAhead: ").append(manifest.claimsAhead()).append(NOT_MEASURED);
        } else if (!Collections.disjoint(manifest.capabilities(), WAITS)) {
            text.append(
                    "\n# Add claimsAhead: true if an executor owns a step while it waits for its timer, signal or tick.");
        }
        text.append("\ntimings:");
        appendTiming(text, "takeoverTimeout", takeoverTimeout);
        appendTiming(text, "stepTimeout", takeoverTimeout == null ? null : declared.stepTimeout());
        appendTiming(text, "sessionTimeout", hasConnectionOwnership ? sessionTimeout : null);
        appendTiming(text, "recoveryDeadline", recoveryDeadline);
        appendTiming(text, "ackTimeout", ackTimeout);
        appendTiming(text, "redeliveryHorizon", declared.redeliveryHorizon());
        text.append(NOT_MEASURED);
        appendTiming(text, "clockSkewTolerance", declared.clockSkewTolerance());
        return text.append(
                        declared.clockSkewTolerance() == null
                                ? "\n  # Add clockSkewTolerance if a lease or a timeout depends on a host's wall clock."
                                : NOT_MEASURED)
                .toString();
    }

    static String formatMeasurement(Duration duration) {
        return Durations.format(Duration.ofMillis(duration.toMillis()));
    }

    /** No lease begins before its workflow is submitted, so this holds however late the fault came. */
    private void reviewLease(Recovery takeover) {
        Duration limit = takeoverTimeout;
        if (limit != null && takeover.sinceSubmission().compareTo(limit) < 0) {
            takeoverTimeout = deriveTakeoverTimeout(takeover);
            addProblem(
                    "A step was taken over %s after its submission, but takeoverTimeout is %s.",
                    takeover.sinceSubmission(), limit);
        }
    }

    /** Under {@code exactly-once} no loss permits a repeat, so the setting may be omitted. */
    private void reviewSession(Recovery takeover) {
        Duration limit = sessionTimeout;
        if (limit == null && manifest.guarantee() != Guarantee.EXACTLY_ONCE) {
            sessionTimeout = deriveTakeoverTimeout(takeover);
            addProblem(
                    "A paused host lost its connection, and its step after %s, but sessionTimeout is not declared.",
                    takeover.sinceFault());
        } else if (limit != null && takeover.sinceSubmission().compareTo(limit) < 0) {
            sessionTimeout = deriveTakeoverTimeout(takeover);
            addProblem(
                    "A paused host lost its step %s after its submission, but sessionTimeout is %s.",
                    takeover.sinceSubmission(), limit);
        }
    }

    /** The fault met a new lease, and most engines renew a lease before half of it has passed. */
    private static Duration deriveTakeoverTimeout(Recovery takeover) {
        return roundTiming(takeover.sinceFault().dividedBy(2));
    }

    private static Duration roundTiming(Duration duration) {
        long roundedMs = (duration.toMillis() + ROUNDING_MS / 2) / ROUNDING_MS * ROUNDING_MS;
        return Duration.ofMillis(Math.max(MIN_TIMING_MS, roundedMs));
    }

    private void addProblem(String template, Duration... durations) {
        problems.add(template.formatted(
                Stream.of(durations).map(TimingReview::formatMeasurement).toArray()));
    }

    private static void appendTiming(StringBuilder text, String key, @Nullable Duration value) {
        if (value != null) {
            text.append("\n  ").append(key).append(": ").append(Durations.format(value));
        }
    }
}
