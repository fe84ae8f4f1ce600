# EXCUSE-3 and VERDICT-4: a lease that had ended before its workflow existed

**Found** with a model of a public bug report (EXCUSE-3), and by the test of its fix (VERDICT-4).

**Symptom.** A poll waited through a partition of 3 s, and claimed a workflow that was submitted 15 ms before its end. Two hosts then ran a step 13 ms apart, and the run passed.

**Cause.** A reply is dated from its request, which is right for "no claim before this". `ExpiryRule` used that bound as proof that the host already had the workflow's lease.

**Fix.** A proof uses the arrival of the message, which must precede the end of the hold by a whole lease, and a partition's start. A host's lease that had ended before the submission proves nothing.
`StepSuccession` also rejects, for every rule, a proof by a fact that ended before the submission. All of these leave a doubt, since a sweep can still act on such a lease.

The first version blocked a correct queue with a host lease and a blocking fetch (VERDICT-4). Its host had been paused for two leases when its open fetch got the job, and the reaper took it at once.
That grant is on record inside the pause, so it is now a loss. In 0.5.0 such a history needed a successor that began after the pause.

**Tests.** `ClaimBoundTest` has both histories, and seven kinds of fault that end before a submission. There is no variant for EXCUSE-3, because no experiment submits a workflow in the last milliseconds of a partition.

**Cost.** No experiment.
