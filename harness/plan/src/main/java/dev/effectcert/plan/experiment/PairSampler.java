package dev.effectcert.plan.experiment;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses second faults. Each draw has a seed of its own, so no sample depends on the order of the others. */
record PairSampler(ActionCatalog catalog, long seed, int pairsPerFault) {
    /** A traced fault stands for all the single faults that start the same recovery, and its messages get this many shares. */
    private static final int TRACED_FAULT_WEIGHT = 50;

    List<Experiment> samplePairs(Trace trace) {
        Experiment base = trace.base();
        // A dispatch needs a workflow that awaits one, whose points are not the traced ones.
        List<Injection> injections = catalog.listInjections(base.workflow(), trace.points()).stream()
                .filter(injection -> injection.action() != ActionKind.DISPATCH_TO_RIVALS)
                .toList();
        if (base.precondition() == Precondition.SETTLED_STEP) {
            // The other faults do to this recovery what they do to that of the first step.
            return injections.stream()
                    .filter(second -> second.point().kind().isMessage()
                            && (displacesSuccessor(second) || interruptsRecovery(second)))
                    .map(second -> appendInjection(base, second))
                    .toList();
        }
        if (!base.injections().isEmpty()) {
            Stream<Injection> messageFaults = shuffleInjections(base, injections)
                    .filter(second -> second.point().kind().isMessage())
                    .sorted(Comparator.comparing(PairSampler::displacesSuccessor)
                            .thenComparing(PairSampler::interruptsRecovery)
                            .reversed())
                    .limit((long) TRACED_FAULT_WEIGHT * pairsPerFault);
            return Stream.concat(
                            injections.stream()
                                    .filter(second -> !second.point().kind().isMessage()),
                            messageFaults)
                    .map(second -> appendInjection(base, second))
                    .toList();
        }
        if (!base.workflow().equals(WorkflowShape.TWO_STEPS)) {
            return List.of();
        }
        return injections.stream()
                // A fault on hundreds of occupied workers starts a burst of recoveries, which is noise.
                .filter(first -> !first.point().equals(Point.COMPLETION)
                        && first.action() != ActionKind.OCCUPY_WORKERS
                        && first.action() != ActionKind.SATURATE_HOST)
                .flatMap(first -> sampleLaterFaults(base.withInjections(List.of(first)), injections))
                .toList();
    }

    private Stream<Experiment> sampleLaterFaults(Experiment single, List<Injection> injections) {
        Injection first = single.injections().getFirst();
        int firstStep = first.point().step();
        // Every recovery ends in an attempt, so that point needs no trace.
        Stream<Injection> recoveryFaults = injections.stream()
                .filter(second -> first.action() == ActionKind.CRASH_HOST
                        && second.point().equals(Point.atStep(Point.Kind.ATTEMPT, firstStep))
                        && displacesSuccessor(second));
        List<Injection> laterInjections = injections.stream()
                .filter(second ->
                        second.point().step() > firstStep || second.point().equals(Point.COMPLETION))
                .toList();
        return Stream.concat(recoveryFaults, drawByBatch(single, injections, laterInjections).stream())
                .map(second -> appendInjection(single, second));
    }

    /**
     * First faults with one action and release draw the same {@link BatchKey}s, so that their pairs can share faults. Each then draws
     * its own second fault for that key. So every one of the {@code candidates} is as likely as in an independent draw.
     */
    private List<Injection> drawByBatch(Experiment single, List<Injection> injections, List<Injection> candidates) {
        Injection first = single.injections().getFirst();
        Experiment withoutPoint =
                single.withInjections(List.of(new Injection(Point.SUBMISSION, first.action(), first.release())));
        Function<Injection, Optional<BatchKey>> keyFinder = second -> BatchKey.findKey(appendInjection(single, second));
        Map<Optional<BatchKey>, Deque<Injection>> candidatesByKey = shuffleInjections(single, candidates)
                .collect(Collectors.groupingBy(keyFinder, Collectors.toCollection(ArrayDeque::new)));
        return shuffleInjections(withoutPoint, injections)
                .filter(Set.copyOf(candidates)::contains)
                .limit(pairsPerFault)
                .map(keyFinder)
                .map(key -> Objects.requireNonNull(candidatesByKey.get(key)).remove())
                .toList();
    }

    /** These put two recoveries of one step side by side or in a row, so they run under every seed. */
    private static boolean displacesSuccessor(Injection injection) {
        ActionKind action = switch (injection.point().kind()) {
            case REQUEST, REPLY, PUSH -> ActionKind.DELAY_MESSAGE;
            case ATTEMPT -> ActionKind.ANSWER_UNAVAILABLE;
            default -> ActionKind.CRASH_HOST;
        };
        return injection.action() == action
                && injection.release() != Release.NEXT_STEP_AT_GATE
                && injection.release() != Release.COMPLETION;
    }

    /** These leave a recovery of several writes half done, or make it repeat a write. */
    private static boolean interruptsRecovery(Injection injection) {
        return injection.action() == ActionKind.DROP_MESSAGE
                || (injection.action() == ActionKind.CRASH_HOST
                        && injection.point().kind() == Point.Kind.REPLY);
    }

    private Stream<Injection> shuffleInjections(Experiment single, List<Injection> injections) {
        List<Injection> shuffled = new ArrayList<>(injections);
        Collections.shuffle(shuffled, new SplittableRandom(seed ^ HexFormat.fromHexDigitsToLong(single.computeId())));
        return shuffled.stream();
    }

    private static Experiment appendInjection(Experiment single, Injection second) {
        return single.withInjections(List.of(single.injections().getFirst(), second));
    }
}
