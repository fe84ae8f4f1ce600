package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.event.ClaimEvent.BodyFailed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.plan.Fault;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.judge.Judge;
import dev.effectcert.verdict.simulation.Incidents.Exposure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The truth of one simulated history, beside the judge's findings about its steps.
 *
 * @param faultNames the kinds of fault that occurred
 * @param errors the wrong verdicts, and any contradiction within the simulator
 */
record JudgedHistory(
        long seed,
        Simulation.Options options,
        EngineDesign design,
        boolean hasOnlyNoise,
        boolean hasNoise,
        List<JudgedStep> steps,
        Set<String> faultNames,
        List<String> errors) {

    static final String UNCONFIRMED_FAULT = "UNCONFIRMED";
    static final String HELD_MESSAGE = "HELD_MESSAGE";
    static final String FAILED_BODY = "FAILED_BODY";

    /** A run as small as a simulation never passes the others, which need races and scenarios. */
    private static final Set<Requirement> JUDGED_REQUIREMENTS =
            EnumSet.of(Requirement.SINGLE_EFFECT, Requirement.NO_LOST_EFFECT, Requirement.STABLE_IDENTITY);

    record JudgedStep(int step, int effectCount, boolean isViolated, Exposure exposure, List<Finding> findings) {
        Outcome getOutcome() {
            return computeOutcome(findings.stream());
        }
    }

    /** Uses its own threads, because the judge's parallel streams would wait behind these tasks in the common pool. */
    static List<JudgedHistory> judgeSeeds(long firstSeed, int count, LongFunction<Simulation> simulator) {
        try (ExecutorService executor =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            List<CompletableFuture<JudgedHistory>> futures = LongStream.range(firstSeed, firstSeed + count)
                    .mapToObj(seed ->
                            CompletableFuture.supplyAsync(() -> judgeSimulation(simulator.apply(seed)), executor))
                    .toList();
            return futures.stream().map(CompletableFuture::join).toList();
        }
    }

    static JudgedHistory judgeSeed(long seed) {
        return judgeSimulation(Simulation.runSimulation(seed));
    }

    static JudgedHistory judgeSimulation(Simulation simulation) {
        Context context = simulation.context;
        List<Finding> findings = new ArrayList<>();
        List<String> errors = new ArrayList<>();
        Judge.judgeEvidence(simulation.evidence, (requirement, finding) -> {
            if (finding.reason() == Reason.CHECKER_FAILED || requirement == Requirement.EVIDENCE_COMPLETE) {
                errors.add("the judge could not judge %s: %s".formatted(requirement, finding));
            } else if (finding.step() != null && JUDGED_REQUIREMENTS.contains(requirement)) {
                findings.add(finding);
            }
        });
        List<JudgedStep> steps = IntStream.range(0, context.plan().getStepCount())
                // A tick may be skipped.
                .filter(step -> context.truth().countEffects(step) > 0
                        || !context.plan().getWorkflowOfStep(step).isSchedule())
                .mapToObj(step -> judgeStep(context, step, findings))
                .toList();
        steps.forEach(step -> findError(context.design(), step)
                .ifPresent(error -> errors.add("step %s %s: %s".formatted(step.step(), error, step))));
        findings.stream()
                .filter(finding -> finding.reason().getStatus() != Status.MET
                        && steps.stream().noneMatch(step -> finding.step() == step.step()))
                .forEach(finding -> errors.add("the judge objects to a skipped tick: " + finding));
        for (JudgedStep step : steps) {
            if (step.effectCount() != 1 && step.isViolated() && step.getOutcome() == Outcome.PASS) {
                new VisibleViolations(context, step.step())
                        .findRule()
                        .ifPresent(rule -> errors.add("step %s visibly breaks %s, but the judge passes it: %s"
                                .formatted(step.step(), rule, step)));
            }
        }
        return new JudgedHistory(
                simulation.evidence.getRun().seed(),
                simulation.options,
                context.design(),
                simulation.hasOnlyNoise,
                context.truth().incidents.hasNoise() || context.design().healthLatencyNs() > 0,
                steps,
                listFaultNames(simulation),
                errors);
    }

    private static JudgedStep judgeStep(Context context, int step, List<Finding> findings) {
        int effectCount = context.truth().countEffects(step);
        boolean mayBeExcused = effectCount == 0
                ? context.design().isAtMostOnce()
                : context.design().isEffectivelyOnce();
        return new JudgedStep(
                step,
                effectCount,
                context.truth().isViolated(step),
                mayBeExcused ? context.truth().findExposure(step) : Exposure.NONE,
                findings.stream().filter(finding -> finding.step() == step).toList());
    }

    /** Each step is compared by itself, so that a right finding on one step cannot hide a wrong one on another. */
    private static Optional<String> findError(EngineDesign design, JudgedStep step) {
        if (!step.isViolated()) {
            if (step.effectCount() != 1 && step.getOutcome() == Outcome.PASS && step.exposure() != Exposure.FAULT) {
                return Optional.of("was touched by no fault, but the judge excuses it");
            }
            return Optional.of("has no violation, but the judge fails it")
                    .filter(_ -> step.getOutcome() == Outcome.FAIL);
        }
        if (design.hasMutation(Mutation.NONE)) {
            return Optional.of("has a violation, although the simulated engine should be correct");
        }
        return switch (step.exposure()) {
            case NONE ->
                Optional.of("has an undisturbed violation, but the judge does not fail it")
                        .filter(_ -> step.getOutcome() != Outcome.FAIL);
            case NOISE ->
                Optional.of("has a violation beside noise alone, but the judge passes it")
                        .filter(_ -> step.getOutcome() == Outcome.PASS);
            case FAULT -> Optional.empty();
        };
    }

    private static Set<String> listFaultNames(Simulation simulation) {
        Set<String> names = new TreeSet<>();
        simulation.getUnplannedFaultKinds().forEach(kind -> names.add(kind.name()));
        EvidenceLog log = simulation.context.log();
        List<Fault> faults = simulation.context.plan().getFaults();
        log.streamEntries(FaultLanded.class)
                .map(entry -> faults.get(entry.event().fault()))
                .forEach(fault -> names.add(
                        fault.role() == Fault.Role.SERVICES
                                ? fault.role().name()
                                : fault.partition() == null
                                        ? fault.kind().name()
                                        : fault.partition().toString()));
        if (log.streamEntries(FaultSkipped.class)
                .anyMatch(entry -> entry.event().reason() == SkipReason.NOT_CONFIRMED)) {
            names.add(UNCONFIRMED_FAULT);
        }
        log.streamEntries(MessageHeld.class).limit(1).forEach(_ -> names.add(HELD_MESSAGE));
        log.streamEntries(BodyFailed.class).limit(1).forEach(_ -> names.add(FAILED_BODY));
        return names;
    }

    private static Outcome computeOutcome(Stream<Finding> findings) {
        List<Status> statuses =
                findings.map(finding -> finding.reason().getStatus()).toList();
        if (statuses.contains(Status.UNMET)) {
            return Outcome.FAIL;
        }
        return statuses.stream().allMatch(Status.MET::equals) ? Outcome.PASS : Outcome.BLOCKED;
    }

    Outcome getOutcome() {
        return computeOutcome(steps.stream().flatMap(step -> step.findings().stream()));
    }

    boolean isCorrectEngine() {
        return design.hasMutation(Mutation.NONE);
    }

    boolean hasRepeat() {
        return steps.stream().anyMatch(step -> step.effectCount() > 1);
    }

    boolean hasMissingEffect() {
        return steps.stream().anyMatch(step -> step.effectCount() == 0);
    }

    boolean hasViolation() {
        return steps.stream().anyMatch(JudgedStep::isViolated);
    }

    /** Returns whether the least disturbed violation has {@code exposure}. */
    boolean hasViolationWith(Exposure exposure) {
        return steps.stream()
                .filter(JudgedStep::isViolated)
                .map(JudgedStep::exposure)
                .min(Comparator.naturalOrder())
                .equals(Optional.of(exposure));
    }
}
