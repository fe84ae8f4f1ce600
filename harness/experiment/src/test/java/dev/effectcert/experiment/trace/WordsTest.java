package dev.effectcert.experiment.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class WordsTest {
    /** The variants of stored experiments were numbered by these words. */
    private static final Pattern WORD = Pattern.compile("(?<![\\w-])[\\p{Alpha}_-]{4,}+(?!\\d)");

    private static final String ALPHABET = "azAZbcde_-09 @[`{/:\0\u00e9";

    @Test
    void shouldSkipIdsAndShortWords() {
        assertThat(Words.collectWords("set run_state='DONE' where id=job-4f2a and x=done"))
                .containsExactlyInAnyOrder("run_state", "DONE", "where", "done");
    }

    @Test
    void shouldAgreeWithTheRegularExpression() {
        Random random = new Random(1);
        for (int round = 0; round < 5000; round++) {
            String content = random.ints(random.nextInt(40), 0, ALPHABET.length())
                    .mapToObj(index -> ALPHABET.substring(index, index + 1))
                    .collect(Collectors.joining());

            assertThat(Words.collectWords(content))
                    .as(content)
                    .isEqualTo(WORD.matcher(content)
                            .results()
                            .map(MatchResult::group)
                            .collect(Collectors.toSet()));
        }
    }
}
