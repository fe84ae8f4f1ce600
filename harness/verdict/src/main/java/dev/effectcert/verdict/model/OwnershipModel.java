package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import java.util.stream.Stream;

/** How an owner keeps its step, and so what a hold or the end of a connection costs it. */
sealed interface OwnershipModel permits LeaseModel, ConnectionModel {
    /** Streams the losses by holds that outlasted the model's timeout. */
    Stream<Loss> streamExpiries(Handover handover);

    /** Returns the declared time after which an unreachable owner loses its step, or infinity. */
    long getExpiryTimeoutNs();

    /** Returns the timeout within which an owner must be heard from, which noise can make it miss, or infinity. */
    long getRenewalTimeoutNs();

    /** Returns for how long after its claim the step of an owner that has exited stays reserved. */
    long getReservationNs();

    /** Returns whether the end of a connection can cost the step of an execution that begins only after it. */
    boolean losesClaimWithConnection();

    /** Returns when the step may run again, if a connection of its owner ended at the start of {@code cause}. */
    long findRerunNs(Handover handover, Fact cause);
}
