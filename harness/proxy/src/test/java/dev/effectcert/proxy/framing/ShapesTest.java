package dev.effectcert.proxy.framing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShapesTest {
    @ParameterizedTest
    @CsvSource({
        "marker:Zk3x-N0c1bE9m_QhdVdhUQ, marker:?",
        "marker_qT-4dHlMbjVwS3JY_GFKZw_done, marker_?_done",
        "marker:0f1e2d3c4b5a69788796a5b4c3d2e1f0, marker:?",
        "seen:key-4-key-4-key-, seen:?",
        "seen:key-417-key-417-, seen:?",
        "seen:key-12-key-12-ke:count, seen:?:count",
        "seen:key-4-key-4-kxxxx, seen:?",
        "/temporal.WorkflowService/RespondWorkflowTaskCompleted, /temporal.WorkflowService/RespondWorkflowTaskCompleted",
        "workflow-0000000017_StepResult, workflow?_StepResult",
        "key-7-lock, key?-lock"
    })
    void shouldRemoveWholeIdsAndKeepNames(String text, String expectedShape) {
        assertThat(Shapes.removeIds(text)).isEqualTo(expectedShape);
    }

    @Test
    void shouldComputeTheSameShapeBeyondTheLimitsOfTheCache() {
        assertThat(IntStream.range(0, 3000).mapToObj(index -> "SELECT '" + "x".repeat(10 * index) + "'"))
                .map(Shapes::computeSqlShape)
                .containsOnly("SELECT ?");
    }
}
