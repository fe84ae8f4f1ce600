package dev.effectcert.supervisor.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class OutputExcerptTest {
    @Test
    void shouldQuoteErrorThatPrecedesALongStatement() {
        assertThat(OutputExcerpt.selectLines("starting\nFATAL: no such table\n" + "column,\n".repeat(5000)))
                .startsWith("FATAL: no such table\n...\ncolumn,")
                .hasLineCount(22);
    }

    @Test
    void shouldNotRepeatErrorAmongTheLastLines() {
        assertThat(OutputExcerpt.selectLines("starting\nKeyError: port\n")).isEqualTo("starting\nKeyError: port");
    }

    @Test
    void shouldRedactAValueThatIsAttachedToAnOptionOrEscaped() {
        Map<String, String> variables = Map.of("PASSWORD", "hunter\\2", "DEBUG", "1");

        assertThat(OutputExcerpt.redactValues("-phunter\\2 'hunter\\\\2' 11 1", variables))
                .isEqualTo("-p${PASSWORD} '${PASSWORD}' 11 ${DEBUG}");
    }
}
