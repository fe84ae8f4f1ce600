# A stall of the lab's disk was charged to the engine

**Found by** a reading of the journal (J35): the reference engine was once `blocked` after 11.8 s without progress. That stall was not reproduced on a real disk, which other work shares.

**Cause.** Nothing timed the disk. Also, a late resend was the lab's only if no noise of the engine explained it, and a stall of the lab always shows as such noise too.

**Fix.** `DiskProbe` makes a synchronous write in the run's directory twice in a stall threshold, and records `DiskStalled`. That is the lab's noise: it makes a doubt `runner_blocked`, and never a pass.
A resend is the lab's if the lab's noise alone explains it.

**Rejected.** As an `AgentStalled` it would restart the quiet window, discard experiments and void a slow store, although the harness kept observing.

**Tests.** `DiskProbeTest`, `LabStallTest`. **Cost:** up to four fsyncs a second for each run and agent. An engine that saturates the disk itself gets `runner_blocked`, not `blocked`.

Its time is now [deducted from the quiet window](bug-hung-store-quiet.md), since an engine that cannot commit is silent.
