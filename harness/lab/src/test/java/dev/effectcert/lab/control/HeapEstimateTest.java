package dev.effectcert.lab.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapEstimateTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "{extends: certification} | 128 | true",
                "{extends: certification, workflows: 500000, steps: 20000000} | 1024 | true",
                "{extends: quick, workflows: 2000000, steps: 50000000} | 1024 | false",
                "{extends: quick, workflows: 2000000, steps: 50000000} | 2048 | true",
                "{extends: quick, workflows: 2000000, steps: 10000000, races: {lockstep: 900000}} | 450 | false"
            })
    void shouldRefuseOnlyProfilesThatExceedTheHeap(String yaml, long heapMib, boolean isAccepted) {
        Profile profile = Profiles.parseYaml("profile", yaml);

        assertThat(HeapEstimate.describeShortage(profile, heapMib << 20).isEmpty())
                .isEqualTo(isAccepted);
    }
}
