package dev.effectcert.proxy.framing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RespFramerTest extends FramerFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "+OK\r\n",
                "$-1\r\n",
                "*-1\r\n",
                "*0\r\n",
                "$5\r\n+a\r\nb\r\n",
                "*2\r\n$7\r\nmessage\r\n*1\r\n:1\r\n",
                "%1\r\n+key\r\n_\r\n",
                "|1\r\n+ttl\r\n:3\r\n#t\r\n"
            })
    void shouldEndOneCommandForEachReply(String reply) {
        sendFromClient(formatValues('*', "evalsha", "1") + formatValues('*', "BZPOPMIN", "jobs", "5"));

        sendFromServer(reply.substring(0, reply.length() - 1));
        assertThat(listPendingShapes()).containsExactly("EVALSHA", "BZPOPMIN");

        sendFromServer("\n");
        assertThat(listPendingShapes()).containsExactly("BZPOPMIN");
    }

    @ParameterizedTest
    @ValueSource(chars = {'*', '>'})
    void shouldNotCountPushesAsReplies(char pushType) {
        sendFromClient(formatValues('*', "SUBSCRIBE", "a", "b") + formatValues('*', "PING"));

        sendFromServer(formatValues(pushType, "subscribe", "a", "1")
                + formatValues(pushType, "subscribe", "b", "2")
                + formatValues(pushType, "message", "a", "text"));
        assertThat(listPendingShapes()).containsExactly("PING");

        sendFromServer(formatValues('*', "pong", ""));
        assertThat(listPendingShapes()).isEmpty();
    }

    @Test
    void shouldNotWaitForCommandsWhoseRepliesAreDisabled() {
        sendFromClient(
                formatValues('*', "CLIENT", "REPLY", "SKIP") + formatValues('*', "SET") + formatValues('*', "GET"));
        sendFromClient(formatValues('*', "client", "reply", "off")
                + formatValues('*', "SET").repeat(2));
        sendFromClient(formatValues('*', "CLIENT", "REPLY", "ON") + formatValues('*', "DEL"));

        assertThat(listPendingShapes()).containsExactly("GET", "CLIENT", "DEL");
    }

    @Test
    void shouldFrameBurstsAfterAParseFailure() {
        sendFromClient(formatValues('*', "GET", "a"));
        sendFromServer("$x\r\n");
        assertThat(listPendingShapes()).isEmpty();

        sendFromClient("PING\r\n");
        assertThat(listPendingShapes()).containsExactly("bytes PING");
    }

    private static String formatValues(char type, String... values) {
        StringBuilder text =
                new StringBuilder().append(type).append(values.length).append("\r\n");
        for (String value : values) {
            text.append('$').append(value.length()).append("\r\n").append(value).append("\r\n");
        }
        return text.toString();
    }
}
