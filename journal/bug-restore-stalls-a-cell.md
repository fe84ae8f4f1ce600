# OPS-1: a run stood still after a restore of the first shard

**Found by** an independent test of the operator's tools at 0.5.0.

**How it showed.** With the agents still up, the run waited for its whole stall timeout, and had no `problem`.

**Cause.** `TaskRunner` took an order's items by index. The restored registry gave a cell other items at indexes that it had already run, so the cell ignored them, and its old reports were taken for theirs.

**Fix.** An order that takes back an item, the quiet window or the seal fails the task. Its fence then finds the [lost records](bug-lost-shard-passes.md), which aborts the run, and the lab reruns it.

**Test.** `TaskRunnerTest`. **Cost.** None.
