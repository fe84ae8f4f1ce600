package dev.effectcert.system;

import static dev.effectcert.system.GroundTruthComparison.assertMatchesGroundTruth;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.timeline.Recorded;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("long")
class SlowShardTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @CsvSource({"1, unmodified, 0, 0", "2, unmodified, 0, 0", "2, rare-duplicate, 1, 1"})
    void shouldCountExactlyWhileShardsPauseForLongerThanAckTimeout(
            int slowShardCount, String variant, int expectedExitCode, int expectedDuplicateCount) throws Exception {
        String options = "%s 1.5 1 --shards 2 %s --seed 4 --output out --engine reference:%s"
                .formatted(
                        slowShardCount, TestProfiles.writeProfile(directory, TestProfiles.readFewScenarios()), variant);
        List<String> command = new ArrayList<>(List.of(options.split(" ")));
        command.addFirst(CommandProcess.LAUNCHER
                .resolveSibling("scripts/run-with-slow-shards")
                .toString());
        try (CommandProcess run = new CommandProcess(directory, command)) {
            run.assertExitCode(expectedExitCode);
        }

        Path output = directory.resolve("out");
        Verdict verdict = CommandProcess.readVerdict(output);
        assertThat(verdict.counts().effects()).isEqualTo(verdict.counts().steps() + expectedDuplicateCount);
        assertThat(verdict.getResult(Requirement.SINGLE_EFFECT).findingCount()).isEqualTo(expectedDuplicateCount);
        assertMatchesGroundTruth(output);
        RunEvidence evidence = new RunEvidence(output);
        assertEveryUnackedAttemptRetried(evidence);
        if (slowShardCount == 2) {
            assertPauseCausedAckTimeout(evidence);
        }
    }

    /** The number of retries depends on the machine: a faster one ends the load after fewer pauses. */
    private static void assertEveryUnackedAttemptRetried(RunEvidence evidence) {
        Set<RecordId> unackedIds = listMissingAcks(evidence).stream()
                .map(ack -> ack.event().attempt())
                .collect(toSet());
        Map<Attempt, List<RecordId>> idsByRequest = evidence.listEvents(Attempt.class, _ -> true).stream()
                .collect(groupingBy(Recorded::event, mapping(Recorded::id, toList())));

        assertThat(idsByRequest.entrySet())
                .as("requests with no acked attempt")
                .noneMatch(request -> unackedIds.containsAll(request.getValue()));
    }

    /** Staged faults also cause retries, so a timeout during a fault of its host does not count. */
    private static void assertPauseCausedAckTimeout(RunEvidence evidence) {
        long ackTimeoutNs = evidence.plan.getManifest().timings().ackTimeout().toNanos();
        long loadStartNs = evidence.getFirstTimeNs(PhaseStarted.class, started -> started.phase() == Phase.LOAD);

        assertThat(listMissingAcks(evidence))
                .as("missing acks, of which one must outlast ackTimeout in the load without a fault")
                .anyMatch(ack -> ack.timeNs() > loadStartNs
                        && ack.event().delayNs() >= ackTimeoutNs
                        && !overlapsFault(evidence, ack));
    }

    /** Omits killed hosts, which cannot retry. */
    private static List<Recorded<AckAnomaly>> listMissingAcks(RunEvidence evidence) {
        Set<Sender> exitedSenders = evidence.listEvents(HostExited.class, _ -> true).stream()
                .map(exit -> exit.event().sender())
                .collect(toSet());
        return evidence.listEvents(
                AckAnomaly.class,
                ack -> ack.outcome() == AckOutcome.CONNECTION_CLOSED
                        && ack.sender().isEngineHost()
                        && !exitedSenders.contains(ack.sender()));
    }

    private static boolean overlapsFault(RunEvidence evidence, Recorded<AckAnomaly> ack) {
        long readNs = ack.timeNs() - ack.event().delayNs();
        Set<Integer> healedFaults = evidence.listEvents(FaultHealed.class, _ -> true).stream()
                .filter(healed -> healed.timeNs() < readNs)
                .map(healed -> healed.event().fault())
                .collect(toSet());
        return evidence
                .listEvents(
                        FaultStarted.class,
                        started -> started.targets().contains(ack.event().sender()))
                .stream()
                .anyMatch(started -> started.timeNs() < ack.timeNs()
                        && !healedFaults.contains(started.event().fault()));
    }
}
