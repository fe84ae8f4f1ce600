package dev.effectcert.proxy.framing;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransientErrorTest {
    @Test
    void shouldTakeAnAbortedGrpcCallForAConflict() {
        assertThat(TransientError.findInGrpc(10)).contains(new TransientError("gRPC 10", true));
        assertThat(TransientError.findInGrpc(14)).contains(new TransientError("gRPC 14", false));
        // ALREADY_EXISTS and FAILED_PRECONDITION are answers.
        assertThat(TransientError.findInGrpc(6)).isEmpty();
        assertThat(TransientError.findInGrpc(9)).isEmpty();
    }

    @Test
    void shouldRecognizeOnlyTheTransientErrorsOfMongodb() {
        assertThat(TransientError.findInMongo(encodeMongoError(112))).contains(new TransientError("MongoDB 112", true));
        assertThat(TransientError.findInMongo(encodeMongoError(10_107)))
                .contains(new TransientError("MongoDB 10107", false));
        // DuplicateKey is an answer, and a document may hold an error.
        assertThat(TransientError.findInMongo(encodeMongoError(11_000))).isEmpty();
        assertThat(TransientError.findInMongo("\4firstBatch\0" + encodeMongoError(112)))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1020, true", "1213, true", "3572, true", "1047, false", "1062,"})
    void shouldRecognizeOnlyTheTransientErrorsOfMysql(int code, @Nullable Boolean isConflict) {
        assertThat(TransientError.findInMysql(
                                Unpooled.buffer().writeByte(MysqlReply.ERROR).writeShortLE(code))
                        .map(TransientError::isConflict))
                .isEqualTo(Optional.ofNullable(isConflict));
    }

    private static String encodeMongoError(int code) {
        return "\2errmsg\0\2\0\0\0x\0\20code\0" + (char) (code & 0xFF) + (char) (code >> 8) + "\0\0";
    }
}
