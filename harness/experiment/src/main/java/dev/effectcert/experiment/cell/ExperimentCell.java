package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Trace;
import java.util.List;
import java.util.Optional;

/** A cell as the {@link ExperimentScheduler} sees it. Its methods block, and one thread calls them at a time. */
interface ExperimentCell extends CellPool.Member {
    void recordEvent(Event event);

    Optional<Trace> traceExperiment(Experiment base);

    /** Returns empty if the cell was stopped meanwhile. */
    Optional<ExperimentAttempt> runExperiment(Experiment experiment);

    /** Lists every attempt on this cell, with the status that its records show by now. */
    List<ExperimentAttempt> listAttempts();
}
