# DOC-42: the experiments that occupy all workers took 204 s

**Found** in a measurement of pg-boss.

**Symptom.** `occupy-workers` and `saturate-host` each took 204 s, and caused 770 explained repeats.

**Cause.** The workers counted as occupied only once no step had started for the expiry time. pg-boss's `stepTimeout` frees its 12 workers sooner, every 6 s. So the action added all 384 workflows, 12 in each turn.
The tested step then waited for only one turn, which is no longer than a lease.

**Fix.** If steps have waited for half of `stepTimeout` and then start, the action queues enough workflows to occupy those workers for the expiry time and the whole hold. It counts as applied once they have waited for the expiry time.
A first version did not wait for that, and so could take an engine that polls rarely for a saturated one. An engine whose workers stay occupied is tested as before.

**Test.** `OccupyWorkersTest`. With pg-boss, `thorough` filtered to those two experiments and seed 7105, one run each on 6 shared cores:

| | Each experiment | Harness time | Outcome |
|---|---|---|---|
| c7bf4387 | 204 s | 307 s | `pass`, 770 explained repeats |
| With the first version | 23 s | 128 s | `pass`, 53 explained repeats |
| With the fix, and the later order of jobs | 35 s | 87 s | `pass`, 99 explained repeats |

**Cost.** None.
