package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.HostEvent.ServiceStarting;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import org.junit.jupiter.api.Test;

/** A member of a service exits by itself, and another host repeats a step before that member is restarted. */
class MemberExitTest {
    @Test
    void shouldRuleOutAClaimOnlyWhileEveryMemberIsDown() {
        assertThat(judgeRepeat(1)).isEqualTo(Reason.UNDETERMINED_REPEAT);
        assertThat(judgeRepeat(3)).isNotEqualTo(Reason.UNDETERMINED_REPEAT);
    }

    @Test
    void knownIssueExitOfAMemberThatServedNoHostExplainsARepeat() {
        assertThat(judgeRepeat(3)).isEqualTo(Reason.AVOIDABLE_REPEAT);
    }

    private static Reason judgeRepeat(int replicas) {
        ObjectNode manifest =
                Json.MAPPER.valueToTree(Runs.createManifest(Guarantee.EFFECTIVELY_ONCE, Runs.TAKEOVER_TIMEOUT));
        ((ObjectNode) manifest.at("/services/0")).put("replicas", replicas);
        return History.create(Json.MAPPER.convertValue(manifest, Manifest.class))
                .scriptLoadStep()
                .sendEffect(A, "first", 10)
                .addEvent(20, new ServiceExited("store-0", 1))
                .sendEffect(B, "second", 3000)
                .addEvent(6000, new ServiceStarting("store-0"))
                .getRepeat()
                .reason();
    }
}
