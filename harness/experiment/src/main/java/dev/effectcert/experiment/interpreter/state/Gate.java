package dev.effectcert.experiment.interpreter.state;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.gateway.PendingResponse;

/**
 * One execution at its gate.
 *
 * @param step the index within the workflow
 * @param isRepeat whether another execution of the step entered earlier
 */
public record Gate(int step, Sender sender, boolean isRepeat, Stopwatch age, PendingResponse response) {}
