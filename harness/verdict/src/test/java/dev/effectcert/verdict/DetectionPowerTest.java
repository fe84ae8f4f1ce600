package dev.effectcert.verdict;

import static dev.effectcert.verdict.Reason.LOW_DETECTION_POWER;
import static dev.effectcert.verdict.Requirement.SINGLE_EFFECT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.LinkEvent.TrafficEncrypted;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.Verdict.DetectionPower.Shares;
import dev.effectcert.verdict.judge.Judge;
import java.nio.charset.StandardCharsets;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class DetectionPowerTest {
    private static final Shares ALL_FAIL = new Shares(1, 0, 0);

    private final History history =
            History.create(Runs.createManifest(Guarantee.EFFECTIVELY_ONCE, Runs.TAKEOVER_TIMEOUT));

    /** Adds an event for each host, between the load's effects and their workflows' completion. */
    private static History addToAllHosts(History history, Function<Sender, Event> createEvent) {
        for (int host = 0; host < history.run.profile().hosts(); host++) {
            var sender = new Sender(host, 1);
            history.addEvents(History.SETUP_MS + 50, History.getAgent(sender), createEvent.apply(sender));
        }
        return history;
    }

    @Test
    void shouldFailEveryDuplicateOfAQuietRun() {
        assertThat(history.judgeRun().detectionPower())
                .isEqualTo(new Verdict.DetectionPower(ALL_FAIL, ALL_FAIL, ALL_FAIL));
    }

    @Test
    void shouldBlockButNeverPassADuplicateAmongStalledHosts() {
        Verdict verdict = addToAllHosts(history, sender -> new HostStalled(sender, 3_000_000_000L))
                .judgeRun();

        Shares allBlocked = new Shares(0, 1, 0);
        assertThat(verdict.detectionPower()).isEqualTo(new Verdict.DetectionPower(allBlocked, allBlocked, allBlocked));
        assertThat(verdict.outcome()).isEqualTo(Outcome.PASS);
    }

    @Test
    void shouldFailEveryDuplicateUnderAStrictGuaranteeWhateverTheLosses() {
        assertThat(addToAllHosts(History.create(), sender -> new ConnectionsReset(sender, 1, 0))
                        .judgeRun()
                        .detectionPower())
                .isEqualTo(new Verdict.DetectionPower(ALL_FAIL, ALL_FAIL, ALL_FAIL));
    }

    @Test
    void shouldNotCertifyARunWhoseLossesWouldExcuseItsDuplicates() {
        assertThat(judgeAsCertifying().outcome()).isEqualTo(Outcome.PASS);

        addToAllHosts(history, sender -> new ConnectionsReset(sender, 1, 0));
        Verdict verdict = judgeAsCertifying();

        assertThat(verdict.detectionPower().afterCompletion().pass()).isGreaterThan(0.05);
        assertThat(verdict.getResult(SINGLE_EFFECT).reason()).isEqualTo(LOW_DETECTION_POWER);
        assertThat(verdict.outcome()).isEqualTo(Outcome.BLOCKED);
    }

    @Test
    void shouldNotCertifyARunWithAnEncryptedLinkEvenIfItsRacesAreProven() {
        addToAllHosts(history, sender -> new TrafficEncrypted(sender, NodeId.ofMember("store", 0)));

        assertThat(history.judgeRun().outcome()).isEqualTo(Outcome.PASS);
        assertThat(judgeAsCertifying().getResult(Requirement.RACE_PROVEN).reason())
                .isEqualTo(Reason.TRAFFIC_ENCRYPTED);
    }

    private Verdict judgeAsCertifying() {
        String schedule = new String(history.plan.encodeSchedule(), StandardCharsets.UTF_8)
                .replaceFirst("\"certifying\" ?: ?false", "\"certifying\":true");
        Plan plan = Plan.decodeSchedule(
                schedule.getBytes(StandardCharsets.UTF_8), history.run.profile(), history.run.manifest());
        assertThat(plan.isCertifying()).isTrue();
        return Judge.judgeEvidence(history.toEvidence().withPlan(plan));
    }
}
