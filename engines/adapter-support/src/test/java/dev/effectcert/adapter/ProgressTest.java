package dev.effectcert.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProgressTest {
    @Test
    void shouldCarryTheDelaysOfLaterStepsThroughStoredJobData() {
        List<Step> steps =
                List.of(new Step("first", "", List.of(), false), new Step("second", "", List.of(0), false, 750, false));
        byte[] jobData = Json.encode(Progress.fromWorkflow(new Workflow("workflow", false, steps)));

        Progress next = Json.decode(jobData, Progress.class).advanceStep();

        assertThat(next).isEqualTo(new Progress(1, 2, Map.of(1, 750)));
        assertThat(next.isCompleted()).isFalse();
        assertThat(next.advanceStep().isCompleted()).isTrue();
    }
}
