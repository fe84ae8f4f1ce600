# Three kills during one run's judgment block a correct engine

**Found by** the audit, on seed 502, with its 16 cores shared with other tests.

**How it showed.** The audit killed the coordinator 1, 3 and 7 s into three judgments of one run. The run of a correct engine got `runner_blocked`, because no coordinator finished
judging it, and its rerun passed. So one seed gave two outcomes.

**Cause.** The lab gives a run up after three coordinators have ended in its judgment, so that one run cannot stop the lab. It cannot tell a kill from a crash that the evidence caused.

**State.** Open, with no attempt and no test yet; the audit's check is unchanged. Counting only judgments that reach the heap limit would fix this case, but a kill by the kernel for lack of
memory leaves no record, and would then repeat without limit. Deciding it needs a record of the judge's memory before each exit.
