package dev.effectcert.lab.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.transport.Address;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiptQuorumTest {
    /** Each test names a member's process after the second of its start, and the run is queued at second 100. */
    private static final Set<String> CHECKED_INSTANCE_IDS = Set.of("0");

    @ParameterizedTest
    @CsvSource({"1, 1", "5, 1", "1, 2", "2, 2", "5, 2", "1, 3", "4, 3"})
    void shouldAskAHolderOfEveryEarlierReceiptAfterARestoreAndSurviveTheLossOfOneNode(
            int agentCount, int coordinatorCount) {
        List<Address> holders = IntStream.rangeClosed(1, agentCount + coordinatorCount)
                .mapToObj(Address::ofLoopback)
                .toList();
        List<Address> coordinators = holders.subList(agentCount, holders.size());
        List<Set<Address>> nodeSets = IntStream.range(0, 1 << holders.size())
                .mapToObj(mask -> holders.stream()
                        .filter(node -> (mask >> holders.indexOf(node) & 1) == 1)
                        .collect(Collectors.toSet()))
                .toList();

        List<Set<Address>> before = nodeSets.stream()
                .filter(nodes -> isAccepted(holders, coordinators, nodes, 0, 0, 0))
                .toList();
        List<Set<Address>> after = nodeSets.stream()
                .filter(nodes -> isAccepted(holders, coordinators, nodes, 200, 200, 200))
                .toList();

        assertThat(after)
                .contains(Set.copyOf(coordinators))
                .allMatch(readers -> before.stream().noneMatch(writers -> Collections.disjoint(readers, writers)));
        assertThat(coordinators).allMatch(coordinator -> before.contains(Set.of(coordinator, holders.getFirst())));
        assertThat(after).as("the signer may be the only holder").allMatch(nodes -> nodes.containsAll(coordinators));
        assertThat(before)
                .filteredOn(nodes -> nodes.size() == holders.size() - 1)
                .hasSize(coordinatorCount == 1 ? agentCount : holders.size());
    }

    @Test
    void shouldRuleOutARestoreOnlyIfAMemberIsOlderThanTheRun() {
        List<Address> holders =
                IntStream.rangeClosed(1, 4).mapToObj(Address::ofLoopback).toList();
        List<Address> coordinators = holders.subList(2, 4);
        Set<Address> survivor = Set.of(holders.get(1), holders.get(3));

        assertThat(isAccepted(holders, coordinators, survivor, 0, 200)).isTrue();
        assertThat(isAccepted(holders, coordinators, survivor, 0, 200, 200)).isTrue();
        assertThat(isAccepted(holders, coordinators, survivor, 200, 200)).isFalse();
    }

    /** The survivors hold the same records as after a restore that only the lost machine could reveal. */
    @Test
    void limitRunWaitsForAMachineThatIsDownSinceTheRestartOfTheShard() {
        List<Address> holders =
                IntStream.rangeClosed(1, 4).mapToObj(Address::ofLoopback).toList();
        boolean isAccepted =
                isAccepted(holders, holders.subList(2, 4), Set.of(holders.get(1), holders.get(3)), 200, 200);

        assertThatThrownBy(() -> assertThat(isAccepted).isTrue()).isInstanceOf(AssertionError.class);
    }

    /** After a restore, the loss of that one node would hide the verdict. */
    @Test
    void limitRunWaitsWhileOneCoordinatorIsTheOnlyHolderThatIsUp() {
        List<Address> holders =
                IntStream.rangeClosed(1, 3).mapToObj(Address::ofLoopback).toList();
        boolean isAccepted = isAccepted(holders, holders.subList(1, 3), Set.of(holders.getLast()), 0, 0, 0);

        assertThatThrownBy(() -> assertThat(isAccepted).isTrue()).isInstanceOf(AssertionError.class);
    }

    private static boolean isAccepted(
            List<Address> holders, List<Address> coordinators, Set<Address> nodes, int... memberStartSeconds) {
        try {
            new ReceiptQuorum(
                            holders,
                            coordinators,
                            () -> IntStream.of(memberStartSeconds)
                                    .mapToObj(Integer::toString)
                                    .collect(Collectors.toSet()))
                    .checkNodes(nodes, CHECKED_INSTANCE_IDS);
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
