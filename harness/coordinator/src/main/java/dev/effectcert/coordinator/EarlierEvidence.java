package dev.effectcert.coordinator;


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
