package dev.effectcert.system;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.system.GroundTruth.Request;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.judge.Judge;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/** Compares a variant's verdict with its hosts' private logs, step by step. */
final class GroundTruthComparison {
    private final Verdict verdict;
    private final GroundTruth truth;
    /** Null for the main deployment. */
    private final Integer cell;

    private final Integer task;

    private final Map<Request, Integer> witnessedCounts = new HashMap<>();
    private final Map<Requirement, List<Finding>> findings;
    private final List<Request> deliveredRequests;

    private GroundTruthComparison(
            RunEvidence evidence, Path logDirectory, Verdict verdict, Map<Requirement, List<Finding>> findings)
            throws IOException {
        this.verdict = verdict;
        this.findings = findings;
        truth = evidence.source instanceof CellEvidence source
                ? new GroundTruth(logDirectory, source)
                : new GroundTruth(logDirectory, evidence.plan);
        cell = evidence.source instanceof CellEvidence source ? source.getCell() : null;
        task = evidence.source.getRun().findTaskNumber();
        for (var record :
                evidence.listEvents(Attempt.class, attempt -> attempt.sender().isEngineHost())) {
            Attempt attempt = record.event();
            Request request = new Request(
                    attempt.step(), attempt.sender(), attempt.logicalId(), attempt.deliveryId(), attempt.executionId());
            witnessedCounts.merge(request, 1, Integer::sum);
        }

        // A host cannot know whether a request without an ack arrived, so the evidence decides only that.
        deliveredRequests = truth.sendCounts.keySet().stream()
                .filter(request -> truth.ackCounts.containsKey(request) || witnessedCounts.containsKey(request))
                .toList();
    }

    static void assertMatchesGroundTruth(Path outputDirectory) throws IOException {
        RunEvidence evidence = new RunEvidence(outputDirectory);
        Verdict verdict = CommandProcess.readVerdict(outputDirectory);
        // The published verdict keeps only the first few findings of each reason.
        Map<Requirement, List<Finding>> findings = new EnumMap<>(Requirement.class);
        Verdict rejudged = Judge.judgeEvidence(
                evidence.bundle,
                (requirement, finding) -> findings.computeIfAbsent(requirement, _ -> new ArrayList<>())
                        .add(finding));
        assertThat(rejudged.requirements()).isEqualTo(verdict.requirements());
        findings.values().forEach(row -> row.removeIf(finding -> finding.reason() == Reason.UNDECIDED_FINDING));
        verdict.coverage().tasks().undecidedFindings().stream()
                .filter(finding -> finding.cell() != null)
                .forEach(findings.computeIfAbsent(Requirement.SINGLE_EFFECT, _ -> new ArrayList<>())::add);
        Stream<RunEvidence> main =
                Stream.of(evidence).filter(_ -> evidence.bundle.getRun().hasMainDeployment());
        for (RunEvidence deployment :
                Stream.concat(main, evidence.readCells().stream()).toList()) {
            new GroundTruthComparison(deployment, deployment.resolveLogs(outputDirectory), verdict, findings)
                    .assertDeployment();
        }
    }

    private void assertDeployment() {
        assertCounts();
        assertRepeats();
        assertLosses();
        assertSharedIds(Request::logicalId, Reason.SHARED_LOGICAL_ID);
        assertSharedIds(Request::deliveryId, Reason.SHARED_DELIVERY_ID);
        assertUnstableIds();
    }

    private void assertCounts() {
        assertThat(witnessedCounts.keySet()).as("attempts were sent").allMatch(truth.sendCounts::containsKey);
        truth.sendCounts.forEach((request, sendCount) -> assertThat(witnessedCounts.getOrDefault(request, 0))
                .as("attempts of %s", request)
                .isBetween(truth.ackCounts.getOrDefault(request, 0), sendCount));
        // A verdict counts the attempts of the main deployment only.
        if (cell != null) {
            return;
        }
        assertThat(verdict.counts().attempts())
                .isEqualTo(witnessedCounts.values().stream()
                        .mapToLong(count -> count)
                        .sum());
        assertThat(verdict.counts().effects())
                .isEqualTo(groupRequests(Request::step, Request::deliveryId).values().stream()
                        .mapToLong(Set::size)
                        .sum());
    }

    private void assertRepeats() {
        List<Integer> expected = listKeysWithSeveralValues(
                groupRequests(Request::step, request -> List.of(request.deliveryId(), request.executionId())));

        assertThat(listSteps(
                        Requirement.SINGLE_EFFECT,
                        Reason.REPEATED_EFFECT,
                        Reason.UNJUSTIFIED_REPEAT,
                        Reason.UNDETERMINED_REPEAT,
                        Reason.UNDECLARED_SETTING,
                        Reason.REPEAT_DURING_LAB_NOISE,
                        Reason.EXPLAINED_REPEAT,
                        Reason.AVOIDABLE_REPEAT))
                .as("repeated steps")
                .isEqualTo(expected);
    }

    private void assertLosses() {
        Set<Integer> expected = new TreeSet<>(truth.completedSteps);
        deliveredRequests.forEach(request -> expected.remove(request.step()));

        assertThat(listSteps(Requirement.NO_LOST_EFFECT, Reason.LOST_EFFECT, Reason.UNDETERMINED_LOSS))
                .as("lost steps")
                .isEqualTo(List.copyOf(expected));
    }

    /** Each step that uses an id has a finding, except the lowest. */
    private void assertSharedIds(Function<Request, String> getId, Reason reason) {
        List<Integer> expected = groupRequests(getId, Request::step).values().stream()
                .flatMap(steps -> steps.stream().sorted().skip(1))
                .sorted()
                .toList();

        assertThat(listSteps(Requirement.STABLE_IDENTITY, reason))
                .as("steps with %s", reason)
                .isEqualTo(expected);
    }

    /** The bounds differ only by the claim entries of hosts that were killed before the response. */
    private void assertUnstableIds() {
        assertThat(listSteps(Requirement.STABLE_IDENTITY, Reason.UNSTABLE_LOGICAL_ID))
                .as("steps with several logical ids")
                .matches(steps -> steps.containsAll(listUnstableSteps(truth.releasedIdsByStep)))
                .allMatch(listUnstableSteps(truth.claimedIdsByStep)::contains);
    }

    private List<Integer> listUnstableSteps(Map<Integer, Set<String>> claimIdsByStep) {
        Map<Integer, Set<String>> logicalIds = new HashMap<>(groupRequests(Request::step, Request::logicalId));
        claimIdsByStep.forEach((step, ids) ->
                logicalIds.computeIfAbsent(step, _ -> new TreeSet<>()).addAll(ids));
        return listKeysWithSeveralValues(logicalIds);
    }

    private <K, V> Map<K, Set<V>> groupRequests(Function<Request, K> getKey, Function<Request, V> getValue) {
        return deliveredRequests.stream().collect(groupingBy(getKey, mapping(getValue, toSet())));
    }

    private static <V> List<Integer> listKeysWithSeveralValues(Map<Integer, Set<V>> groups) {
        return groups.keySet().stream()
                .filter(key -> groups.get(key).size() > 1)
                .sorted()
                .toList();
    }

    private List<Integer> listSteps(Requirement requirement, Reason... reasons) {
        return findings.getOrDefault(requirement, List.of()).stream()
                .filter(finding -> Objects.equals(finding.cell(), cell)
                        && (cell != null || task.equals(finding.task()))
                        && List.of(reasons).contains(finding.reason()))
                .map(Finding::step)
                .sorted()
                .toList();
    }
}
