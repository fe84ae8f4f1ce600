package dev.effectcert.verdict.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An execution is a letter, a chain is a word, and a loss is a pair of letters that may be adjacent. */
class MatcherTest {
    private record LetterPairs(Set<String> pairs) implements Matcher.Succession<String, String> {
        @Override
        public Optional<String> startChain(String first) {
            return Optional.of(first);
        }

        @Override
        public boolean mayLoseOwner(String chain, List<List<String>> pending) {
            return true;
        }

        @Override
        public List<String> extendChain(String chain, String successor, List<List<String>> pending) {
            return pairs.contains(chain.substring(chain.length() - 1) + successor)
                    ? List.of(chain + successor)
                    : List.of();
        }

        @Override
        public boolean mayEndChain(String chain) {
            return !chain.endsWith("z");
        }
    }

    /** Each word of {@code executions} has the candidates of one execution. */
    private static Matcher.Result<String> matchWords(String executions, long maxTries, String... pairs) {
        return Matcher.matchExecutions(
                Stream.of(executions.split(" "))
                        .map(word -> List.of(word.split("")))
                        .toList(),
                new LetterPairs(Set.of(pairs)),
                maxTries);
    }

    @Test
    void shouldFindAnOrderThatDiffersFromThatOfTheRecords() {
        assertThat(matchWords("a b c", 100, "ab", "ca")).isEqualTo(new Matcher.Assignment<>("cab"));
    }

    @Test
    void shouldTakeOneCandidateOfEachExecution() {
        assertThat(matchWords("ax b", 100, "xb")).isEqualTo(new Matcher.Assignment<>("xb"));
        assertThat(matchWords("ax b", 100, "ax")).isEqualTo(new Matcher.Counterexample<>(0));
    }

    @Test
    void shouldNotLetOneLostExecutionHaveTwoSuccessors() {
        assertThat(matchWords("a b c", 100, "ab", "ac")).isEqualTo(new Matcher.Counterexample<>(1));
    }

    @Test
    void shouldRejectAChainWhoseLastExecutionCannotEndIt() {
        assertThat(matchWords("a z", 100, "az")).isInstanceOf(Matcher.Counterexample.class);
    }

    @Test
    void shouldProveNothingOnceItsTriesRunOut() {
        assertThat(matchWords("a b c", 3, "ab", "ca")).isEqualTo(new Matcher.Undecided<>());
    }
}
