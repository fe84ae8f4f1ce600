package dev.effectcert.supervisor.engine;

import static org.assertj.core.api.Assertions.assertThat;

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
}
