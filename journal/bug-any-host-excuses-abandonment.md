# The loss of any host excused an abandoned step

**Found by** a reading of the journal and the manual (J14, D17). An ungated `at-most-once` step leaves no record of its claim, so any crash at that time excused it.

**Fix, in part.** If the controls and races show that the engine runs each workflow on one host and that its ids are visible, only three kinds of host give proof: the sender of the previous step, a gate entrant, and a host whose
links named the workflow. Another host's loss leaves `undetermined-loss`. It does not fail, because an engine may hand a workflow over in a way that the controls did not show.

The first version applied in experiments too, and a review showed that it blocked a correct engine that queues its timers for any host. It now applies only to the load.

**Open** for a shared queue, a workflow's first step and the experiments. A host can claim by a key of the engine's own and crash before it reads the workflow. Its records then equal those of a crashed host that
claimed nothing. Requiring the name there would block such a correct engine in every experiment that crashes it at the claim's reply.

`TwinTest` shows such a pair, on seed 203: a mutant abandons a step that nobody had, and its correct twin one that it had assigned to a host whose connection broke. Their records are equal, so no fix is possible.

**Tests.** `MissingEffectClassifierTest.shouldExcuseAnAbandonedStepOnlyByTheLossOfAHostThatHadItsWorkflow`, and `knownIssueLossOfAnyHostExcusesAStepThatASharedQueueAbandoned`. **Cost:** none.
