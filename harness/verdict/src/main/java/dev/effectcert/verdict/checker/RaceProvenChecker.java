package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.LinkEvent.FramingLost;
import dev.effectcert.evidence.event.LinkEvent.TrafficEncrypted;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Race;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Checks {@code race-proven}, and counts the proven races. */
final class RaceProvenChecker implements Checker {
    private final RunHistory history;
    private final Profile.Races settings;
    private final Map<Integer, Race> racesByStep;
    private final SortedMap<Integer, Integer> provenByWidth = new TreeMap<>();
    private final Map<Reason, List<Finding>> unprovenByReason = new EnumMap<>(Reason.class);

    RaceProvenChecker(RunHistory history) {
        this.history = history;
        settings = history.plan().getProfile().races();
        racesByStep = history.plan().getRaces().stream()
                .filter(race -> race.order() == Race.Order.LOCKSTEP)
                .collect(Collectors.toMap(Race::step, race -> race));
    }

    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        Race race = racesByStep.get(step.getStep());
        if (race == null
                || step.findEvent(Dispatched.class, event -> event.race() == race.id())
                        .isEmpty()) {
            return;
        }
        RaceProof proof = RaceProof.proveRace(race, step, history.clocks());
        // A race that excuses a repeat would excuse a broken claim too, so it shows nothing.
        boolean isExcused =
                repeat.filter(finding -> finding.reason().isPermittedRepeat()).isPresent();
        Reason reason = proof.isProven() && isExcused ? Reason.RACE_OUTLASTED_LEASE : proof.reason();
        if (reason == Reason.SATISFIED) {
            provenByWidth.merge(proof.width(), 1, Integer::sum);
        } else {
            String predicate = "was raced by %s executors without proof of overlap"
                    .formatted(race.hosts().size());
            unprovenByReason
                    .computeIfAbsent(reason, _ -> new ArrayList<>())
                    .add(Finding.createForStep(reason, race.step(), predicate, proof.records()));
        }
    }

    @Override
    public void checkRun(Consumer<Finding> findings) {
        boolean lacksRaces = countProven() < settings.minimumProven();
        if (lacksRaces || history.plan().isCertifying()) {
            findEncryption().ifPresent(findings);
        }
        findUnreadableTraffic().ifPresent(findings);
        if (lacksRaces) {
            // Spare races absorb occasional failures, so the most frequent one is the cause.
            unprovenByReason.values().stream()
                    .max(Comparator.comparingInt(List::size))
                    .ifPresent(unproven -> unproven.forEach(findings));
        }
        requireMinimum(findings);
    }

    /** Races may be proven on one link while another hides its messages from the experiments. */
    private Optional<Finding> findEncryption() {
        return history.log().listEvents(TrafficEncrypted.class).stream()
                .findFirst()
                .map(record -> new Finding(
                        Reason.TRAFFIC_ENCRYPTED,
                        null,
                        "Host %s encrypted its traffic to %s."
                                .formatted(
                                        record.event().sender().host(),
                                        Objects.requireNonNullElse(
                                                record.event().target().service(), "a peer")),
                        List.of(record.id())));
    }

    /** Messages that name the workflow may stay visible, and the experiments would then omit the others, such as a COMMIT. */
    private Optional<Finding> findUnreadableTraffic() {
        return history.log().listEvents(FramingLost.class).stream()
                .filter(record -> record.event().feature() != null)
                .findFirst()
                .map(record -> Finding.createForRun(
                        Reason.TRAFFIC_UNREADABLE,
                        "Host %s used %s."
                                .formatted(
                                        record.event().sender().host(),
                                        record.event().feature()),
                        record.id()));
    }

    void requireMinimum(Consumer<Finding> findings) {
        int widest = settings.widths().lastKey();
        int widestCount = provenByWidth.getOrDefault(widest, 0);
        if (countProven() < settings.minimumProven() || widestCount < settings.minimumProvenWidest()) {
            findings.accept(Finding.createForRun(
                    Reason.TOO_FEW_RACES,
                    "%s races were proven, %s of them at width %s; the profile requires %s and %s."
                            .formatted(
                                    countProven(),
                                    widestCount,
                                    widest,
                                    settings.minimumProven(),
                                    settings.minimumProvenWidest())));
        }
    }

    int countProven() {
        return provenByWidth.values().stream().mapToInt(Integer::intValue).sum();
    }

    SortedMap<Integer, Integer> getProvenByWidth() {
        return Collections.unmodifiableSortedMap(provenByWidth);
    }
}
