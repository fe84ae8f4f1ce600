package dev.effectcert.registry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.protocol.Json;
import java.nio.charset.StandardCharsets;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class LogHistoryTest {
    private static final LogHistory BACKUP = LogHistory.EMPTY.withEntry(1, 0, "", false);
    private static final LogHistory RESTORED = BACKUP.withEntry(2, 1, "", false);

    @Test
    void shouldNotLetRaftTruncateAnEntryOfAnEarlierVersion() {
        assertThat(appendEntry(1).findDivergence(RESTORED)).hasValue(1);
    }

    @Test
    void shouldLetRaftTruncateAnEntryAboveTheStoredCommitIndex() {
        assertThat(appendEntry(LogHistory.createCallId(0, 1)).findDivergence(RESTORED))
                .isEmpty();
        assertThat(appendEntry(LogHistory.createCallId(-1, 1)).findDivergence(RESTORED))
                .isEmpty();
    }

    @Test
    void shouldNotTakeAnEntryOfThisVersionForAPartOfAnEarlierVersionsSnapshot() {
        LogHistory snapshot = LogHistory.createUnknown(TermIndex.valueOf(5, 100));
        LogHistory restored = Json.decode(Json.encode(appendEntry(LogHistory.createCallId(1, 1))), LogHistory.class);

        assertThat(snapshot.findDivergence(restored)).hasValue(1);
        assertThat(restored.withEntry(6, 2, "", false).findDivergence(snapshot)).hasValue(1);
        assertThat(snapshot.findConflict(appendEntry(1))).isEmpty();
        assertThat(LogHistory.createUnknown(TermIndex.valueOf(1, 0)).findConflict(restored))
                .isEmpty();
    }

    @Test
    void shouldDecodeAHistoryWithoutFirstMarkedIndex() {
        String json = "{\"segments\": [], \"lastIndex\": -1, \"commitIndex\": -1, \"lastWriteIndex\": -1}";

        assertThat(Json.decode(json.getBytes(StandardCharsets.UTF_8), LogHistory.class))
                .isEqualTo(LogHistory.EMPTY);
    }

    private static LogHistory appendEntry(long callId) {
        return BACKUP.withEntry(LogEntryProto.newBuilder()
                .setTerm(1)
                .setIndex(1)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                        .setClientId(ByteString.copyFromUtf8("leader"))
                        .setCallId(callId)
                        .setLogData(ByteString.copyFrom(Json.encode(new Command.RenewEpoch(1)))))
                .build());
    }
}
