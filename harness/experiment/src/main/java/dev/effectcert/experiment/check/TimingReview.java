package dev.effectcert.experiment.check;

import dev.effectcert.protocol.config.Durations;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the declared timings with measured ones. One measurement can refute a bound but cannot prove it, so a
 * declared value is kept unless a measurement contradicts it. Nor can it replace one: the time to a takeover includes the wait for the
 * engine's next scan. Too long a lease would fail a correct engine, and too short a one would excuse a broken one. Not thread-safe.
 */
final class TimingReview {
    private static final long ROUNDING_MS = 100;
    /** The least timing that the built-in profiles admit. */
    private static final long MIN_TIMING_MS = 200;

    /** It is no duration, so a manifest that still has it is refused. */
    private static final String PLACEHOLDER = "FILL_IN";

    private static final String TAKEOVER_TIMEOUT = "takeoverTimeout";
    private static final String SESSION_TIMEOUT = "sessionTimeout";
    private static final String RECOVERY_DEADLINE = "recoveryDeadline";
    private static final String ACK_TIMEOUT = "ackTimeout";

    private static final String NOT_MEASURED = " # not measured";
    private static final Set<Capability> WAITS = Set.of(Capability.TIMERS, Capability.SIGNALS, Capability.SCHEDULES);

    private final Manifest manifest;
    private final Timings declared;
    private final boolean hasServices;
    private final List<String> problems = new ArrayList<>();
    private boolean hasConnectionOwnership;

    /** For each timing that must come from the engine's configuration, how to derive it. */
    private final Map<String, String> adviceByKey = new HashMap<>();

    private Duration longestRecovery = Duration.ZERO;
    private Duration ackTimeout;

    TimingReview(Manifest manifest) {
        this.manifest = manifest;
        declared = manifest.timings();
        hasServices = !manifest.services().isEmpty();
        hasConnectionOwnership = manifest.hasConnectionOwnership();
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
        // A closed connection permits a repeat by itself. Without one, only the declared timeout does.
        Duration tolerance =
                (hasDisconnected ? declared.ackTimeout().dividedBy(4) : Duration.ZERO).plusMillis(ROUNDING_MS);
        boolean isShorter = wait.plus(tolerance).compareTo(declared.ackTimeout()) < 0;
        // A busy machine can only lengthen the wait, so this direction needs more.
        boolean isLonger = hasDisconnected
                && wait.minus(tolerance).compareTo(declared.ackTimeout().multipliedBy(2)) > 0;
        if (isShorter || isLonger) {
            if (hasDisconnected) {
                ackTimeout = roundTiming(wait);
            } else {
                adviceByKey.put(
                        ACK_TIMEOUT, "the host's timeout without its backoff, at most " + formatMeasurement(wait));
            }
            addProblem("The host waited %s for an ack, but ackTimeout is %s.", wait, declared.ackTimeout());
        }
    }

    /** The owner of a step was killed and stayed down. {@code takeover} is null if no other host took the step. */
    void reviewCrash(@Nullable Recovery takeover) {
        if (takeover == null) {
            // Without services, the killed host may have been the only one to store the workflow.
            if (declared.takeoverTimeout() != null && hasServices) {
                adviceByKey.put(TAKEOVER_TIMEOUT, "omit it if no host ever takes over, or else raise recoveryDeadline");
                hasConnectionOwnership = false;
                addProblem("No host took over the step of a killed host, although the manifest declares a takeover.");
            }
            return;
        }
        if (declared.takeoverTimeout() == null) {
            adviseLease(takeover);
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
                adviceByKey.remove(TAKEOVER_TIMEOUT);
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
            // Under connection ownership, takeoverTimeout was no lease.
            if (manifest.hasConnectionOwnership()) {
                adviseLease(pauseTakeover);
            }
        } else if (declared.stepTimeout() == null) {
            reviewSession(pauseTakeover);
        }
        reviewRecovery(pauseTakeover);
    }

    void reviewRecovery(Recovery recovery) {
        Duration delay = recovery.sinceFault();
        if (delay.compareTo(declared.recoveryDeadline()) <= 0 || delay.compareTo(longestRecovery) <= 0) {
            return;
        }
        if (longestRecovery.isZero()) {
            addProblem(
                    "An interrupted step was recovered after %s, but recoveryDeadline is %s.",
                    delay, declared.recoveryDeadline());
        }
        longestRecovery = delay;
        adviceByKey.put(
                RECOVERY_DEADLINE,
                "the lease, the interval of the recovery scan and a restart, well above " + formatMeasurement(delay));
    }

    /** Returns the lines of a manifest that no measurement contradicts. */
    String formatDeclaration() {
        StringBuilder text = new StringBuilder(hasConnectionOwnership ? "ownership: connection" : "ownership: lease");
        if (manifest.claimsAhead() != null) {
            text.append("\nclaimsAhead: ").append(manifest.claimsAhead()).append(NOT_MEASURED);
        } else if (!Collections.disjoint(manifest.capabilities(), WAITS)) {
            text.append(
                    "\n# Add claimsAhead: true if an executor owns a step while it waits for its timer, signal or tick.");
        }
        text.append("\ntimings:");
        appendTiming(text, TAKEOVER_TIMEOUT, declared.takeoverTimeout());
        appendTiming(text, "stepTimeout", declared.stepTimeout());
        appendTiming(text, SESSION_TIMEOUT, hasConnectionOwnership ? declared.sessionTimeout() : null);
        appendTiming(text, RECOVERY_DEADLINE, declared.recoveryDeadline());
        appendTiming(text, ACK_TIMEOUT, ackTimeout);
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
        Duration limit = declared.takeoverTimeout();
        if (limit != null
                && takeover.sinceSubmission().compareTo(limit) < 0
                && !adviceByKey.containsKey(TAKEOVER_TIMEOUT)) {
            adviseLease(takeover);
            addProblem(
                    "A step was taken over %s after its submission, but takeoverTimeout is %s.",
                    takeover.sinceSubmission(), limit);
        }
    }

    /** Under {@code exactly-once} no loss permits a repeat, so the setting may be omitted. */
    private void reviewSession(Recovery takeover) {
        Duration limit = declared.sessionTimeout();
        if (limit == null && manifest.guarantee() != Guarantee.EXACTLY_ONCE) {
            adviseSession(takeover);
            addProblem(
                    "A paused host lost its connection, and its step after %s, but sessionTimeout is not declared.",
                    takeover.sinceFault());
        } else if (limit != null && takeover.sinceSubmission().compareTo(limit) < 0) {
            adviseSession(takeover);
            addProblem(
                    "A paused host lost its step %s after its submission, but sessionTimeout is %s.",
                    takeover.sinceSubmission(), limit);
        }
    }

    private void adviseLease(Recovery takeover) {
        adviceByKey.putIfAbsent(
                TAKEOVER_TIMEOUT,
                "the lease less its renewal interval, at most " + formatMeasurement(takeover.sinceSubmission()));
    }

    private void adviseSession(Recovery takeover) {
        adviceByKey.put(
                SESSION_TIMEOUT,
                "the shortest silence that ends a connection, at most "
                        + formatMeasurement(takeover.sinceSubmission()));
    }

    private static Duration roundTiming(Duration duration) {
        long roundedMs = (duration.toMillis() + ROUNDING_MS / 2) / ROUNDING_MS * ROUNDING_MS;
        return Duration.ofMillis(Math.max(MIN_TIMING_MS, roundedMs));
    }

    private void addProblem(String template, Duration... durations) {
        problems.add(template.formatted(
                Stream.of(durations).map(TimingReview::formatMeasurement).toArray()));
    }

    private void appendTiming(StringBuilder text, String key, @Nullable Duration value) {
        String advice = adviceByKey.get(key);
        if (advice != null) {
            text.append("\n  %s: %s # %s".formatted(key, PLACEHOLDER, advice));
        } else if (value != null) {
            text.append("\n  ").append(key).append(": ").append(Durations.format(value));
        }
    }
}
