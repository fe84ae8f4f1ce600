package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.DrainDeadlinePassed;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.RunEvent.SchedulingDelayed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.history.Disturbances;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Compares the times of one step's attempts with the declared {@code redeliveryHorizon}. */
final class ResendAnalysis {
    /** One or two resends past the horizon may be the end of a finite retry policy. */
    private static final int MIN_ENDLESS_RESENDS = 3;

    private record Delivery(Sender sender, String deliveryId) {}

    private final RunHistory history;
    private final Clocks clocks;
    private final StepRecords step;
    private final Timings timings;
    private final long limitNs;
    private final Predicate<Fact.Kind> isDelayKind;

    /** Only a disturbance whose kind satisfies {@code isDelayKind} can delay a resend. */
    ResendAnalysis(RunHistory history, StepRecords step, Predicate<Fact.Kind> isDelayKind) {
        this.isDelayKind = isDelayKind;
        this.history = history;
        this.step = step;
        clocks = history.clocks();
        timings = history.run().manifest().timings();
        limitNs = timings.redeliveryHorizon()
                .plus(history.run().profile().windows().redeliverySlack())
                .toNanos();
    }

    /** Returns false only if no attempt can be past the horizon of another. */
    boolean mayExceedHorizon() {
        Recorded<Attempt> first = step.getAttempts().getFirst();
        for (Recorded<Attempt> attempt : step.getAttempts()) {
            if (attempt.getAgent() != first.getAgent() || attempt.timeNs() - first.timeNs() > limitNs) {
                return true;
            }
        }
        return false;
    }

    List<Finding> listFindings() {
        return Stream.concat(findEndlessResends().stream(), findLateResend(/* countsOtherSteps= */ true).stream())
                .toList();
    }

    /** Finds a process that kept resending a delivery although it was responsive and its acks were prompt. */
    Optional<Finding> findEndlessResends() {
        Map<Delivery, List<Recorded<Attempt>>> deliveries = new LinkedHashMap<>();
        for (Recorded<Attempt> attempt : step.getAttempts()) {
            deliveries
                    .computeIfAbsent(
                            new Delivery(
                                    attempt.event().sender(), attempt.event().deliveryId()),
                            _ -> new ArrayList<>())
                    .add(attempt);
        }
        return deliveries.values().stream()
                .filter(attempts ->
                        attempts.getLast().timeNs() - attempts.getFirst().timeNs() > limitNs)
                .flatMap(attempts -> checkDelivery(attempts).stream())
                .findFirst();
    }

    private Optional<Finding> checkDelivery(List<Recorded<Attempt>> attempts) {
        int agent = attempts.getFirst().getAgent();
        Sender sender = attempts.getFirst().event().sender();
        List<TimeRange> disturbed =
                convertPeriods(streamDisturbances(attempts.getFirst(), attempts.getFirst(), attempts.getLast()), agent);
        Set<RecordId> anomalies = step.indexAckAnomalies().keySet();
        // A disturbance near an attempt can make its sender time out on an ack that the gateway sent promptly.
        Predicate<Recorded<Attempt>> isAcked = attempt -> !anomalies.contains(attempt.id())
                && disturbed.stream()
                        .noneMatch(clocks.convertTime(attempt, agent)
                                .addMargin(timings.ackTimeout().toNanos())::overlapsRange);
        List<Recorded<Attempt>> sinceAck =
                attempts.stream().dropWhile(isAcked.negate()).toList();
        // Until completion, a slow service can make a correct engine lose its lease and resend any number of times.
        boolean neverEnded =
                !history.log().listEvents(DrainDeadlinePassed.class).isEmpty();
        List<RecordId> resends = new ArrayList<>();
        for (int index = 1; index < sinceAck.size(); index++) {
            Recorded<Attempt> resend = sinceAck.get(index);
            long responsiveNs = new TimeRange(sinceAck.getFirst().timeNs(), resend.timeNs())
                    .subtractRanges(disturbed).stream()
                            .mapToLong(TimeRange::getLengthNs)
                            .sum();
            if (responsiveNs > limitNs
                    && isAcked.test(sinceAck.get(index - 1))
                    // An engine may record the ack at any time before the resend, and a disturbance can fail that
                    // write.
                    && disturbed.stream()
                            .noneMatch(new TimeRange(sinceAck.get(index - 1).timeNs(), resend.timeNs())::overlapsRange)
                    && (isAfterCompletion(resend) || (neverEnded && isInQuietPhase(resend)))) {
                resends.add(resend.id());
            }
        }
        if (resends.size() < MIN_ENDLESS_RESENDS) {
            return Optional.empty();
        }
        String predicate = "was resent " + resends.size() + " times by " + Messages.formatSender(sender) + " more than "
                + Messages.formatDuration(limitNs) + " after a prompt ack";
        resends.addFirst(sinceAck.getFirst().id());
        return Optional.of(Finding.createForStep(Reason.ENDLESS_REDELIVERY, step.getStep(), predicate, resends));
    }

    /** Finds an attempt that followed a longer fault-free silence than the manifest allows. */
    Optional<Finding> findLateResend(boolean countsOtherSteps) {
        List<Recorded<Attempt>> attempts = step.getAttempts();
        for (int index = 1; index < attempts.size(); index++) {
            Recorded<Attempt> previous = attempts.get(index - 1);
            Recorded<Attempt> resend = attempts.get(index);
            TimeRange silence = new TimeRange(
                    clocks.convertTime(previous, resend.getAgent()).maxNs(), resend.timeNs());
            // An unfinished step may first have to be taken over.
            long allowedNs = limitNs
                    + (isAfterCompletion(resend)
                            ? 0
                            : timings.recoveryDeadline().toNanos());
            if (silence.getLengthNs() > allowedNs
                    && silence.subtractRanges(listDelays(previous, resend, countsOtherSteps)).stream()
                            .anyMatch(gap -> gap.getLengthNs() - sumSchedulingDelaysNs(gap, resend) > allowedNs)) {
                String predicate = "was sent again by "
                        + Messages.formatSender(resend.event().sender()) + " after "
                        + Messages.formatDuration(silence.getLengthNs()) + " of silence; the limit is "
                        + Messages.formatDuration(allowedNs);
                return Optional.of(Finding.createForStep(
                        Reason.HORIZON_EXCEEDED, step.getStep(), predicate, List.of(previous.id(), resend.id())));
            }
        }
        return Optional.empty();
    }

    /** Lists what could have delayed {@code resend}, on its clock. It may have queued behind other steps' slow acks, or other workflows' refusals. */
    private List<TimeRange> listDelays(Recorded<Attempt> previous, Recorded<Attempt> resend, boolean countsOtherSteps) {
        int agent = resend.getAgent();
        List<TimeRange> delays = new ArrayList<>(convertPeriods(step.listHolds().stream(), agent));
        delays.addAll(convertPeriods(history.processFacts().streamCanaryLapses(agent), agent));
        delays.addAll(convertPeriods(step.indexAckAnomalies().values().stream().filter(_ -> !countsOtherSteps), agent));
        for (Recorded<Attempt> attempt : List.of(previous, resend)) {
            delays.addAll(convertPeriods(streamDisturbances(attempt, previous, resend), agent));
            if (countsOtherSteps) {
                int host = attempt.event().sender().host();
                Stream.concat(
                                history.streams().listSlowAckPeriods(host).stream(),
                                history.indexSiblingRefusals(step.getStep(), host).values().stream())
                        .forEach(period -> delays.add(clocks.convertRange(period, attempt.getAgent(), agent)));
            }
        }
        return delays;
    }

    /** Streams what touched the sender of {@code attempt} from {@code first} to {@code last}, or within an {@code ackTimeout} of them. */
    private Stream<Fact> streamDisturbances(
            Recorded<Attempt> attempt, Recorded<Attempt> first, Recorded<Attempt> last) {
        int agent = attempt.getAgent();
        TimeRange window = clocks.convertTime(first, agent)
                .spanRange(clocks.convertTime(last, agent))
                .addMargin(timings.ackTimeout().toNanos());
        return new Disturbances(history).streamFacts(attempt.event().sender(), agent, step.getStep(), window);
    }

    /** A recovery computes, as when it replays a history. A resend after completion only waits, so a run queue cannot delay it. */
    private long sumSchedulingDelaysNs(TimeRange gap, Recorded<Attempt> resend) {
        if (!isDelayKind.test(Fact.Kind.AGENT_STALL) || isAfterCompletion(resend)) {
            return 0;
        }
        return history.log().listEvents(SchedulingDelayed.class, resend.getAgent()).stream()
                .filter(record ->
                        record.timeNs() - record.event().durationNs() >= gap.minNs() && record.timeNs() <= gap.maxNs())
                .mapToLong(record -> record.event().delayNs())
                .sum();
    }

    private List<TimeRange> convertPeriods(Stream<Fact> disturbances, int agent) {
        return disturbances
                .filter(disturbance -> isDelayKind.test(disturbance.kind()))
                .map(disturbance -> clocks.convertRange(disturbance.period(), disturbance.agent(), agent))
                .toList();
    }

    private boolean isAfterCompletion(Recorded<Attempt> attempt) {
        return history.findCompletionOfStep(step.getStep())
                .filter(completion -> clocks.isBefore(completion, attempt))
                .isPresent();
    }

    private boolean isInQuietPhase(Recorded<Attempt> attempt) {
        return history.log().listEvents(PhaseStarted.class, attempt.getAgent()).stream()
                .anyMatch(start -> start.event().phase() == Phase.QUIET && clocks.isBefore(start, attempt));
    }
}
