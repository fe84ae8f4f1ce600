package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.Verdict.DetectionPower.Shares;
import dev.effectcert.verdict.classifier.RepeatClassifier;
import dev.effectcert.verdict.history.Disturbances;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The judge's positive control. It adds a synthetic duplicate to each step of a seeded sample of the load, and
 * classifies it among the run's own faults and noise.
 */
final class DetectionPowerChecker implements Checker {
    private static final double MAX_PASSING_SHARE = 0.05;
    private static final long CONCURRENT_DELAY_NS = 1_000_000;
    private static final long DELAY_AFTER_COMPLETION_NS = 100_000_000;
    private static final String DUPLICATE_ID = "synthetic duplicate";

    private final RunHistory history;
    private final RepeatClassifier classifier;
    private final Verdict.@Nullable DetectionPower power;

    DetectionPowerChecker(RunHistory history, RepeatClassifier classifier) {
        this.history = history;
        this.classifier = classifier;
        power = measurePower();
    }

    /** Returns null if the load has no step that could be duplicated. */
    Verdict.@Nullable DetectionPower getPower() {
        return power;
    }

    @Override
    public void checkRun(Consumer<Finding> findings) {
        // A smoke test has so many faults for each step that they alone can exceed the limit.
        if (power != null && history.plan().isCertifying()) {
            checkShare("concurrent", power.concurrent(), findings);
            checkShare("post-completion", power.afterCompletion(), findings);
        }
    }

    private static void checkShare(String kind, Shares shares, Consumer<Finding> findings) {
        if (shares.pass() > MAX_PASSING_SHARE) {
            findings.accept(Finding.createForRun(
                    Reason.LOW_DETECTION_POWER,
                    String.format(
                            Locale.ROOT,
                            "Losses were so frequent that %.1f%% of the synthetic %s duplicates would have passed.",
                            100 * shares.pass(),
                            kind)));
        }
    }

    private Verdict.@Nullable DetectionPower measurePower() {
        List<StepRecords> steps = history.sample()
                .streamLoadSteps(history)
                .parallel()
                .filter(step -> step.getExecutions().size() == 1
                        && history.findCompletionOfStep(step.getStep()).isPresent())
                .toList();
        Timings timings = history.run().manifest().timings();
        long takeoverNs = Objects.requireNonNullElse(timings.takeoverTimeout(), timings.recoveryDeadline())
                .toNanos();
        Shares concurrent = measureShares(steps, step -> step.getAttempts().getFirst(), CONCURRENT_DELAY_NS);
        Shares afterTakeover = measureShares(steps, step -> step.getAttempts().getFirst(), takeoverNs);
        Shares afterCompletion = measureShares(
                steps, step -> history.findCompletionOfStep(step.getStep()).orElseThrow(), DELAY_AFTER_COMPLETION_NS);
        return concurrent == null || afterTakeover == null || afterCompletion == null
                ? null
                : new Verdict.DetectionPower(concurrent, afterTakeover, afterCompletion);
    }

    /** Duplicates each of {@code steps} at {@code delayNs} after its record that {@code selectOrigin} returns. */
    private @Nullable Shares measureShares(
            List<StepRecords> steps, Function<StepRecords, Recorded<?>> selectOrigin, long delayNs) {
        List<Status> statuses = steps.parallelStream()
                .flatMap(step -> createDuplicate(step, selectOrigin.apply(step), delayNs)
                        .flatMap(duplicate -> classifier.classifyStep(step.withRecord(duplicate, history.steps())))
                        .stream())
                .map(finding -> finding.reason().getStatus())
                .toList();
        double failCount = Collections.frequency(statuses, Status.UNMET);
        double passCount = Collections.frequency(statuses, Status.MET);
        int count = statuses.size();
        return count == 0
                ? null
                : new Shares(failCount / count, (count - failCount - passCount) / count, passCount / count);
    }

    /** The sender is another host that was running under no fault. */
    private Optional<EvidenceRecord> createDuplicate(StepRecords step, Recorded<?> origin, long delayNs) {
        Attempt original = step.getAttempts().getFirst().event();
        List<Sender> senders = history.incarnations().listAll();
        long offset = new SplittableRandom(history.run().seed() + step.getStep()).nextInt();
        for (int index = 0; index < senders.size(); index++) {
            Sender sender = senders.get(Math.floorMod(offset + index, senders.size()));
            int agent = history.incarnations().getAgent(sender);
            long timeNs = history.clocks().estimateTimeNs(origin, agent) + delayNs;
            if (sender.host() != original.sender().host()
                    && history.incarnations().getLifetime(sender).containsTime(timeNs)
                    && new Disturbances(history)
                            .streamFacts(sender, agent, step.getStep(), new TimeRange(timeNs, timeNs))
                            .noneMatch(fault ->
                                    !fault.kind().isNoise() && !fault.kind().hitsMembers())) {
                return Optional.of(new EvidenceRecord(
                        new RecordId(agent, Long.MAX_VALUE),
                        timeNs,
                        new Attempt(step.getStep(), sender, original.logicalId(), DUPLICATE_ID, DUPLICATE_ID, "")));
            }
        }
        return Optional.empty();
    }
}
