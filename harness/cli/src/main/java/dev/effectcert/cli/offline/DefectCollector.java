package dev.effectcert.cli.offline;

import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RecordFilter;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.plan.Plan;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Collects the defects of the streams that are read, so that partial output is never taken for all. Thread-safe. */
public final class DefectCollector implements EvidenceSource {
    private final EvidenceSource source;
    private final Set<String> defects;

    public DefectCollector(EvidenceSource source) {
        this(source, new ConcurrentSkipListSet<>());
    }

    private DefectCollector(EvidenceSource source, Set<String> defects) {
        this.source = source;
        this.defects = defects;
    }

    @Override
    public List<DefectCollector> listTasks() {
        return source.listTasks().stream()
                .map(task -> new DefectCollector(task, defects))
                .toList();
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
        defect.ifPresent(this::addDefect);
        return defect;
    }

    @Override
    public Optional<String> scanStream(
            StreamId stream, RecordFilter filter, Supplier<Consumer<EvidenceRecord>> consumers) {
        Optional<String> defect = source.scanStream(stream, filter, consumers);
        defect.ifPresent(this::addDefect);
        return defect;
    }

    /** A lost task is part of an intact run: its streams hold all that was acknowledged. */
    private void addDefect(String defect) {
        Integer task = getRun().findTaskNumber();
        if (task == null) {
            defects.add(defect);
        } else if (!EvidenceSource.isUnclosed(defect)) {
            defects.add(RunDescription.formatTaskDirectory(task) + ": " + defect);
        }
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
