package dev.effectcert.experiment.interpreter.state;

import dev.effectcert.evidence.Recorder;
import java.time.Duration;

/** Measures time on the clock of a cell's evidence, which is the only clock of an experiment. */
public final class Stopwatch {
    private final Recorder clock;
    private long startNs;

    public Stopwatch(Recorder clock) {
        this.clock = clock;
        startNs = clock.getTimeNs();
    }

    public void restart() {
        startNs = clock.getTimeNs();
    }

    public Duration getElapsedTime() {
        return Duration.ofNanos(clock.getTimeNs() - startNs);
    }

    public boolean hasReached(Duration duration) {
        return getElapsedTime().compareTo(duration) >= 0;
    }
}
