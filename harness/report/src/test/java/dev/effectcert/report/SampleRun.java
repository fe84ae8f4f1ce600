package dev.effectcert.report;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.LatencySample;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.HostSpec;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.judge.Judge;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A short history with one duplicate, in which all text from the engine is markup. */
final class SampleRun {
    static final String MARKUP = "</title></svg><script>alert(1)</script>\"'><img src=x>]]>&amp;\u0001";
    static final String SECRET = "correct-horse";
    static final SigningKey KEY = SigningKey.generate();
    static final RunCommands COMMANDS = new RunCommands("team's build/engine.yaml", Path.of("out"));

    private SampleRun() {}

    /** The first record is stored on both shards. */
    static Verdict writeEvidence(Path directory, int duplicatedStepCount, int retryCount) throws IOException {
        List<Event> events = new ArrayList<>(
                List.of(new PhaseStarted(Phase.LOAD), new LatencySample(9, 1_000_000, 2_000_000, 3_000_000)));
        for (int step = 0; step < duplicatedStepCount; step++) {
            for (int attempt = 0; attempt <= retryCount; attempt++) {
                events.add(new Attempt(step, new Sender(0, 1), MARKUP + step, "first" + step, MARKUP, MARKUP));
            }
            events.add(new Attempt(step, new Sender(1, 1), MARKUP + step, MARKUP + step, "second", MARKUP));
        }
        events.add(new Sealed());
        List<EvidenceRecord> records = IntStream.range(0, events.size())
                .mapToObj(index ->
                        new EvidenceRecord(new RecordId(0, index), 1_000_000_000L + index * 1000L, events.get(index)))
                .toList();
        RunDescription run = new RunDescription(
                "run", "test", "sha256:0", 1, createManifest(), Profiles.load(Profiles.QUICK), 1, 1, 2);
        return Judge.judgeEvidence(BundleWriter.writeRecords(
                        directory.resolve("evidence"),
                        run,
                        Map.of(new StreamId(0, 0, 0), records, new StreamId(0, 0, 1), records.subList(0, 1))))
                .withTotalMs(12_345);
    }

    static Manifest createManifest() {
        Duration second = Duration.ofSeconds(1);
        return new Manifest(
                MARKUP,
                MARKUP,
                Guarantee.EXACTLY_ONCE,
                List.of(),
                List.of(),
                new Timings(null, second, second, second, null),
                new HostSpec(List.of(MARKUP), Map.of("DB_URL", "host-" + SECRET), 2, second),
                List.of(new ServiceSpec(
                        "db",
                        List.of("db", "--password", SECRET),
                        Map.of("PASSWORD", SECRET),
                        List.of("db-ping", SECRET),
                        false,
                        second)));
    }

    static Verdict writeOutput(Path directory) throws IOException {
        Verdict verdict = writeEvidence(directory, 1, 2);
        RunOutput.writeFiles(directory, verdict.encodeJson(), KEY, COMMANDS);
        return verdict;
    }
}
