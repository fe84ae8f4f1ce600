package dev.effectcert.system;

import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import org.junit.jupiter.api.Test;

/** The manifest has replicas, so each server runs in a network namespace, from which its check for new releases reaches nothing. */
class RestateAdapterTest extends AbstractAdapterTest {
    @Test
    void shouldPassWithARaceOfItsMembers() throws Exception {
        assertVerdict(
                "restate/engine.yaml",
                TestProfiles.readShortLoad(
                        "member-race|crash/effect-stored|pause/effect-stored|partition/effect-stored/services/both"),
                Outcome.PASS,
                Requirement.SINGLE_EFFECT,
                Reason.SATISFIED);
    }
}
