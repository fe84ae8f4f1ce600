package dev.effectcert.lab.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.transport.Address;
import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiptQuorumTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "5, 1", "1, 2", "2, 2", "5, 2", "1, 3", "4, 3"})
    void shouldHaveNoDisjointQuorumsAndSurviveTheLossOfOneNode(int agentCount, int coordinatorCount) {
        List<Address> holders = IntStream.rangeClosed(1, agentCount + coordinatorCount)
                .mapToObj(Address::ofLoopback)
                .toList();
        ReceiptQuorum quorum = new ReceiptQuorum(holders, holders.subList(agentCount, holders.size()));

        List<Set<Address>> quorums = IntStream.range(0, 1 << holders.size())
                .mapToObj(mask -> holders.stream()
                        .filter(node -> (mask >> holders.indexOf(node) & 1) == 1)
                        .collect(Collectors.toSet()))
                .filter(nodes -> isAccepted(quorum, nodes))
                .toList();

        assertThat(quorums)
                .allMatch(first -> quorums.stream().noneMatch(second -> Collections.disjoint(first, second)));
        assertThat(quorums).contains(Set.copyOf(quorum.coordinators()));
        assertThat(quorums)
                .filteredOn(nodes -> nodes.size() == holders.size() - 1)
                .hasSize(coordinatorCount == 1 ? agentCount : holders.size());
    }

    @Test
    void shouldRequireAQuorumOnlyForARunThatIsOlderThanThisProcess() {
        List<Address> holders =
                IntStream.rangeClosed(1, 4).mapToObj(Address::ofLoopback).toList();
        ReceiptQuorum quorum = new ReceiptQuorum(holders, holders.subList(2, 4));
        Set<Address> secondMachine = Set.of(holders.get(1), holders.get(3));

        assertThatCode(() -> quorum.checkNodes(secondMachine, Instant.now())).doesNotThrowAnyException();
        assertThatThrownBy(() -> quorum.checkNodes(secondMachine, Instant.EPOCH))
                .hasMessageContaining("needs receipts");
        assertThatThrownBy(() -> quorum.checkNodes(Set.of(holders.get(1)), Instant.now()))
                .hasMessageContaining("needs receipts");
    }

    private static boolean isAccepted(ReceiptQuorum quorum, Set<Address> nodes) {
        try {
            quorum.checkNodes(nodes);
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
