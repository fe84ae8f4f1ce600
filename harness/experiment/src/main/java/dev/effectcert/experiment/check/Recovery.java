package dev.effectcert.experiment.check;

import java.time.Duration;

/**
 * When an interrupted step ran again or was abandoned.
 *
 * @param sinceFault for a recovery by the restarted owner, since its restart
 * @param wasDisconnected whether a service had closed a connection of the owner by then
 */
record Recovery(Duration sinceSubmission, Duration sinceFault, boolean wasDisconnected) {}
