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
        assertThat(tokens.resolveToken(tokens.mintToken(step)))
                .isEqualTo(new StepTokens.Target(Tenant.MAIN_DEPLOYMENT, step));
        assertThat(tokens.resolveToken(tokens.mintCellToken(0, step))).isEqualTo(new StepTokens.Target(0, step));
        assertThat(new StepTokens("BAAAAAAAAAAAAAAAAAAAAA").resolveToken(tokens.mintToken(step)))
                .isNull();
    }

    @Property(seed = "1")
    void shouldMintTokensThatAreOneHexadecimalId(@ForAll @IntRange(min = 0) int step) {
        assertThat(tokens.mintCellToken(3, step)).matches("[0-9a-f]{32}");
    }

    @Property(seed = "1", tries = 3000)
    void shouldRejectTokenWithOneChangedCharacter(
            @ForAll @IntRange(max = 31) int index, @ForAll @CharRange(from = ' ', to = '~') char replacement) {
        StringBuilder token = new StringBuilder(tokens.mintToken(5));
        var expectedTarget =
                token.charAt(index) == replacement ? new StepTokens.Target(Tenant.MAIN_DEPLOYMENT, 5) : null;
        token.setCharAt(index, replacement);

        assertThat(tokens.resolveToken(token.toString())).isEqualTo(expectedTarget);
    }
}
