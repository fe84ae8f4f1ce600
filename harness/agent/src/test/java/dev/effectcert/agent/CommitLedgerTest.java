package dev.effectcert.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.TaskEndpoints.CommitChanges;
import dev.effectcert.agent.api.TaskEndpoints.CommitCursor;
import dev.effectcert.agent.api.task.StreamCommit;
import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.evidence.StreamId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitLedgerTest {
    private static final StreamId STREAM = new StreamId(0, 0, 0);

    @TempDir
    Path directory;

    private static StreamCommit createCommit(String runId, int taskNumber, long batchCount) {
        return new StreamCommit(new TaskId(runId, taskNumber), STREAM, batchCount);
    }

    @Test
    void shouldListTheLatestCommitOfEachStreamThatChangedAfterTheCursor() {
        try (CommitLedger ledger = new CommitLedger(directory)) {
            ledger.addCommit(createCommit("a", 0, 1));
            ledger.addCommit(createCommit("a", 1, 1));
            CommitCursor cursor = ledger.listChanges(CommitCursor.START).cursor();
            ledger.addCommit(createCommit("a", 0, 2));
            ledger.addCommit(createCommit("a", 0, 3));

            assertThat(ledger.listChanges(cursor).commits()).containsExactly(createCommit("a", 0, 3));
            assertThat(ledger.listChanges(CommitCursor.START).commits())
                    .containsExactlyInAnyOrder(createCommit("a", 0, 3), createCommit("a", 1, 1));
        }
    }

    @Test
    void shouldKeepTheCommitsOfUnreleasedRunsAcrossARestart() throws IOException {
        Files.createDirectory(directory.resolve("kept"));
        Files.writeString(Files.createDirectory(directory.resolve("torn")).resolve("commits.json"), "[{");
        CommitCursor cursor;
        try (CommitLedger ledger = new CommitLedger(directory)) {
            ledger.addCommit(createCommit("kept", 0, 7));
            ledger.addCommit(createCommit("released", 0, 1));
            ledger.removeRun("released");
            CommitChanges changes = ledger.listChanges(CommitCursor.START);
            assertThat(changes.commits()).containsExactly(createCommit("kept", 0, 7));
            cursor = changes.cursor();
        }

        try (CommitLedger restarted = new CommitLedger(directory)) {
            assertThat(restarted.listChanges(cursor).commits()).containsExactly(createCommit("kept", 0, 7));
        }
    }
}
