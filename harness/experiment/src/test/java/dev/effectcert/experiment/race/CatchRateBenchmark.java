package dev.effectcert.experiment.race;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.experiment.race.ThreadEngine.Claim;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.Race;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Prints the share of the certification profile's 1,100 lockstep races in which a read-then-write claim has several
 * winners. It runs only when named with {@code -Dtest}.
 */
class CatchRateBenchmark {
    enum Release {
        NO_BARRIER,
        BARRIER,
        LOCKSTEP
    }

    enum Workload {
        IMMEDIATE,
        /** Each racer waits 0 to 5 ms before its read, as on a machine with more hosts than cores. */
        DELAYED,
        UNEVEN_PREAMBLE,
        /** As with TLS or hashed keys, no request names the step. */
        OPAQUE_DELAYED,
        OPAQUE_UNEVEN_PREAMBLE
    }

    @ParameterizedTest
    @EnumSource
    void measureCatchRate(Workload workload) throws Exception {
        for (Release release : Release.values()) {
            try (ThreadEngine engine = new ThreadEngine(
                    Profiles.load(Profiles.CERTIFICATION),
                    true,
                    RegisterService.createRegisters(),
                    createClaim(workload))) {
                runRaces(engine, release);
                System.out.printf(
                        "%s, %s: caught %.1f%% of all races, %.1f%% at width 2%n",
                        workload,
                        release,
                        computeCatchPercent(engine, _ -> true),
                        computeCatchPercent(engine, race -> race.hosts().size() == 2));
            }
        }
    }

    private static Claim createClaim(Workload workload) {
        return switch (workload) {
            case IMMEDIATE -> ThreadEngine.READ_THEN_WRITE;
            case DELAYED ->
                (host, key, store) -> {
                    Thread.sleep(
                            Duration.ofNanos(new SplittableRandom(key.hashCode() * 1000L + host).nextLong(5_000_000)));
                    return ThreadEngine.READ_THEN_WRITE.claimStep(host, key, store);
                };
            case UNEVEN_PREAMBLE -> ThreadEngine.addUnevenPreamble(ThreadEngine.READ_THEN_WRITE);
            case OPAQUE_DELAYED -> encodeKeys(createClaim(Workload.DELAYED));
            case OPAQUE_UNEVEN_PREAMBLE -> encodeKeys(createClaim(Workload.UNEVEN_PREAMBLE));
        };
    }

    private static Claim encodeKeys(Claim claim) {
        return (host, key, store) ->
                claim.claimStep(host, HexFormat.of().formatHex(key.getBytes(StandardCharsets.UTF_8)), store);
    }

    private static void runRaces(ThreadEngine engine, Release release) throws InterruptedException {
        if (release == Release.LOCKSTEP) {
            for (HostGroup group : engine.links.plan.getGroups()) {
                assertThat(engine.races.runIdleRaces(group)).isEmpty();
            }
            return;
        }
        for (Race race : engine.links.plan.getRaces().stream()
                .filter(race -> race.order() == Race.Order.LOCKSTEP)
                .toList()) {
            if (release == Release.BARRIER) {
                engine.races.runLoadRace(race);
            } else {
                for (int host : race.hosts()) {
                    engine.races.dispatchStep(race.workflow(), host);
                }
            }
            engine.awaitExecutors();
        }
    }

    private static double computeCatchPercent(ThreadEngine engine, Predicate<Race> filter) {
        return engine.listResults(filter.and(race -> race.order() == Race.Order.LOCKSTEP)).stream()
                .mapToInt(results -> results.stream().filter(ClaimReported::won).count() > 1 ? 100 : 0)
                .average()
                .orElseThrow();
    }
}
