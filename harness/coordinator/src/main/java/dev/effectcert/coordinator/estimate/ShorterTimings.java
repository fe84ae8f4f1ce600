package dev.effectcert.coordinator.estimate;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the declared timings that make a run long, by estimating it with shorter ones. Every method is a pure function. */
public final class ShorterTimings {
    // The adapters in engines/ have about these, and keep their leases on a busy machine.
    private static final Duration SHORT_LEASE = Duration.ofSeconds(6);
    private static final Duration SHORT_ACK_TIMEOUT = Duration.ofSeconds(2);
    private static final int TIMEOUTS_PER_RECOVERY_DEADLINE = 5;
    private static final int TIMEOUTS_PER_HORIZON = 3;
    private static final Duration MIN_RECOVERY_DEADLINE = Duration.ofSeconds(20);
    private static final Duration MIN_HORIZON = Duration.ofSeconds(10);
    private static final double MIN_SAVED_SHARE = 0.2;

    /**
     * Timings with which a run is much shorter.
     *
     * @param subject a noun phrase for the engine's setting
     * @param timings by their key in the manifest
     */
    public record Proposal(
            String subject, Map<String, Duration> timings, Duration declaredDuration, Duration proposedDuration) {}

    private ShorterTimings() {}

    public static List<Proposal> listProposals(Manifest manifest, Profile profile, int coreCount) {
        Map<String, Map<String, Duration>> candidates = listCandidates(manifest.timings());
        if (candidates.isEmpty()) {
            return List.of();
        }
        Duration declared = RunModel.estimateRun(manifest, profile, coreCount).duration();
        List<Proposal> proposals = new ArrayList<>();
        candidates.forEach((subject, timings) -> {
            ObjectNode tree = Json.MAPPER.valueToTree(manifest);
            timings.forEach(tree.withObjectProperty("timings")::putPOJO);
            Duration proposed = RunModel.estimateRun(Json.decode(Json.encode(tree), Manifest.class), profile, coreCount)
                    .duration();
            if (proposed.toSeconds() <= declared.toSeconds() * (1 - MIN_SAVED_SHARE)) {
                proposals.add(new Proposal(subject, timings, declared, proposed));
            }
        });
        return proposals;
    }

    private static Map<String, Map<String, Duration>> listCandidates(Timings declared) {
        Map<String, Map<String, Duration>> candidates = new LinkedHashMap<>();
        Map<String, Duration> timeouts = new LinkedHashMap<>();
        putIfShorter(timeouts, "takeoverTimeout", declared.takeoverTimeout(), SHORT_LEASE);
        putIfShorter(timeouts, "sessionTimeout", declared.sessionTimeout(), SHORT_LEASE);
        String subject = timeouts.isEmpty() ? "the ack timeout" : "the lease";
        if (!timeouts.isEmpty()) {
            putIfShorter(
                    timeouts,
                    "stepTimeout",
                    isVisibilityTimeout(declared) ? declared.stepTimeout() : null,
                    SHORT_LEASE);
            putIfShorter(timeouts, "clockSkewTolerance", declared.clockSkewTolerance(), SHORT_LEASE.dividedBy(2));
        }
        if (declared.ackTimeout().compareTo(SHORT_LEASE) > 0) {
            timeouts.put("ackTimeout", SHORT_ACK_TIMEOUT);
        }
        if (!timeouts.isEmpty()) {
            timeouts.putAll(shortenDeadline(declared, SHORT_LEASE));
            timeouts.putAll(shortenHorizon(declared, SHORT_LEASE));
            candidates.put(subject, timeouts);
        }
        Duration longestTimeout = Collections.max(Plan.listTimeouts(declared));
        candidates.put("the slowest recovery", shortenDeadline(declared, longestTimeout));
        candidates.put("the longest retry delay", shortenHorizon(declared, longestTimeout));
        candidates.values().removeIf(Map::isEmpty);
        return candidates;
    }

    /** A run waits for no {@code stepTimeout} beyond {@code recoveryDeadline}. */
    private static boolean isVisibilityTimeout(Timings declared) {
        return declared.stepTimeout() != null && declared.stepTimeout().compareTo(declared.recoveryDeadline()) <= 0;
    }

    private static Map<String, Duration> shortenDeadline(Timings declared, Duration timeout) {
        Map<String, Duration> timings = new LinkedHashMap<>();
        Duration deadline =
                Collections.max(List.of(MIN_RECOVERY_DEADLINE, timeout.multipliedBy(TIMEOUTS_PER_RECOVERY_DEADLINE)));
        putIfShorter(timings, "recoveryDeadline", declared.recoveryDeadline(), deadline);
        return timings;
    }

    private static Map<String, Duration> shortenHorizon(Timings declared, Duration timeout) {
        Map<String, Duration> timings = new LinkedHashMap<>();
        Duration horizon = Collections.max(List.of(MIN_HORIZON, timeout.multipliedBy(TIMEOUTS_PER_HORIZON)));
        putIfShorter(timings, "redeliveryHorizon", declared.redeliveryHorizon(), horizon);
        return timings;
    }

    private static void putIfShorter(
            Map<String, Duration> timings, String key, @Nullable Duration declared, Duration proposed) {
        if (declared != null && proposed.compareTo(declared) < 0) {
            timings.put(key, proposed);
        }
    }
}
