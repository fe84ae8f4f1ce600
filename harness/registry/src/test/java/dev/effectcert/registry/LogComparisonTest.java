package dev.effectcert.registry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

/** A log is written as its entries: a term, a leader, "w" for a write, and "!" after the last that is known to be committed. */
class LogComparisonTest {
    @Test
    void shouldLeaveUncommittedEntriesToRaftAndCopyOnlyAWrite() {
        LogComparison comparison = compareLogs("1a! 1aw", "1a 2b!", "1a! 1a");

        assertThat(comparison.isConsistent()).isTrue();
        assertThat(comparison.listBoundingPeers(0)).containsExactly(1, 2);
        assertThat(IntStream.range(0, 3).filter(comparison::losesWrite)).containsExactly(0);
    }

    @Test
    void shouldAcceptAnEntryOfAnEarlierTermThatALaterLeaderCommitted() {
        assertThat(compareLogs("1a 2b!", "1a! 3cw", "1a 2b 4d").isConsistent()).isTrue();
    }

    @Test
    void shouldPreferTheBranchWithAWriteToTheLaterTerm() {
        LogComparison comparison = compareLogs("1a 1aw! 1a", "1a 2b 2b!", "1a! 2b");

        assertThat(listSuperseded(comparison)).containsExactly(1, 2);
        assertThat(comparison.listBoundingPeers(0)).isEmpty();
        assertThat(compareLogs("1a 1aw! 1a", "", "1a! 2b").listBoundingPeers(1)).isEmpty();
        assertThat(compareLogs("1a 1aw! 1a", "", "").listBoundingPeers(0)).containsExactly(1, 2);
    }

    @Test
    void shouldFindDifferentEntriesAtOneTermAndIndex() {
        assertThat(listSuperseded(compareLogs("1a! 2bw 2b", "1a! 2c", "1a!"))).containsExactly(1);
    }

    @Test
    void shouldKeepOneBranchIfNoneHasAWrite() {
        assertThat(listSuperseded(compareLogs("1aw 1a!", "1aw 2b!", "1aw 2b!"))).containsExactly(0);
        assertThat(listSuperseded(compareLogs("1aw 1a!", "1aw 2b!", "1aw 3c!"))).containsExactly(1, 2);
    }

    @Test
    void shouldContinueWithTheMajorityIfBothBranchesHaveWrites() {
        LogComparison comparison = compareLogs("1a 1aw!", "1a 2b 2bw!", "1a 2b!");

        assertThat(listSuperseded(comparison)).isEmpty();
        assertThat(IntStream.range(0, 3).mapToObj(comparison::listBoundingPeers))
                .containsExactly(List.of(), List.of(2), List.of(1));
    }

    @Test
    void shouldWaitForTheOperatorIfNoBranchWithWritesHasAMajority() {
        LogComparison comparison = compareLogs("1a 1aw!", "1a 2bw!", "1a!");

        assertThat(comparison.isResolving()).isFalse();
        assertThat(IntStream.range(0, 3).mapToObj(comparison::listBoundingPeers))
                .allMatch(List::isEmpty);
    }

    @Test
    void shouldReloadRestoredMembersThatJoinedBeforeTheNewerDiskButHaveNoLeaderYet() {
        MemberReport newer = createReport(parseLog("1a 1aw!"), false);
        MemberReport restored = createReport(parseLog("1a"), true);
        LogComparison comparison = new LogComparison(List.of(newer, restored, restored));

        assertThat(IntStream.range(0, 3).filter(comparison::requiresReload)).containsExactly(1, 2);
        assertThat(comparison.listBoundingPeers(0)).isEmpty();
        MemberReport reloaded = new MemberReport(newer.position(), restored.history(), true);
        assertThat(new LogComparison(List.of(newer, reloaded, reloaded)).listBoundingPeers(0))
                .containsExactly(1, 2);
    }

    @Test
    void shouldCompareASnapshotThatStoresNoHistory() {
        LogHistory snapshot = LogHistory.createUnknown(TermIndex.valueOf(2, 100));

        assertThat(snapshot.findDivergence(parseLog("1a 2b 2bw!"))).isEmpty();
        assertThat(snapshot.findDivergence(LogHistory.createUnknown(TermIndex.valueOf(3, 200))))
                .isEmpty();
        assertThat(snapshot.findDivergence(parseLog("1a 2b 3c!"))).hasValue(2);
    }

    private static List<Integer> listSuperseded(LogComparison comparison) {
        return IntStream.range(0, 3).filter(comparison::isSuperseded).boxed().toList();
    }

    private static LogComparison compareLogs(String... logs) {
        return new LogComparison(
                Stream.of(logs).map(log -> createReport(parseLog(log), false)).toList());
    }

    private static MemberReport createReport(LogHistory history, boolean hasJoined) {
        long term = history.getLastEntry().getTerm();
        return new MemberReport(new RaftPosition(term, term, history.lastIndex()), history, hasJoined);
    }

    private static LogHistory parseLog(String log) {
        LogHistory history = LogHistory.EMPTY;
        for (String entry : log.isEmpty() ? List.<String>of() : List.of(log.split(" ", -1))) {
            long index = history.lastIndex() + 1;
            history = history.withEntry(entry.charAt(0) - '0', index, entry.substring(1, 2), entry.contains("w"))
                    .withCommitIndex(entry.endsWith("!") ? index : -1);
        }
        return history;
    }
}
