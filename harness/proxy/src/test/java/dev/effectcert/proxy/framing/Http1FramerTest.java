package dev.effectcert.proxy.framing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.proxy.message.Message.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Http1FramerTest extends FramerFixture {
    @Test
    void shouldWaitForTheBodyOfTheFinalResponse() {
        sendFromClient("PUT /jobs/0b9e1c1a-abcd-4f6e-beef-2c1d7e9a0f11/steps/12?wait=30s HTTP/1.1\r\n");
        sendFromClient("Content-Length: 2\r\n\r\n");
        sendFromServer("HTTP/1.1 100 Continue\r\n\r\n");
        sendFromClient("{}");
        sendFromServer("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n");
        assertThat(listPendingShapes()).containsExactly("PUT /jobs/?/steps/?&wait");

        sendFromServer("{}");
        assertThat(listPendingShapes()).isEmpty();
    }

    @Test
    void shouldMatchPipelinedResponsesInOrder() {
        sendFromClient("HEAD /first HTTP/1.1\r\n\r\nGET /second HTTP/1.1\r\n\r\nGET /third HTTP/1.1\r\n\r\n");

        sendFromServer("HTTP/1.1 200 OK\r\nContent-Length: 50\r\n\r\n");
        sendFromServer("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n");
        assertThat(listPendingShapes()).containsExactly("GET /second", "GET /third");

        sendFromServer("2\r\n{}\r\n");
        assertThat(listPendingShapes()).containsExactly("GET /third");
    }

    @Test
    void shouldNotWaitForAnEventStream() {
        sendFromClient("GET /events HTTP/1.1\r\n\r\n");
        sendFromServer("HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n");
        assertThat(listPendingShapes()).isEmpty();

        sendFromServer("1\r\na\r\n");
        assertThat(listMessages()).containsExactly("REQUEST GET /events", "REPLY GET /events", "PUSH GET /events");
    }

    @Test
    void shouldNotWaitWhileTheClientSendsItsBody() {
        sendFromClient("POST /logs HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n");
        assertThat(listPendingShapes()).isEmpty();

        sendFromClient("0\r\n\r\n");
        assertThat(listPendingShapes()).containsExactly("POST /logs");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"200|{\"rows\": [], \"count\": 0}|NONE", "200|{\"rows\": [], \"count\": 10}|ROWS", "409|{}|ERROR"})
    void shouldNameAnRpcByItsOperationAndClassifyItsResult(int status, String body, Outcome expected) {
        sendFromClient("POST /rpc HTTP/1.1\r\nContent-Length: 14\r\n\r\n{\"op\":\"claim\"}");
        sendFromServer("HTTP/1.1 %d Text\r\nContent-Length: %d\r\n\r\n%s".formatted(status, body.length(), body));

        assertThat(listMessages()).containsExactly("REQUEST POST /rpc claim", "REPLY POST /rpc claim: " + expected);
    }

    @Test
    void shouldNameRequestByEveryDistinctSqlStatementInItsBody() {
        String body = """
                {"payload": "%s", "batch": ["\\n  UPDATE jobs SET owner = 'a'", "SELECT 1", "SELECT 2"]}""".formatted("x".repeat(16_384));
        sendFromClient("POST /sql HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s".formatted(body.length(), body));

        assertThat(listMessages()).containsExactly("REQUEST POST /sql UPDATE jobs SET owner = ?; SELECT ?");
    }

    @Test
    void shouldFrameBurstsAfterAnUpgrade() {
        sendFromClient("GET /socket HTTP/1.1\r\nUpgrade: other\r\n\r\n");
        sendFromServer("HTTP/1.1 101 Switching Protocols\r\nUpgrade: other\r\n\r\n");
        sendFromClient("renew 12\n");
        assertThat(listPendingShapes()).containsExactly("bytes renew");

        sendFromServer("ok");
        assertThat(listPendingShapes()).isEmpty();
    }
}
