package dev.effectcert.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.verdict.FencedEvidence;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.TaskEnding;
import dev.effectcert.verdict.Watermarks;
import dev.effectcert.verdict.judge.Judge;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ends the records of simulated histories at random points, and compares what still counts with the judgment of the whole. */
class LostTaskSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("simulation.count", 1500);
    private static final int CUT_COUNT = 3;
    private static final List<TaskEnding> ENDINGS = List.of(TaskEnding.values());

    private record StepReason(int step, Reason reason) {}

    @Test
    void shouldCountNoFindingThatTheMissingRecordsRefute() {
        List<String> invented = new ArrayList<>();
        Map<Reason, Integer> keptCounts = new EnumMap<>(Reason.class);
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            Simulation simulation = Simulation.runSimulation(seed);
            EvidenceSource evidence = Watermarks.addWatermarks(simulation.evidence);
            Set<StepReason> whole = listFindings(evidence);
            SplittableRandom random = new SplittableRandom(seed);
            for (int cut = 0; cut < CUT_COUNT; cut++) {
                for (StepReason finding : listFindings(cutEvidence(evidence, random))) {
                    keptCounts.merge(finding.reason(), 1, Integer::sum);
                    // A later execution can add a worse finding to the step.
                    if (whole.stream()
                            .noneMatch(other -> other.step() == finding.step()
                                    && other.reason().compareTo(finding.reason()) <= 0)) {
                        invented.add("seed %s: %s".formatted(seed, finding));
                    }
                }
            }
        }
        System.out.println("Findings that count in a lost task: " + keptCounts);

        assertThat(invented).isEmpty();
        assertThat(keptCounts).containsKeys(Reason.REPEATED_EFFECT, Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldKeepEachViolationInEveryLongerPrefixHoweverItEnds() {
        List<String> erased = new ArrayList<>();
        int violationCount = 0;
        for (long seed = 1; seed <= SEED_COUNT / 3; seed++) {
            EvidenceSource evidence = Watermarks.addWatermarks(Simulation.runSimulation(seed).evidence);
            SplittableRandom random = new SplittableRandom(seed);
            List<EvidenceRecord> records = Watermarks.listRecords(evidence);
            Map<Integer, Long> recordCounts = records.stream()
                    .collect(Collectors.groupingBy(record -> record.id().agent(), Collectors.counting()));
            Set<StepReason> violations = Set.of();
            for (double share : random.doubles(CUT_COUNT).sorted().toArray()) {
                TaskEnding ending = ENDINGS.get(random.nextInt(ENDINGS.size()));
                List<EvidenceRecord> prefix = records.stream()
                        .filter(record -> record.id().sequence()
                                < share * recordCounts.get(record.id().agent()))
                        .toList();
                Set<StepReason> later = listFindings(ending.endTask(evidence, prefix));
                later.removeIf(finding -> finding.reason().getStatus() != Status.UNMET);
                if (!listSteps(later).containsAll(listSteps(violations))) {
                    erased.add("seed %s: %s after %s, but %s before".formatted(seed, later, ending, violations));
                }
                violations = later;
            }
            violationCount += violations.size();
        }

        assertThat(erased).isEmpty();
        assertThat(violationCount).isPositive();
    }

    private static List<Integer> listSteps(Set<StepReason> findings) {
        return findings.stream().map(StepReason::step).toList();
    }

    /** Each agent ends at a record of its own, and may lack some of its last records. */
    private static EvidenceSource cutEvidence(EvidenceSource evidence, SplittableRandom random) {
        Map<Integer, Long> recordCounts = Watermarks.listRecords(evidence).stream()
                .collect(Collectors.groupingBy(record -> record.id().agent(), Collectors.counting()));
        long[] ends = IntStream.range(0, recordCounts.size())
                .mapToLong(agent -> random.nextLong(recordCounts.get(agent)))
                .toArray();
        int gapLength = random.nextInt(4);
        return new FencedEvidence(evidence, record -> {
            long end = ends[record.id().agent()];
            return record.id().sequence() < end - gapLength || record.id().sequence() == end;
        });
    }

    private static Set<StepReason> listFindings(EvidenceSource evidence) {
        Set<StepReason> findings = new HashSet<>();
        Judge.judgeEvidence(evidence, (_, finding) -> {
            if (finding.reason() == Reason.CHECKER_FAILED) {
                findings.add(new StepReason(-1, finding.reason()));
            } else if (finding.step() != null
                    && finding.reason().getStatus() != Status.MET
                    && finding.reason() != Reason.UNDECIDED_FINDING
                    && finding.reason() != Reason.PLAN_INCOMPLETE
                    && finding.reason() != Reason.FAULT_LOG_MISMATCH) {
                findings.add(new StepReason(finding.step(), finding.reason()));
            }
        });
        return findings;
    }
}
