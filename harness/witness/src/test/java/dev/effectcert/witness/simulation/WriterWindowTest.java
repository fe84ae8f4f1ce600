package dev.effectcert.witness.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent;
import dev.effectcert.witness.rpc.BatchAppender;
import dev.effectcert.witness.rpc.Vote;
import dev.effectcert.witness.writer.QuorumWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When a writer sends a batch while others are in flight. Its first batch is the empty one that binds the stream. */
class WriterWindowTest {
    private static final Vote STORED = new Vote(true, List.of(0L, 0L, 0L));
    private static final long MILLISECOND_NS = 1_000_000;

    private final SimulatedClock clock = new SimulatedCluster(1, 1).clock;
    private final SortedMap<Long, CompletableFuture<Vote>> votesByOffset = new TreeMap<>();
    private final BatchAppender replica =
            (_, batch) -> votesByOffset.computeIfAbsent(batch.getOffset(), _ -> new CompletableFuture<>());
    private final QuorumWriter writer = QuorumWriter.start(
            new QuorumWriter.Identity("run", 0, 0, 1),
            List.of(List.of(replica, replica, replica)),
            0,
            new SimulatedProcess("agent", clock),
            () -> {});
    private final List<Integer> ackedSequences = new ArrayList<>();

    @Test
    void shouldHoldSmallRecordsUntilNoBatchIsInFlight() {
        appendRecords(10, 100);
        assertThat(votesByOffset).hasSize(1);

        completeVotes(votesByOffset);

        assertThat(votesByOffset).hasSize(2);
        assertThat(ackedSequences).isEmpty();
    }

    @Test
    void shouldPipelineOneMebibyteAndAckInOrder() {
        appendRecords(20, 64 << 10);
        assertThat(votesByOffset).hasSize(1 + 16);

        completeVotes(votesByOffset.tailMap(1L).reversed());
        assertThat(ackedSequences)
                .as("acks while the first batch has no majority")
                .isEmpty();
        assertThat(votesByOffset).hasSize(1 + 16);

        completeVotes(votesByOffset);
        assertThat(ackedSequences).isEqualTo(IntStream.range(0, 16).boxed().toList());
        assertThat(votesByOffset).hasSizeGreaterThan(1 + 16);
    }

    private void appendRecords(int recordCount, int byteCount) {
        IntStream.range(0, recordCount).forEach(sequence -> {
            writer.append(
                    new EvidenceRecord(new RecordId(0, sequence), 0, new RunEvent.HarnessFailed("x".repeat(byteCount))),
                    () -> ackedSequences.add(sequence));
            clock.runFor(MILLISECOND_NS);
        });
    }

    private void completeVotes(SortedMap<Long, CompletableFuture<Vote>> votes) {
        List.copyOf(votes.values()).forEach(vote -> vote.complete(STORED));
        clock.runFor(MILLISECOND_NS);
    }
}
