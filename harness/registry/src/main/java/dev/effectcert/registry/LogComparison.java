package dev.effectcert.registry;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Decides which members may take part in Raft. Members that ran on restored disks have another branch of the log than a
 * disk that is newer than the backup. Raft would keep the branch with the later term, which is usually the restored one.
 *
 * @param reports by member index
 */
record LogComparison(List<MemberReport> reports) {
    /** True if Raft itself makes the logs equal without the loss of an entry that is known to be committed. */
    boolean isConsistent() {
        int newest = findNewestMember();
        return listMembers().noneMatch(member -> hasDiverged(member, newest));
    }

    /** True if the member's branch holds no write that another branch lacks, so that the other can replace it. */
    boolean isSuperseded(int member) {
        return !isConsistent()
                && listMembers()
                        .anyMatch(rival -> hasDiverged(member, rival)
                                && !hasExclusiveWrite(member, rival)
                                && (hasExclusiveWrite(rival, member) || outranks(rival, member)));
    }

    /** True if the member must leave Raft and compare again, because it joined before a newer disk returned. */
    boolean requiresReload(int member) {
        return reports.get(member).hasJoined()
                && (isSuperseded(member) || listMembers().anyMatch(other -> other != member && isOnlyHolder(other)));
    }

    /** True until each member that is superseded or requires a reload has acted. */
    boolean isResolving() {
        return listMembers().anyMatch(member -> isSuperseded(member) || requiresReload(member));
    }

    /** Returns the peers whose positions bound the member's guard. It is empty if the member must not join. */
    List<Integer> listBoundingPeers(int member) {
        if (isResolving()) {
            return List.of();
        }
        List<Integer> peers =
                listMembers().filter(other -> other != member).boxed().toList();
        if (isConsistent()) {
            return peers;
        }
        // Each branch has writes of its own. One that has two members continues, and the other is left unchanged.
        return peers.stream()
                .filter(peer -> listMembers()
                        .anyMatch(rival -> hasDiverged(member, rival)
                                && listBranch(member, rival).contains(peer)))
                .toList();
    }

    /** True if Raft will truncate a write of the member. No log shows that it was committed, but it may have been. */
    boolean losesWrite(int member) {
        return getHistory(member).findConflict(getHistory(findNewestMember())).stream()
                .anyMatch(index -> isConsistent() && getHistory(member).lastWriteIndex() >= index);
    }

    int findNewestMember() {
        return listMembers()
                .boxed()
                .max(Comparator.comparing(member -> getHistory(member).getLastEntry()))
                .orElseThrow();
    }

    /** True if the member is starting with committed entries of which no peer knows. */
    private boolean isOnlyHolder(int member) {
        return isConsistent()
                && !reports.get(member).hasJoined()
                && listMembers()
                        .filter(other -> other != member)
                        .allMatch(other -> reports.get(other).position().lastLogIndex()
                                < getHistory(member).commitIndex());
    }

    private boolean hasExclusiveWrite(int first, int second) {
        return listBranch(first, second).stream()
                .anyMatch(holder -> getHistory(holder).lastWriteIndex()
                        >= findDivergence(holder, second).orElseThrow());
    }

    private boolean outranks(int first, int second) {
        int sizeDifference =
                listBranch(first, second).size() - listBranch(second, first).size();
        return sizeDifference == 0 ? first < second : sizeDifference > 0;
    }

    /** Lists {@code member}, and the third member if it too has diverged from {@code rival} alone. */
    private List<Integer> listBranch(int member, int rival) {
        return listMembers()
                .filter(other -> hasDiverged(other, rival) && !hasDiverged(other, member))
                .boxed()
                .toList();
    }

    private boolean hasDiverged(int first, int second) {
        return findDivergence(first, second).isPresent();
    }

    private OptionalLong findDivergence(int first, int second) {
        return getHistory(first).findDivergence(getHistory(second));
    }

    private LogHistory getHistory(int member) {
        return reports.get(member).history();
    }

    private IntStream listMembers() {
        return IntStream.range(0, reports.size());
    }
}
