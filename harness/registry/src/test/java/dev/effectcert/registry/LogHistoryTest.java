package dev.effectcert.registry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.protocol.Json;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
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
