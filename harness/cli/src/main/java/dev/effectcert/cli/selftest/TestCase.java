package dev.effectcert.cli.selftest;

import dev.effectcert.plan.experiment.Experiment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run or replay that checks an expectation.
 *
 * @param name the expectation's name, followed by the scenario's if one is replayed
 * @param engine a value of {@code --engine}
 * @param upgradeFrom a value of {@code --upgrade-from}
 * @param profile a value of {@code --profile}
 * @param replay null for a whole run
 * @param batch the batch in which {@code replay} runs, or null if it runs alone
 */
record TestCase(
        String name,
        Expectation expectation,
        String engine,
        @Nullable String upgradeFrom,
        String profile,
        @Nullable Experiment replay,
        @Nullable List<Experiment> batch) {

    TestCase(
            String name,
            Expectation expectation,
            String engine,
            @Nullable String upgradeFrom,
            String profile,
            @Nullable Experiment replay) {
        this(name, expectation, engine, upgradeFrom, profile, replay, null);
    }

    TestCase withBatch(List<Experiment> experiments) {
        return new TestCase(name, expectation, engine, upgradeFrom, profile, replay, experiments);
    }
}
