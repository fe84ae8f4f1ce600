package dev.effectcert.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.DeliveryEvent;
import dev.effectcert.evidence.event.DeliveryEvent.AbortedRequest;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.InvalidRequest;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.protocol.Limits;
import dev.effectcert.protocol.Routes;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayRequestTest extends GatewayFixture {
    @BeforeEach
    void startDefaultGateway() throws IOException {
        startGateway();
    }

    @Test
    void shouldAckFirstAttemptRetryAndDuplicateIdentically() throws IOException {
        RawClient client = openClient();
        String firstAck = client.sendRequest(formatAttempt("a"));

        assertThat(firstAck)
                .startsWith(ACK)
                .isEqualTo(client.sendRequest(formatAttempt("a")))
                .isEqualTo(client.sendRequest(formatAttempt(" é\0😀")));
        assertThat(listEvents(Attempt.class))
                .containsExactly(createAttempt("a"), createAttempt("a"), createAttempt(" é\0😀"));
        assertThat(gateway.getCounters()).isEqualTo(new GatewayCounters(3, 1, 0, 0));
    }

    @Test
    void shouldRedactAnInvalidRequestBeforeItsBodyIsCut() throws IOException {
        openClient().sendRequest(formatRequest("/hunter2", "{}"));
        openClient().sendRequest(formatRequest(Routes.EFFECTS, " ".repeat(250) + "hunter2"));

        assertThat(listEvents(InvalidRequest.class))
                .hasSize(2)
                .allSatisfy(request -> assertThat(request.toString())
                        .contains("${STORE_PASSWORD}")
                        .doesNotContain("hunter"));
    }

    @Test
    void shouldReportFirstHarnessFailure() {
        assertThat(gateway.findHarnessFailure()).isEmpty();
        gateway.getRecorder().recordEvent(new HarnessFailed("first"));
        gateway.getRecorder().recordEvent(new HarnessFailed("second"));

        assertThat(gateway.findHarnessFailure()).hasValue("first");
    }

    @Test
    void shouldServeClientThatOffersHttp2AndExpectsContinue() throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(gateway.getUrl() + Routes.EFFECTS + "?trace=1"))
                .header("authorization", "bearer " + gateway.issueCredential(HOST))
                .expectContinue(true)
                .POST(HttpRequest.BodyPublishers.ofString(formatEffect(7, "a")))
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            assertThat(client.send(request, HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(204);
        }
    }

    @Test
    void shouldReadChunkedBodyWithUnknownField() throws IOException {
        String chunks = formatEffect(7, "a")
                .replace("{", "{\"trace\":{\"deliveryId\":[1]},")
                .replaceAll("(?s).", "1\r\n$0\r\n");

        assertThat(openClient()
                        .sendRequest(formatHead(Routes.EFFECTS) + "Transfer-Encoding: chunked\r\n\r\n" + chunks
                                + "0\r\n\r\n"))
                .startsWith(ACK);
        assertThat(listEvents(Attempt.class)).containsExactly(createAttempt("a"));
    }

    @Test
    void shouldCloseConnectionAfterHttp10Request() throws IOException {
        RawClient client = openClient();

        assertThat(client.sendRequest(formatAttempt("a").replace("HTTP/1.1", "HTTP/1.0")))
                .startsWith(ACK);
        assertThat(client.readResponse()).isEmpty();
    }

    @Test
    void shouldAnswerPipelinedRequestsInOrderAfterHalfClose() throws IOException {
        RawClient client = openClient();
        client.sendBytes((formatAttempt("a") + "GET / HTTP/1.1\r\n\r\n").repeat(400));
        client.socket.shutdownOutput();

        for (int index = 0; index < 400; index++) {
            assertThat(client.readResponse()).startsWith(ACK);
            assertThat(client.readResponse()).startsWith("HTTP/1.1 401");
        }
        assertThat(listEvents(Attempt.class)).hasSize(400);
    }

    static Stream<Arguments> listInvalidBodies() {
        return Stream.of(
                Arguments.of("\"logicalId\":\"L\",", "", "logicalId is missing"),
                Arguments.of("\"L\"", "\"\"", "logicalId must have 1 to 256 bytes, but has 0"),
                Arguments.of("\"L\"", "null", "logicalId must be a string"),
                Arguments.of("\"L\"", "12", "logicalId must be a string"),
                Arguments.of("\"L\"", "\"L\",\"logicalId\":\"M\"", "logicalId occurs more than once"),
                Arguments.of(
                        "\"E\"",
                        "\"" + "\\u00e9".repeat(129) + "\"",
                        "executionId must have 1 to 256 bytes, but has 258"),
                Arguments.of("\"P\"", "\"" + "p".repeat(16_385) + "\"", "payload must have 1 to 16384 bytes"),
                Arguments.of("\"P\"", "\"" + "p".repeat(70_000) + "\"", "more than 65536 bytes"),
                Arguments.of("\"E\"", "\"\\ud800\"", "surrogate"),
                Arguments.of("\"E\"", "\"\\udc00a\"", "surrogate"),
                Arguments.of("\"E\"", "\"\300\200\"", "not valid UTF-8"),
                Arguments.of("\"E\"", "[".repeat(5000), "not valid JSON"),
                Arguments.of("}", "", "not valid JSON"),
                Arguments.of("}", "}{}", "content after the JSON object"),
                Arguments.of("{", "[{", "must be a JSON object"),
                Arguments.of("\"stepToken\":\"", "\"stepToken\":\"x", "stepToken was not issued in this run"));
    }

    @ParameterizedTest(name = "{index}: {2}")
    @MethodSource("listInvalidBodies")
    void shouldRefuseAndRecordInvalidBody(String target, String replacement, String expectedProblem)
            throws IOException {
        String response = openClient()
                .sendRequest(formatRequest(Routes.EFFECTS, formatEffect(7, "a").replace(target, replacement)));

        assertRefusal(response, HOST, expectedProblem);
    }

    @Test
    void shouldAcceptFieldsAtTheirLimits() throws IOException {
        String body = formatEffect(7, "d".repeat(Limits.MAX_ID_BYTES))
                .replace("\"P\"", "\"" + "p".repeat(Limits.MAX_PAYLOAD_BYTES) + "\"");

        assertThat(openClient().sendRequest(formatRequest(Routes.EFFECTS, body)))
                .startsWith(ACK);
    }

    @Test
    void shouldRefuseOversizedChunkedBodyBeforeItEnds() throws IOException {
        String request =
                formatHead(Routes.EFFECTS) + "Transfer-Encoding: chunked\r\n\r\nfffff\r\n" + " ".repeat(70_000);

        assertRefusal(openClient().sendRequest(request), HOST, "more than 65536 bytes");
    }

    @ParameterizedTest
    @CsvSource({
        "POST /, PUT /, must be POST",
        "/v1/effects, /v1/effect, has no path",
        "Content-Length:, Content-Length: x, not valid HTTP"
    })
    void shouldRefuseAndRecordInvalidHead(String target, String replacement, String expectedProblem)
            throws IOException {
        assertRefusal(openClient().sendRequest(formatAttempt("a").replace(target, replacement)), HOST, expectedProblem);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0})
    void shouldRefuseControlAndCanaryStepsFromEngineHost(int offset) throws IOException {
        String body = formatEffect(plan.getFirstCanaryStep() + offset, "a");

        assertRefusal(openClient().sendRequest(formatRequest(Routes.EFFECTS, body)), HOST, "may not deliver");
    }

    @Test
    void shouldRecordStepTokenWithoutCredential() throws IOException {
        assertRefusal(
                openClient().sendRequest(formatAttempt("a").replace("Bearer ", "Bearer x")), null, "Authorization");
    }

    static Stream<Arguments> listSyntaxErrorsThatHideTheCredential() {
        return Stream.of(
                Arguments.of("Content-Length", "Baggage: " + "b".repeat(9000) + "\r\nContent-Length"),
                Arguments.of("Authorization", "Trace Id: 1\r\nAuthorization"),
                Arguments.of(Routes.EFFECTS, Routes.EFFECTS + "?cause=" + "c".repeat(70_000)),
                Arguments.of("\r\n", "\n"));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listSyntaxErrorsThatHideTheCredential")
    void shouldRecordMalformedRequestOnNewConnection(String target, String replacement) throws IOException {
        String request = formatAttempt("a").replace(target, replacement);
        int splitIndex = request.indexOf(stepTokens.mintToken(7)) + 3;
        RawClient client = openClient();
        String response = client.sendRequest(request.substring(0, splitIndex));
        client.sendBytes(request.substring(splitIndex));

        awaitEvents(InvalidRequest.class, 1);
        assertRefusal(response, null, "not valid HTTP");
    }

    @Test
    void shouldNotRecordStrayRequests() throws IOException {
        assertThat(openClient().sendRequest(formatRequest(Routes.EFFECTS, "{}").replace("Bearer ", "Bearer x")))
                .startsWith("HTTP/1.1 401");
        assertThat(openClient().sendRequest("PING\r\n\r\n")).startsWith("HTTP/1.1 400");

        gateway.forceSeal().join();
        assertThat(listEvents(DeliveryEvent.class)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRecordTruncatedRequestAsAborted(boolean resetsConnection) throws IOException {
        RawClient client = openClient();
        client.socket.setSoLinger(resetsConnection, 0);
        client.sendBytes(formatAttempt("a").replace("}", ""));
        client.close();

        assertThat(awaitEvents(DeliveryEvent.class, 1)).containsExactly(new AbortedRequest(HOST, Routes.EFFECTS));
    }

    @Test
    void shouldRecordCompleteRequestsBeforeConnectionReset() throws IOException {
        for (int index = 0; index < 50; index++) {
            RawClient client = openClient();
            client.socket.setSoLinger(true, 0);
            client.sendBytes(formatAttempt("a").repeat(20));
            client.close();
        }

        assertThat(awaitEvents(Attempt.class, 1000)).hasSize(1000);
    }

    private void assertRefusal(String response, Sender expectedSender, String expectedProblem) {
        assertThat(response).startsWith("HTTP/1.1 4").contains(expectedProblem);
        assertThat(listEvents(DeliveryEvent.class))
                .singleElement()
                .isInstanceOfSatisfying(InvalidRequest.class, request -> {
                    assertThat(request.sender()).isEqualTo(expectedSender);
                    assertThat(request.problem()).contains(expectedProblem);
                });
    }
}
