package dev.effectcert.proxy.framing;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresFramerTest extends FramerFixture {
    @BeforeEach
    void startSession() {
        sendFromClient(Unpooled.copyInt(8, 1234 << 16 | 5679));
        assertThat(sendFromServer(encodeText("N"))).isTrue();
        assertThat(framer.mayConfirmCommit()).isFalse();
        sendFromClient(Unpooled.copyInt(16, 3 << 16), encodeText("user\0u\0\0"));
        assertThat(listPendingShapes()).containsExactly("startup");
        assertThat(sendFromServer(createMessages("RSK"), createReady('I'))).isTrue();
        assertThat(framer.mayConfirmCommit()).isFalse();
    }

    @Test
    void shouldIgnoreTheReplyToAPipelinedBegin() {
        assertThat(sendFromClient(createMessage('Q', "BEGIN\0"), createParse("", "SELECT $1"), createExecution("")))
                .isTrue();
        assertThat(listPendingShapes()).containsExactly("BEGIN", "SELECT ?");

        assertThat(sendFromServer(createMessages("C"), createReady('T'))).isFalse();
        assertThat(sendFromServer(createMessages("12TD"))).isTrue();
        assertThat(listPendingShapes()).containsExactly("SELECT ?");
        assertThat(sendFromServer(createMessages("C"), createReady('T'))).isTrue();
        assertThat(listPendingShapes()).isEmpty();
    }

    @Test
    void shouldFollowNamedStatements() {
        sendFromClient(
                createParse("S_1", "UPDATE jobs\n SET owner = 'a' WHERE id IN ($1, $2, $3)"),
                createParse("S_2", "SELECT 1"),
                createMessages("S"));
        sendFromServer(createMessages("11"), createReady('I'));

        sendFromClient(createExecution("S_1"));

        assertThat(listPendingShapes()).containsExactly("UPDATE jobs SET owner = ? WHERE id IN (?)");
    }

    @Test
    void shouldNameTheEmptyStatementOfAPoolCheck() {
        sendFromClient(createParse("", ""), createExecution(""));

        assertThat(listPendingShapes()).containsExactly("empty statement");
    }

    @Test
    void shouldDistinguishLongStatementsWithACommonPrefix() {
        String prefix = "SELECT " + "name, ".repeat(100);
        sendFromClient(createMessage('Q', prefix + "FROM jobs\0"), createMessage('Q', prefix + "FROM leases\0"));

        assertThat(listPendingShapes())
                .hasSize(2)
                .doesNotHaveDuplicates()
                .allMatch(shape -> shape.length() == Shapes.MAX_LENGTH);
    }

    @Test
    void shouldEndAFlushedRequestAtItsReplyButNotAtANotification() {
        sendFromClient(createParse("S_1", "SELECT a"), createMessages("DH"));
        sendFromServer(createMessages("A"));
        assertThat(listPendingShapes()).containsExactly("SELECT a");

        sendFromServer(createMessages("1tT"));
        assertThat(listPendingShapes()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"12nI, I, false", "12C, T, false", "E, I, false", "12C, I, true", "CS, I, true", "CAN, I, true"})
    void shouldRecognizeTheReplyToACommit(String types, char status, boolean expected) {
        sendFromClient(createMessage('Q', "COMMIT\0"));
        sendFromServer(createMessages(types), encodeText("Z"), Unpooled.copyInt(5));
        assertThat(framer.mayConfirmCommit()).isFalse();

        sendFromServer(Unpooled.buffer().writeByte(status));
        assertThat(framer.mayConfirmCommit()).isEqualTo(expected);
    }

    @Test
    void shouldRecognizeACommitThatANotificationFollows() {
        sendFromClient(createMessage('Q', "COMMIT\0"));
        framer.readServerData(Unpooled.copiedBuffer(createMessages("C"), createReady('I'), createMessages("A")));
        assertThat(framer.mayConfirmCommit()).isTrue();
    }

    @Test
    void shouldRecognizeACommitAfterExecuteCloseAndSync() {
        sendFromClient(createParse("", "UPDATE jobs"), createMessages("BECS"));
        sendFromServer(createMessages("12C3"), createReady('I'));
        assertThat(framer.mayConfirmCommit()).isTrue();
    }

    @Test
    void shouldWaitForEachPipelinedStatementThatIsFlushed() {
        sendFromClient(createFlushedStatement("SELECT a"), createFlushedStatement("SELECT b"));
        sendFromServer(createMessages("12DC12"));
        assertThat(listPendingShapes()).containsExactly("SELECT b");

        sendFromServer(createMessages("C"));
        assertThat(listPendingShapes()).isEmpty();
    }

    @Test
    void shouldNotWaitForStatementsThatTheServerSkipsAfterAnError() {
        sendFromClient(createFlushedStatement("SELECT a"), createFlushedStatement("SELECT b"));
        sendFromServer(createMessages("E"));
        sendFromClient(createFlushedStatement("SELECT c"));
        assertThat(listPendingShapes()).isEmpty();

        sendFromClient(createMessages("S"), createFlushedStatement("SELECT d"));
        sendFromServer(createReady('I'));
        assertThat(listPendingShapes()).containsExactly("SELECT d");
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 600})
    void shouldGiveALongStatementOneShapeWhateverTheLengthsOfItsLiterals(int columnCount) {
        String columns = "jobs.step_index AS jobs_step_index, ".repeat(columnCount);
        for (int id : List.of(7, 1234)) {
            sendFromClient(createMessage(
                    'Q', "UPDATE jobs SET done = true WHERE id = " + id + " RETURNING " + columns + "id\0"));
        }

        assertThat(listPendingShapes())
                .hasSize(2)
                .containsOnly(listPendingShapes().getFirst());
    }

    @Test
    void shouldKeepTheCountAfterACopy() {
        sendFromClient(createParse("", "COPY jobs FROM STDIN"), createExecution(""));
        sendFromServer(createMessages("12G"));
        assertThat(listPendingShapes()).isEmpty();
        sendFromClient(createMessages("ddcS"));
        assertThat(listPendingShapes()).containsExactly("end of COPY");
        assertThat(sendFromServer(createMessages("C"), createReady('I'))).isTrue();

        sendFromClient(createMessage('Q', "COPY leases FROM STDIN\0"));
        sendFromServer(createMessages("G"));
        sendFromClient(createMessages("ddc"));
        assertThat(sendFromServer(createMessages("C"), createReady('I'))).isTrue();
        assertThat(listPendingShapes()).isEmpty();
    }

    private static ByteBuf createParse(String name, String statement) {
        return createMessage('P', name + "\0" + statement + "\0\0\0");
    }

    private static ByteBuf createFlushedStatement(String statement) {
        return Unpooled.copiedBuffer(createParse("", statement), createMessage('B', "\0\0\0\0"), createMessages("EH"));
    }

    private static ByteBuf createExecution(String statementName) {
        return Unpooled.copiedBuffer(createMessage('B', "\0" + statementName + "\0\0\0"), createMessages("DES"));
    }

    private static ByteBuf createReady(char status) {
        return createMessage('Z', String.valueOf(status));
    }

    /** The bodies consist of type bytes, which must not pass for messages. */
    private static ByteBuf createMessages(String types) {
        return Unpooled.copiedBuffer(
                types.chars().mapToObj(type -> createMessage(type, "QSZ")).toArray(ByteBuf[]::new));
    }

    private static ByteBuf createMessage(int type, String body) {
        return Unpooled.buffer()
                .writeByte(type)
                .writeInt(Integer.BYTES + body.length())
                .writeBytes(encodeText(body));
    }
}
