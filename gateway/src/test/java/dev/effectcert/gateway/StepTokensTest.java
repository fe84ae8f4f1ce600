package dev.effectcert.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.CharRange;
import net.jqwik.api.constraints.IntRange;

class StepTokensTest {
    private final StepTokens tokens = new StepTokens("AAAAAAAAAAAAAAAAAAAAAA");

    @Property(seed = "1")
    void shouldResolveOnlyItsOwnTokens(@ForAll @IntRange(min = 0) int step) {
        assertThat(tokens.resolveStep(tokens.mintToken(step))).isEqualTo(step);
        assertThat(new StepTokens("BAAAAAAAAAAAAAAAAAAAAA").resolveStep(tokens.mintToken(step)))
                .isEqualTo(StepTokens.NO_STEP);
    }

    @Property(seed = "1", tries = 3000)
    void shouldRejectTokenWithOneChangedCharacter(
            @ForAll @IntRange(max = 21) int index, @ForAll @CharRange(from = ' ', to = '~') char replacement) {
        StringBuilder token = new StringBuilder(tokens.mintToken(5));
        int expectedStep = token.charAt(index) == replacement ? 5 : StepTokens.NO_STEP;
        token.setCharAt(index, replacement);

        assertThat(tokens.resolveStep(token.toString())).isEqualTo(expectedStep);
    }
}
