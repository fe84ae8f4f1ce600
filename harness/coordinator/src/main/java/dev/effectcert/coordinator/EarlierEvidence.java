package dev.effectcert.coordinator;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.plan.Plan;
import dev.effectcert.witness.WitnessClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Exports the evidence of a run that a version without tasks had begun. It is kept for its team, and is not judged. */
record EarlierEvidence(CoordinatorContext context, WitnessClient witness, RunDescription run, Plan plan) {
    Bundle exportEvidence(Path evidenceDirectory) throws IOException {
        Optional<List<StreamSeal>> stored = context.registry().getSeals(run.runId());
        List<StreamSeal> seals = new ArrayList<>(stored.orElse(List.of()));
        if (stored.isEmpty()) {
            for (StreamId stream : run.listStreams()) {
                seals.add(witness.recoverStream(run.runId(), stream, context.outageTimeout()));
            }
            // A second fence may end a stream elsewhere.
            context.registry().storeSeals(context.epoch(), run.runId(), seals);
        }
        return witness.exportSealed(
                new BundleWriter(evidenceDirectory, run, plan.encodeSchedule()), seals, context.outageTimeout());
    }
}
