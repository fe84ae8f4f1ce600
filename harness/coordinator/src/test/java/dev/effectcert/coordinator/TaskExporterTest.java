package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.evidence.stream.HashChain;
import dev.effectcert.verdict.timeline.CellTraits;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TaskExporterTest {
    private static final RunDescription RUN = new RunDescription("run-1", "1", "sha256:0", 1, null, null, 1, 1, 1);
    private static final StreamId STREAM = new StreamId(0, 0, 0);

    /** By batch count. The exporter's copy has the first three batches, and half of the fourth. */
    private final List<StreamSeal> ends = new ArrayList<>();

    private BundleWriter writer;
    private TaskExporter exporter;

    @BeforeEach
    void adoptCopy(@TempDir Path directory) throws IOException {
        HashChain chain = new HashChain(RUN.runId(), STREAM);
        try (OutputStream file = Files.newOutputStream(directory.resolve(STREAM + ".stream"))) {
            for (int index = 0; index < 4; index++) {
                ends.add(chain.toSeal());
                byte[] bytes = chain.createBatch(1, List.of()).getBytes();
                file.write(bytes, 0, index < 3 ? bytes.length : bytes.length / 2);
            }
        }
        ends.add(chain.toSeal());
        writer = new BundleWriter(directory, RUN);
        exporter = new TaskExporter(null, writer, () -> CellTraits.NONE);
        exporter.adoptFiles();
    }

    @ParameterizedTest
    @CsvSource({"4, 4, 4", "4, 0, 4", "2, 2, 3"})
    void shouldSealAtTheLongerOfTheShardAndTheCopy(int recoveredCount, long committedCount, int expectedCount) {
        assertThat(exporter.completeSeals(List.of(ends.get(recoveredCount)), Map.of(STREAM, committedCount)))
                .containsExactly(ends.get(expectedCount));
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 3, 4})
    void shouldKeepTheCopyButReportDamageIfTheShardLacksAnAcknowledgedBatch(long committedCount) throws IOException {
        List<StreamSeal> seals = exporter.completeSeals(List.of(ends.get(1)), Map.of(STREAM, committedCount));

        Bundle export = writer.writeSealed(seals, (_, _, _) -> {});

        assertThat(export.listExportedEnds()).containsExactly(ends.get(3));
        assertThat(export.findAlterations()).isEmpty();
        assertThat(export.lacksSealedBatches()).isTrue();
        assertThat(export.readStream(STREAM, _ -> {}).orElseThrow()).contains("did not supply");
    }
}
