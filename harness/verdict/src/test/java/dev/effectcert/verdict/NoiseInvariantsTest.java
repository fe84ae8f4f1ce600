package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.CRASH;
import static dev.effectcert.plan.Fault.Kind.PAUSE;
import static dev.effectcert.plan.Partition.Target.SERVICES;
import static dev.effectcert.plan.Partition.Target.WITNESS;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.C;
import static dev.effectcert.verdict.RepeatScripts.scriptStep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.protocol.manifest.Guarantee;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.statistics.Statistics;

/** Noise cannot make a pass, and cannot change any outcome into a pass or a fail. */
class NoiseInvariantsTest {
    private static final List<Sender> SENDERS = List.of(A, B, C);

    @Property(tries = 60, seed = "1")
    void shouldStillPassWithoutNoise(@ForAll long seed) {
        var random = new Random(seed);
        StepScript script = drawStep(random);
        Outcome quietOutcome = script.history.judgeRun().outcome();
        for (int index = 0; index < 6; index++) {
            addNoise(script, random);
        }
        Outcome noisyOutcome = script.history.judgeRun().outcome();

        Statistics.label("outcome")
                .collect(noisyOutcome)
                .coverage(coverage -> Stream.of(Outcome.values())
                        .forEach(outcome -> coverage.check(outcome).count(count -> count >= 2)));
        if (noisyOutcome == Outcome.PASS) {
            assertThat(quietOutcome).isEqualTo(Outcome.PASS);
        }
    }

    @Property(tries = 20, seed = "2")
    void shouldNeverReachAPassOrAFailByMoreNoise(@ForAll long seed) {
        var random = new Random(seed);
        StepScript script = drawStep(random);
        Outcome previous = script.history.judgeRun().outcome();
        Set<Outcome> permittedBlocks = EnumSet.noneOf(Outcome.class);
        for (int index = 0; index < 5; index++) {
            Event noise = addNoise(script, random);
            boolean isOfLab =
                    noise instanceof AgentStalled || (noise instanceof HostStalled stall && stall.starvedNs() != null);
            permittedBlocks.add(isOfLab ? Outcome.RUNNER_BLOCKED : Outcome.BLOCKED);
            Outcome outcome = script.history.judgeRun().outcome();
            if (outcome != previous) {
                assertThat(outcome).as("the block of a party that made noise").isIn(permittedBlocks);
            }
            previous = outcome;
        }
    }

    /** Draws a step that was repeated, resent or abandoned, among random faults. */
    private static StepScript drawStep(Random random) {
        StepScript script;
        if (random.nextInt(5) == 0) {
            script = History.create(Guarantee.AT_MOST_ONCE).scriptLoadStep().abandonStep(drawTimeMs(random));
        } else {
            script = scriptStep().sendEffect(A, "first", 10).completeWorkflow(11 + random.nextInt(9000));
            for (int index = random.nextInt(1, 3); index > 0; index--) {
                script.sendEffect(
                        drawSender(random),
                        random.nextInt(5) == 0 ? "first" : "execution" + index,
                        11 + random.nextInt(8000));
            }
        }
        long startMs = drawTimeMs(random);
        long endMs = startMs + 1 + random.nextInt(4000);
        return switch (random.nextInt(8)) {
            case 0 -> script.injectFault(CRASH, A, 11 + startMs, 11 + endMs);
            case 1 -> script.injectFault(PAUSE, A, startMs, endMs);
            case 2 ->
                script.partitionHost(drawSender(random), random.nextBoolean() ? SERVICES : WITNESS, startMs, endMs);
            case 3 -> script.crashServices(startMs, endMs);
            case 4 -> script.holdRequest(A, random.nextInt(2), false, startMs, endMs);
            case 5 -> script.resetConnection(A, RequestState.PENDING, startMs);
            case 6 ->
                script.profileRequests(List.of("prompt"), List.of())
                        .delayService(A, "prompt", startMs, startMs + 2500, 2500);
            default -> script;
        };
    }

    private static Event addNoise(StepScript script, Random random) {
        long durationMs = drawTimeMs(random);
        long endMs = random.nextInt(-1000, 6000);
        Sender sender = drawSender(random);
        long durationNs = TimeUnit.MILLISECONDS.toNanos(durationMs);
        Event noise = switch (random.nextInt(7)) {
            case 0 -> new AgentStalled(durationNs);
            case 1 -> new HostStalled(sender, durationNs);
            case 2 -> new HostStalled(sender, durationNs, durationNs / 2);
            case 3, 4 -> new StatusDelayed(sender, durationNs);
            default -> new ServiceDelayed(sender, "renew", durationNs, durationNs);
        };
        script.addEvent(endMs, noise);
        return noise;
    }

    private static Sender drawSender(Random random) {
        return SENDERS.get(random.nextInt(SENDERS.size()));
    }

    /** Draws from 20 to 8000 ms, log-uniformly. */
    private static long drawTimeMs(Random random) {
        return (long) (20 * Math.pow(400, random.nextDouble()));
    }
}
