# A lock wait behind a held transaction blocked a correct engine

**Found by** running the PostgreSQL template, with explicit transactions, under delayed messages. The harness held host 0's COMMIT of a submission. The repeated submission then waited 5 s
for that row on host 1's only connection, and host 1 lost a lease. 0.3.0 gave 14 `undetermined-repeat`.

**Cause.** A wait is a loss only if a control shows its shape to be prompt. The controls were profiled from the gate on, after their submission.

**Fix.** Each host of a cell also has a profile from before the submissions to the end of the controls. It spans the hold, so a long poll waits in it and is not taken for prompt.
Submitting the controls again during the hold was rejected: an engine that restarts a resubmitted workflow would break its controls.

**Test.** `CellsTest`. **Cost:** three more records for each cell.
