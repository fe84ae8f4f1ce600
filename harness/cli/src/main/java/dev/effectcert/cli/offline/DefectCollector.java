package dev.effectcert.cli.offline;

import dev.effectcert.cli.ExitCodes;
import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RecordFilter;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.plan.Plan;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Collects the defects of the streams that are read, so that partial output is never taken for all. Thread-safe. */
public final class DefectCollector implements EvidenceSource {
    private final EvidenceSource source;
    private final Set<String> defects = new ConcurrentSkipListSet<>();

    public DefectCollector(EvidenceSource source) {
        this.source = source;
    }

    @Override
    public RunDescription getRun() {
        return source.getRun();
    }

    @Override
    public Plan getPlan() {
        return source.getPlan();
    }

    @Override
    public String getDigest() {
        return source.getDigest();
    }

    @Override
    public Optional<String> readStream(StreamId stream, Consumer<EvidenceRecord> consumer) {
        Optional<String> defect = source.readStream(stream, consumer);
        defect.ifPresent(defects::add);
        return defect;
    }

    @Override
    public Optional<String> scanStream(
            StreamId stream, RecordFilter filter, Supplier<Consumer<EvidenceRecord>> consumers) {
        Optional<String> defect = source.scanStream(stream, filter, consumers);
        defect.ifPresent(defects::add);
        return defect;
    }

    boolean hasDefects() {
        return !defects.isEmpty();
    }

    /** Prints the defects to standard error, and returns the exit code. */
    public int reportDefects() {
        defects.forEach(defect -> System.err.println(
                TerminalText.escapeControls("effectcert: records may be missing or altered: " + defect)));
        return defects.isEmpty() ? ExitCodes.PASS : ExitCodes.RUNNER_BLOCKED;
    }
}
