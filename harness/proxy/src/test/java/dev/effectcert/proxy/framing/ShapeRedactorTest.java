package dev.effectcert.proxy.framing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.proxy.message.Protocol;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShapeRedactorTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET /correct-horse-9/jobs/correct HTTP/1.1 | GET /??/jobs/correct
            CONNECT {"pass":"correct-horse-9"}         | bytes CONNECT pass ?
            """)
    void shouldRemoveCredentialsFromWaitsAndMessages(String line, String expectedShape) {
        ShapeRedactor redactor = new ShapeRedactor(List.of("correct-horse-9", "jobs"));
        PendingShapes requests = new PendingShapes();
        new DetectingFramer(redactor.wrapListener(requests))
                .readClientData(FramerFixture.encodeText(line + "\r\n\r\n"));

        assertThat(requests.listShapes()).containsExactly(expectedShape);
        assertThat(new MessageSplitter(redactor)
                        .createExchange(Protocol.HTTP1, line)
                        .shape())
                .doesNotContain("horse");
    }
}
