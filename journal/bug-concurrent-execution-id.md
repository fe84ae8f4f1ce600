# Two concurrent bodies under one `executionId` passed

**Found** by reading `ExecutionIdChecker`, and then reproduced.

**Symptom.** A host started a slow body again under the same ids, and sent both effects once both gates had opened. The run passed with "no step was repeated".

**Cause.** A second gate entry counted as the retry of a request whenever the first had been held, and the two effects as one delivery and its retry.

**Fix.** It is no retry if the host then sent two attempts that were both acknowledged promptly, with no fault between them. The run is `blocked` as `execution-id-reused`.
Rejecting every second entry was the alternative. It would block an adapter whose HTTP client times out at the gate, which runs one body.

**Tests.** `ExecutionIdTest`. `effectively-once-hedged-body` passes 0.5.0, and is now blocked. Its first version sent as soon as one gate opened, which 0.5.0 already blocked.

**Cost.** None.
