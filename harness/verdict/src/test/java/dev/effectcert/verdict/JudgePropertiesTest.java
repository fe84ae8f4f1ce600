package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.CRASH;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.REMOTE;
import static dev.effectcert.verdict.Requirement.EVIDENCE_COMPLETE;
import static dev.effectcert.verdict.Requirement.SINGLE_EFFECT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.InvalidRequest;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.judge.Judge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class JudgePropertiesTest {
    @Property(tries = 50, seed = "1")
    void shouldNeverCountARetryAsADuplicate(@ForAll Guarantee guarantee, @ForAll long seed) {
        var random = new Random(seed);
        var history = History.create(guarantee);
        Map<Integer, Long> lastAttemptsMs = history.listRecords().stream()
                .filter(record -> record.event() instanceof Attempt)
                .collect(Collectors.toMap(EvidenceRecord::getStep, History::getTimeMs, Math::max));
        int retryCount = random.nextInt(500);
        for (int index = 0; index < retryCount; index++) {
            int step = random.nextInt(834);
            int agent = history.plan.getWorkflowOfStep(step).group();
            var sender = new Sender(4 * agent + random.nextInt(4), 1 + random.nextInt(2));
            history.addEvents(
                    lastAttemptsMs.get(step) + random.nextInt(1, 4000),
                    agent,
                    new PassingRun(history).createAttempt(step, sender, "first"));
        }
        Verdict verdict = history.judgeRun();

        assertThat(verdict.outcome()).isEqualTo(Outcome.PASS);
        assertThat(verdict.counts().effects()).isEqualTo(834);
        assertThat(verdict.counts().attempts()).isEqualTo(834L + retryCount);
        assertThat(verdict.coverage().retriesAbsorbed()).isEqualTo(retryCount);
    }

    @Test
    void shouldFindASingleDuplicateOnAnyStep() {
        for (int step = 0; step < 834; step++) {
            var history = History.create();
            history.addEvents(0, 1, new PassingRun(history).createAttempt(step, REMOTE, "second"));
            assertThat(history.judgeRun().getResult(SINGLE_EFFECT).findings())
                    .extracting(Finding::step)
                    .containsExactly(step);
        }
    }

    @Test
    void shouldNeitherPassNorFailACorrectRunWithAnyRecordRemoved() {
        var history = History.create(Guarantee.EFFECTIVELY_ONCE)
                .scriptLoadStep()
                .sendEffect(A, "first", 10)
                .injectFault(CRASH, A, 20, 40)
                .sendEffect(B, "second", 50)
                .history;
        assertThat(history.judgeRun().outcome()).isEqualTo(Outcome.PASS);
        List<EvidenceRecord> records = history.listRecords();
        for (int index = 0; index < records.size(); index++) {
            var remaining = new ArrayList<>(records);
            EvidenceRecord removed = remaining.remove(index);
            assertThat(Judge.judgeEvidence(MemoryEvidence.distributeRecords(history.run, remaining))
                            .outcome())
                    .as("without %s", removed)
                    .isEqualTo(Outcome.RUNNER_BLOCKED);
        }
    }

    @Property(tries = 50, seed = "2")
    void shouldGiveTheSameBytesForAnyStreamOrderCopiesAndBatchSize(@ForAll Guarantee guarantee, @ForAll long seed) {
        var random = new Random(seed);
        var history = History.create(guarantee);
        for (int index = 0; index < 60; index++) {
            int step = random.nextInt(834);
            var sender = new Sender(random.nextInt(8), 1);
            history.addEvents(
                    random.nextInt(20_000),
                    History.getAgent(sender),
                    new Attempt(
                            step,
                            sender,
                            "step" + (step + random.nextInt(2)),
                            "first" + random.nextInt(460),
                            "second",
                            ""),
                    random.nextBoolean()
                            ? new HostStalled(sender, 1_500_000_000)
                            : new InvalidRequest(sender, "/", "problem" + index, ""));
        }
        List<EvidenceRecord> records = history.listRecords();
        history.listRecords().stream().filter(_ -> random.nextInt(3) == 0).forEach(records::add);
        Collections.shuffle(records, random);

        Verdict verdict = Judge.judgeEvidence(
                MemoryEvidence.distributeRecords(history.run, records).withPlan(history.plan),
                (_, _) -> {},
                random.nextInt(1, 500));

        assertThat(verdict.getResult(EVIDENCE_COMPLETE).status()).isEqualTo(Status.MET);
        assertThat(verdict.encodeJson()).isEqualTo(history.judgeRun().encodeJson());
    }
}
