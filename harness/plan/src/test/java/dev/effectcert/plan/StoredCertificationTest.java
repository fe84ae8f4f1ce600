package dev.effectcert.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class StoredCertificationTest {
    @Test
    void shouldStillCertifyOnlyWithProfileThatMeetsTodaysCertification() {
        Manifest manifest = Manifests.load(Path.of("../../engines/reference/engine.yaml"));
        Profile current = Profiles.load(Profiles.CERTIFICATION);
        Profile earlier = Profiles.parseYaml("profile", "{extends: certification, experiments: {enabled: false}}");
        byte[] schedule = Plan.create(1, current, manifest).encodeSchedule();

        assertThat(Plan.decodeSchedule(schedule, current, manifest).isStillCertifying())
                .isTrue();
        assertThat(Plan.decodeSchedule(schedule, earlier, manifest).isStillCertifying())
                .isFalse();
    }
}
