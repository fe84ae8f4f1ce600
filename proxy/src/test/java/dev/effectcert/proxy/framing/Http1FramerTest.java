package dev.effectcert.proxy.framing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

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
        sendFromServer("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n");
        assertThat(listPendingShapes()).containsExactly("GET /second", "GET /third");

        sendFromServer("0\r\n\r\n");
        assertThat(listPendingShapes()).containsExactly("GET /third");
    }

    @Test
    void shouldFrameBurstsAfterAnUpgrade() {
        sendFromClient("GET /socket HTTP/1.1\r\nUpgrade: websocket\r\n\r\n");
        sendFromServer("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\n\r\n");
        sendFromClient("renew 12\n");
        assertThat(listPendingShapes()).containsExactly("bytes renew");

        sendFromServer("ok");
        assertThat(listPendingShapes()).isEmpty();
    }
}
